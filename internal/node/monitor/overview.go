package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// listLimit bounds the lists of hot keys, hot slots and in-doubt transactions.
const listLimit = 10

// ReplicaState classifies a node.
type ReplicaState string

// The replica states.
const (
	ReplicaLeader   ReplicaState = "leader"
	ReplicaFollower ReplicaState = "follower"
	// ReplicaMoving is a node that is not ready only because it changes to another host.
	ReplicaMoving ReplicaState = "moving"
	// ReplicaNotReady is a node that rejoins, catches up or has no known leader.
	ReplicaNotReady ReplicaState = "not_ready"
	// ReplicaDown is a node whose HTTP port does not answer, or that is incompatible.
	ReplicaDown ReplicaState = "down"
)

// Overview is the state of a cluster. Its rates cover about the last second.
type Overview struct {
	ClusterID         string    `json:"cluster_id"`
	Time              time.Time `json:"time"`
	NodeCount         int       `json:"node_count"`
	ReadyNodeCount    int       `json:"ready_node_count"`
	ServingShardCount int       `json:"serving_shard_count"`
	// UnavailableShardCount excludes the shards that are joining or leaving.
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// RedundantShardCount shards have three replicas that are current, or that a move hands over.
	RedundantShardCount int     `json:"redundant_shard_count"`
	Traffic             Traffic `json:"traffic"`
	Shards              []Shard `json:"shards"`
	// HotKeys has the most contended keys, hottest first.
	HotKeys []HotKey `json:"hot_keys"`
	// HotSlots has the busiest slots, highest load first.
	HotSlots []HotSlot `json:"hot_slots,omitempty"`
	// FullShardCount shards do not serve, and have a replica with a full disk.
	FullShardCount int `json:"full_shard_count"`
	// UnlistedShardCount members are in no cluster file that the observer has seen, so Shards lacks them.
	UnlistedShardCount int `json:"unlisted_shard_count,omitempty"`
	// InDoubtCount counts an attempt once, however many shards it blocks. InDoubt has the oldest.
	InDoubtCount int              `json:"in_doubt_count"`
	InDoubt      []InDoubtAttempt `json:"in_doubt"`
	Feeds        []Feed           `json:"feeds"`
	// Moves has those of PlannedMoveCount that remain, the most advanced first.
	Moves            []Move  `json:"moves"`
	PlannedMoveCount int     `json:"planned_move_count"`
	Builds           []Build `json:"builds"`
	// FileScrub counts nodes, and RowScrub shards.
	FileScrub Scrub `json:"file_scrub"`
	RowScrub  Scrub `json:"row_scrub"`
	// Warnings has a clause for each problem that is not one of a node's or a shard's state.
	Warnings []string `json:"warnings,omitempty"`

	inDoubtIDs map[string]bool
	// feedShardCount shards serve, and must have each feed.
	feedShardCount int
}

// Shard is the state of one Raft group.
type Shard struct {
	ID    keyspace.ShardID `json:"id"`
	State ShardState       `json:"state"`
	// Reason explains State, unless the replicas' reasons do.
	Reason string `json:"reason,omitempty"`
	// IsTailOnly marks a slow or failing shard whose median latency is normal. The cause is then usually
	// another shard, which some of its transactions need.
	IsTailOnly bool                           `json:"is_tail_only"`
	Replicas   [keyspace.ReplicaCount]Replica `json:"replicas"`
	Traffic    Traffic                        `json:"traffic"`
	// AcceptedLossTime is the minute of the last accepted loss of commits, if there was one.
	AcceptedLossTime time.Time `json:"accepted_loss_time,omitzero"`
	// QueuedCount counts the requests that wait for admission or for a lock.
	QueuedCount int `json:"queued_count"`
	// UnreachableShards lists the shards that do not answer this one's leader.
	UnreachableShards []keyspace.ShardID `json:"unreachable_shards"`
}

