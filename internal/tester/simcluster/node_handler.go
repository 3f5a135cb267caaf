package simcluster

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
)

// nodeHandler runs the event loop of one start of a node, and waits as the loop specifies.
type nodeHandler struct {
	node      *Node
	loop      *eventloop.Loop
	transport simulatedTransport
	store     simulatedStore
	// wakeTime is the last result of Advance.
	wakeTime time.Duration
	// hasRecordedJoin is true once the machine record has a join of this process.
	hasRecordedJoin bool
	// activatingFormat is the highest whose activation this process has begun.
	activatingFormat format.Version
	// nextCheckTime belongs to checkEngine.
	nextCheckTime time.Duration
}

func (h *nodeHandler) HandleMessage(from wire.Address, payload []byte) {
	if !h.transport.queueInRelay(from, payload) {
		h.loop.HandleMessage(from, payload)
	}
}

func (h *nodeHandler) HandleDisconnect(peer wire.Address) { h.loop.HandleDisconnect(peer) }

func (h *nodeHandler) Advance() (next time.Duration) {
	h.transport.deliverRelayed(h.wakeTime, h.loop.HandleMessage)
	node := h.node
	deadline, err := h.loop.Advance()
	if errors.Is(err, replica.ErrRowsDiverged) {
		node.discardDivergedStore(err)
		return math.MaxInt64
	}
	if errors.Is(err, replica.ErrLogDiverged) {
		node.discardAbandonedDisk(err)
		return math.MaxInt64
	}
	if err = errors.Join(err, node.Replica.CheckInvariants(), h.checkEngine(), node.checkScrub()); err != nil {
		node.cluster.Fail(fmt.Errorf("invariant of node %v: %w", node.Address, err))
	}
	node.trackRecoveryEpoch()
	node.trackRejoin()
	node.trackTakeover()
	node.trackFormat()
	h.store.scheduleCheckpoint()
	h.wakeTime = h.transport.getWakeTime(deadline)
	return h.wakeTime
}

// simulatedStore implements eventloop.Store.
type simulatedStore struct {
	*storage.MemoryStore
	node *Node
	// warmupEnd and warmupCheckTime are on the cluster's clock.
	warmupEnd, warmupCheckTime time.Duration
	isWarmupPaused             bool

	isCheckpointScheduled, isCheckpointWritten bool
}

// evictionInterval is the time in which a hundredth of the keys leave the cache, and as many enter it.
const evictionInterval = time.Millisecond

func newSimulatedStore(node *Node) simulatedStore {
	config := &node.cluster.config
	node.Store.Disk = storage.MemoryDisk{
		MaxPageRowCount: config.MaxPageRowCount,
		// The uncached keys change over time, as evictions change them.
		IsCached: func(key string) bool {
			return (xxhash.Sum64String(key)+uint64(node.cluster.now/evictionInterval))%100 >= uint64(config.UncachedPercent)
		},
		OnBlockingGet: func(key string) { panic(fmt.Sprintf("the event loop waited for the disk to read %q", key)) },
		ScheduleRead: func(complete func()) {
			node.scheduleDiskWork(config.ReadLatency, func() { node.receiveInput(complete) })
		},
	}
	return simulatedStore{MemoryStore: node.Store, node: node, warmupEnd: node.cluster.now + node.WarmupDuration}
}

func (s *simulatedStore) IsWarm() bool { return s.node.cluster.now >= s.warmupEnd }

// SetWarmupPace is called at intervals, and does not count the one that has just ended if it was paused.
func (s *simulatedStore) SetWarmupPace(pace rowstore.WarmupPace) {
	now := s.node.cluster.now
	if s.isWarmupPaused && s.warmupCheckTime < s.warmupEnd {
		s.warmupEnd += now - s.warmupCheckTime
	}
	s.isWarmupPaused, s.warmupCheckTime = pace == rowstore.WarmupPaused, now
}

func (s *simulatedStore) Poll() {
	if s.isCheckpointWritten {
		s.isCheckpointScheduled, s.isCheckpointWritten = false, false
		s.CompleteCheckpoint()
	}
	s.MemoryStore.Poll()
}

// scheduleCheckpoint starts the disk work of a checkpoint that has begun.
func (s *simulatedStore) scheduleCheckpoint() {
	if s.IsCheckpointing() && !s.isCheckpointScheduled {
		s.isCheckpointScheduled = true
		s.node.scheduleDiskWork(s.node.cluster.config.CheckpointLatency, func() {
			s.node.receiveInput(func() { s.isCheckpointWritten = true })
		})
	}
}

// checkEngine checks the engine's invariants, at most once in each Config.InvariantInterval.
func (h *nodeHandler) checkEngine() error {
	cluster := h.node.cluster
	if cluster.now < h.nextCheckTime {
		return nil
	}
	h.nextCheckTime = cluster.now + cluster.config.InvariantInterval
	return h.node.Engine.CheckInvariants()
}
