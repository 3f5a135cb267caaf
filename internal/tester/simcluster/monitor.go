package simcluster

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// entryID identifies the content of a log entry.
type entryID struct{ index, hash uint64 }

// shardMonitor checks the safety of one Raft group from outside.
type shardMonitor struct {
	// syncedOn has a bit for each replica that has ever synced the entry.
	syncedOn map[entryID]uint8
	// appliedHashes has the hash of the entry that was first applied at each index, from 1.
	appliedHashes []uint64
	// committedIndex is the highest applied index of the latest recovery epoch.
	committedIndex uint64
	leaders        map[uint64]wire.Address
	// hasConfirmedExclusion is true once any disk has had a confirmed exclusion.
	hasConfirmedExclusion bool
	// isRetiring is true while the fault retireReplica works on the shard, which then has no move.
	isRetiring bool
	// The group exists from creationTime until isDeleted.
	creationTime time.Duration
	isDeleted    bool
	recoveryEpochMonitor
}

func newShardMonitor() *shardMonitor {
	return &shardMonitor{syncedOn: map[entryID]uint8{}, leaders: map[uint64]wire.Address{}}
}

// recordInitialCheckpoint precedes the start of a group whose stores have a checkpoint at index 1.
func (m *shardMonitor) recordInitialCheckpoint(term uint64) {
	m.appliedHashes, m.committedIndex = []uint64{0}, 1
	m.recoveryEpoch, m.recoveryEpochHashes = format.GetRecoveryEpoch(term), map[uint64]uint64{}
}

func (m *shardMonitor) recordSync(replica int, index uint64, data []byte) {
	m.syncedOn[entryID{index, xxhash.Sum64(data)}] |= 1 << replica
}

func (m *shardMonitor) checkApply(index uint64, data []byte) error {
	hash := xxhash.Sum64(data)
	if index <= uint64(len(m.appliedHashes)) {
		if m.appliedHashes[index-1] != hash {
			return fmt.Errorf("the entry at index %d differs from the one that was applied there before", index)
		}
		return nil
	}
	m.appliedHashes = append(m.appliedHashes, hash)
	m.committedIndex = uint64(len(m.appliedHashes))
	if count := bits.OnesCount8(m.syncedOn[entryID{index, hash}]); count < 2 {
		return fmt.Errorf("the entry at index %d was applied after a sync on %d replicas, expected 2", index, count)
	}
	return nil
}

// monitoredEngine reports to the shardMonitor what a replica passes to its engine.
type monitoredEngine struct {
	Engine
	node *Node
	// checkedIndex is the last index that the monitor has seen from this process.
	checkedIndex uint64
}

func (e *monitoredEngine) Restore(metadata []byte) error {
	e.checkedIndex = e.node.Store.GetCheckpoint().Index
	return e.Engine.Restore(metadata)
}

func (e *monitoredEngine) Apply(now time.Duration, data []byte) {
	e.checkEntries(data)
	if engine, isReal := e.Engine.(*txn.Engine); isReal {
		previous := engine.GetMigrationState().Ownership
		if engine.Apply(now, data); engine.GetMigrationState().Ownership != previous {
			e.node.checkOwnership(previous)
		}
	} else {
		e.Engine.Apply(now, data)
	}
	if onApply := e.node.cluster.OnApply; onApply != nil {
		onApply(e.node)
	}
}

func (e *monitoredEngine) EncodeMetadata() []byte {
	e.checkEntries(nil)
	return e.Engine.EncodeMetadata()
}

// checkEntries checks the last applied entry, which has lastData, and the empty ones before it.
func (e *monitoredEngine) checkEntries(lastData []byte) {
	if e.node.trackRecoveryEpoch(); e.node.monitor.recoveryEpoch > 0 || e.node.monitor.allowsForks {
		e.node.checkEntryOfLatestRecoveryEpoch(lastData)
		e.checkedIndex = e.node.Replica.GetAppliedIndex()
	}
	for lastIndex := e.node.Replica.GetAppliedIndex(); e.checkedIndex < lastIndex; {
		e.checkedIndex++
		var data []byte
		if e.checkedIndex == lastIndex {
			data = lastData
		}
		if err := e.node.monitor.checkApply(e.checkedIndex, data); err != nil {
			e.node.cluster.Fail(fmt.Errorf("node %v: %w", e.node.Address, err))
		}
	}
	for _, node := range e.node.cluster.GetGroup(e.node.Address.GetShard()) {
		node.checkExclusion()
	}
}

func (e *monitoredEngine) SetLeader(now time.Duration, term uint64, leader int, isServing bool) {
	node, leaders := e.node, e.node.monitor.leaders
	node.servingTerm = 0
	if isServing {
		e.checkEntries(nil)
		node.servingTerm = term
		node.monitor.recordService(term)
	} else if leader == node.Address.GetReplica() {
		mayRepeatTerm := node.monitor.allowsForks && node.successor != nil
		if previous, hasLeader := leaders[term]; hasLeader && !mayRepeatTerm {
			node.cluster.Fail(fmt.Errorf("node %v won term %d, which node %v won before", node.Address, term, previous))
		}
		leaders[term] = node.Address
	}
	e.Engine.SetLeader(now, term, leader, isServing)
}