// Replica is the state of one node.
type Replica struct {
	ID    string       `json:"id"`
	URL   string       `json:"url"`
	State ReplicaState `json:"state"`
	// Reason explains why the node is down or not ready.
	Reason       string `json:"reason,omitempty"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
}

// HotKey is a contended key.
type HotKey struct {
	Shard keyspace.ShardID `json:"shard"`
	lock.KeyStatus
}

// HotSlot is a busy slot, which 'cluster migrate' can give to another shard.
type HotSlot struct {
	Shard keyspace.ShardID `json:"shard"`
	lock.SlotLoad
}

// InDoubtAttempt is a prepared attempt on Shards whose coordinator does not answer.
type InDoubtAttempt struct {
	Shards []keyspace.ShardID `json:"shards"`
	txn.InDoubtAttempt
}

func buildOverview(config *clusterfile.Config, previous, current []nodeSample) *Overview {
	overview := &Overview{
		ClusterID: config.ClusterID.String(), Time: time.Now(), NodeCount: len(current),
		Shards: make([]Shard, config.ShardCount), HotKeys: []HotKey{}, InDoubt: []InDoubtAttempt{}, inDoubtIDs: map[string]bool{},
		Feeds: []Feed{}, Moves: []Move{}, Builds: []Build{},
	}
	for index := range overview.Shards {
		overview.addShard(config, keyspace.ShardID(index), current)
	}
	for node := range current {
		overview.addTraffic(wire.Address(node), &previous[node].status, &current[node].status)
	}
	overview.Traffic.computeQuantiles()
	for index := range overview.Shards {
		overview.Shards[index].Traffic.computeQuantiles()
	}
	topology := newSampledTopology(config, current)
	overview.classifyMembership(topology)
	overview.classifyShards()
	overview.classifyFeeds(topology.hasManagedNode())
	overview.addMembership(topology)
	overview.addCredentialWarnings(config, current)
	overview.addDiskSpaceWarnings(config, current)
	overview.addMoves(config, current)
	overview.addBuilds(config, current)
	overview.addScrubs(config, current)
	overview.InDoubtCount = len(overview.inDoubtIDs)
	slices.SortStableFunc(overview.HotKeys, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.ContentionScore, a.ContentionScore), cmp.Compare(b.WritesPerSecond, a.WritesPerSecond))
	})
	slices.SortStableFunc(overview.InDoubt, func(a, b InDoubtAttempt) int { return cmp.Compare(b.AgeMillis, a.AgeMillis) })
	slices.SortStableFunc(overview.HotSlots, func(a, b HotSlot) int { return cmp.Compare(b.AccessesPerSecond, a.AccessesPerSecond) })
	overview.HotSlots = overview.HotSlots[:min(listLimit, len(overview.HotSlots))]
	overview.HotKeys = overview.HotKeys[:min(listLimit, len(overview.HotKeys))]
	overview.InDoubt = overview.InDoubt[:min(listLimit, len(overview.InDoubt))]
	return overview
}

func (o *Overview) addShard(config *clusterfile.Config, id keyspace.ShardID, current []nodeSample) {
	shard := &o.Shards[id]
	shard.ID, shard.State = id, ShardHealthy
	var leader *admin.Status
	var fullNodes []string
	for replica := range shard.Replicas {
		node := wire.GetNodeAddress(id, replica)
		status := &current[node].status
		shard.Replicas[replica] = describeReplica(config, node, &current[node])
		if lossTime := status.RecoveryEpoch.GetTime(); lossTime.After(shard.AcceptedLossTime) {
			shard.AcceptedLossTime = lossTime
		}
		if status.IsReady {
			o.ReadyNodeCount++
		} else if shard.Replicas[replica].State != ReplicaMoving {
			shard.State = ShardDegraded
		}
		if isDiskFull(&status.Process) {
			fullNodes = append(fullNodes, node.String())
		}
		// A deposed leader can still claim to serve. It has the lower term.
		if status.IsServing && (leader == nil || status.Term > leader.Term) {
			leader = status
		}
	}
	if shard.State == ShardHealthy {
		o.RedundantShardCount++
	}
	// An idle leader can still fill the log file that it has allocated, which lasts for seconds of a sale.
	if leader == nil || len(fullNodes) > keyspace.ReplicaCount/2 {
		shard.State, shard.Reason = ShardUnavailable, "it has no serving leader"
		if len(fullNodes) > 0 {
			o.FullShardCount++
			shard.Reason = "it cannot serve, because disks are full: " + strings.Join(fullNodes, ", ")
		}
		return
	}
	if leader.Shard != nil && leader.Shard.Obstacle != "" {
		shard.State, shard.Reason = ShardUnavailable, leader.Shard.Obstacle
		return
	}
	if isRecreatedGroup(leader, current) {
		shard.State, shard.Reason = ShardUnavailable, "it owns slots, but its replicas have started empty from the cluster file of its growth"
		return
	}
	o.addLeader(shard, &leader.Txn)
	o.addFeeds(leader)
	if leader.Shard != nil {
		o.addRole(shard, leader.Shard, config.GetSharding())
	}
	for _, load := range leader.SlotLoads {
		o.addSlotLoad(id, leader.Shard, load)
	}
	for _, attemptID := range leader.InDoubtIDs {
		o.inDoubtIDs[attemptID] = true
	}
}

// addSlotLoad lists a slot once, although its former shard reports it for some seconds after a migration. report may be nil.
func (o *Overview) addSlotLoad(shard keyspace.ShardID, report *txn.ShardReport, load lock.SlotLoad) {
	if report != nil {
		shard = report.Map.GetSlotShard(load.Slot)
	}
	index := slices.IndexFunc(o.HotSlots, func(known HotSlot) bool { return known.Slot == load.Slot })
	if index < 0 {
		o.HotSlots = append(o.HotSlots, HotSlot{shard, load})
		return
	}
	known := &o.HotSlots[index]
	// Each rate is a mean over a period that includes the time at the other shard.
	if known.AccessesPerSecond += load.AccessesPerSecond; report != nil && report.Slots.ContainsSlot(load.Slot) {
		known.Shard = shard
	}
}

func describeReplica(config *clusterfile.Config, node wire.Address, sample *nodeSample) Replica {
	status := &sample.status
	replica := Replica{ID: node.String(), URL: config.GetURL(node), State: ReplicaFollower, Term: status.Term, AppliedIndex: status.AppliedIndex}
	switch {
	case sample.err != nil:
		replica.State, replica.Reason = ReplicaDown, sample.err.Error()
		if errors.Is(sample.err, context.DeadlineExceeded) {
			replica.Reason = fmt.Sprintf("no response within %v", sampleTimeout)
		} else if urlError, isURLError := errors.AsType[*url.Error](sample.err); isURLError {
			replica.Reason = urlError.Err.Error()
		}
	case !status.IsReady && sample.isSwitching():
		replica.State = ReplicaMoving
	case !status.IsReady:
		replica.State, replica.Reason = ReplicaNotReady, status.Reason
	case status.IsServing:
		replica.State = ReplicaLeader
	}
	return replica
}

func (o *Overview) addLeader(shard *Shard, status *txn.Status) {
	o.ServingShardCount++
	shard.QueuedCount, shard.UnreachableShards = status.QueuedCount+status.WaiterCount, status.UnreachableShards
	for _, key := range status.HotKeys {
		o.HotKeys = append(o.HotKeys, HotKey{shard.ID, key})
	}
	for _, attempt := range status.InDoubt {
		o.addInDoubtAttempt(shard.ID, attempt)
	}
}

// addInDoubtAttempt merges the reports of one attempt by several shards.
func (o *Overview) addInDoubtAttempt(shard keyspace.ShardID, attempt txn.InDoubtAttempt) {
	index := slices.IndexFunc(o.InDoubt, func(known InDoubtAttempt) bool { return known.Attempt == attempt.Attempt })
	if index < 0 {
		o.InDoubt = append(o.InDoubt, InDoubtAttempt{[]keyspace.ShardID{shard}, attempt})
		return
	}
	known := &o.InDoubt[index]
	known.Shards, known.Keys = append(known.Shards, shard), slices.Concat(known.Keys, attempt.Keys)
	known.AgeMillis = max(known.AgeMillis, attempt.AgeMillis)
}
