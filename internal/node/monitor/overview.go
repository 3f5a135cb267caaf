package monitor

import (
	"cmp"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// listLimit bounds the lists of hot keys and in-doubt transactions.
const listLimit = 10

// ReplicaState classifies a node.
type ReplicaState string

// The replica states.
const (
	ReplicaLeader   ReplicaState = "leader"
	ReplicaFollower ReplicaState = "follower"
	// ReplicaNotReady is a node that rejoins, catches up or has no known leader.
	ReplicaNotReady ReplicaState = "not_ready"
	// ReplicaDown is a node whose HTTP port does not answer, or that is incompatible.
	ReplicaDown ReplicaState = "down"
)

// ShardState classifies a shard.
type ShardState string

// The shard states, from the best to the worst.
const (
	ShardHealthy ShardState = "healthy"
	// ShardDegraded serves, but one of its replicas is down or not ready.
	ShardDegraded ShardState = "degraded"
	// ShardPartitioned has a leader that most other shards cannot reach.
	ShardPartitioned ShardState = "partitioned"
	// ShardUnavailable has no serving leader.
	ShardUnavailable ShardState = "unavailable"
)

// Overview is the state of a cluster. Its rates cover about the last second.
type Overview struct {
	ClusterID         string    `json:"cluster_id"`
	Time              time.Time `json:"time"`
	NodeCount         int       `json:"node_count"`
	ReadyNodeCount    int       `json:"ready_node_count"`
	ServingShardCount int       `json:"serving_shard_count"`
	Traffic           Traffic   `json:"traffic"`
	Shards            []Shard   `json:"shards"`
	// HotKeys has the most contended keys, hottest first.
	HotKeys []HotKey `json:"hot_keys"`
	// InDoubtCount counts an attempt once for each shard that it blocks. InDoubt has the oldest.
	InDoubtCount int              `json:"in_doubt_count"`
	InDoubt      []InDoubtAttempt `json:"in_doubt"`
}

// Traffic describes the requests that coordinators answered.
type Traffic struct {
	CommittedPerSecond float64 `json:"committed_per_second"`
	RejectedPerSecond  float64 `json:"rejected_per_second"`
	RefusedPerSecond   float64 `json:"refused_per_second"`
	// P50Millis and P99Millis are the latency of transactions inside their coordinator.
	P50Millis float64 `json:"p50_ms"`
	P99Millis float64 `json:"p99_ms"`

	latency histogram.Latency
}

// Shard is the state of one Raft group.
type Shard struct {
	ID       keyspace.ShardID               `json:"id"`
	State    ShardState                     `json:"state"`
	Replicas [keyspace.ReplicaCount]Replica `json:"replicas"`
	Traffic  Traffic                        `json:"traffic"`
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

// InDoubtAttempt is a prepared attempt on Shard whose coordinator does not answer.
type InDoubtAttempt struct {
	Shard keyspace.ShardID `json:"shard"`
	txn.InDoubtAttempt
}

func buildOverview(config *clusterfile.Config, previous, current []nodeSample) *Overview {
	overview := &Overview{
		ClusterID: config.ClusterID.String(), Time: time.Now(), NodeCount: len(current),
		Shards: make([]Shard, config.ShardCount), HotKeys: []HotKey{}, InDoubt: []InDoubtAttempt{},
	}
	for index := range overview.Shards {
		overview.addShard(config, keyspace.ShardID(index), previous, current)
	}
	overview.markPartitionedShards()
	overview.Traffic.computeQuantiles()
	slices.SortStableFunc(overview.HotKeys, func(a, b HotKey) int { return cmp.Compare(b.ContentionScore, a.ContentionScore) })
	slices.SortStableFunc(overview.InDoubt, func(a, b InDoubtAttempt) int { return cmp.Compare(b.AgeMillis, a.AgeMillis) })
	overview.HotKeys = overview.HotKeys[:min(listLimit, len(overview.HotKeys))]
	overview.InDoubt = overview.InDoubt[:min(listLimit, len(overview.InDoubt))]
	return overview
}

func (o *Overview) addShard(config *clusterfile.Config, id keyspace.ShardID, previous, current []nodeSample) {
	shard := &o.Shards[id]
	shard.ID, shard.State = id, ShardHealthy
	var leader *admin.Status
	for replica := range shard.Replicas {
		node := wire.GetNodeAddress(id, replica)
		status := &current[node].status
		shard.Replicas[replica] = describeReplica(config, node, &current[node])
		if status.IsReady {
			o.ReadyNodeCount++
		} else {
			shard.State = ShardDegraded
		}
		// A deposed leader can still claim to serve. It has the lower term.
		if status.IsServing && (leader == nil || status.Term > leader.Term) {
			leader = status
		}
		shard.Traffic.addNode(&previous[node].status, status)
		o.Traffic.addNode(&previous[node].status, status)
	}
	shard.Traffic.computeQuantiles()
	if leader == nil {
		shard.State = ShardUnavailable
	} else {
		o.addLeader(shard, &leader.Txn)
	}
}

func describeReplica(config *clusterfile.Config, node wire.Address, sample *nodeSample) Replica {
	status := &sample.status
	replica := Replica{ID: node.String(), URL: config.GetURL(node), State: ReplicaFollower, Term: status.Term, AppliedIndex: status.AppliedIndex}
	switch {
	case sample.err != nil:
		replica.State, replica.Reason = ReplicaDown, sample.err.Error()
		if urlError, isURLError := errors.AsType[*url.Error](sample.err); isURLError {
			replica.Reason = urlError.Err.Error()
		}
	case !status.IsReady:
		replica.State, replica.Reason = ReplicaNotReady, status.Reason
	case status.IsServing:
		replica.State = ReplicaLeader
	}
	return replica
}

func (o *Overview) addLeader(shard *Shard, status *txn.Status) {
	o.ServingShardCount++
	o.InDoubtCount += status.InDoubtCount
	shard.QueuedCount, shard.UnreachableShards = status.QueuedCount+status.WaiterCount, status.UnreachableShards
	for _, key := range status.HotKeys {
		o.HotKeys = append(o.HotKeys, HotKey{shard.ID, key})
	}
	for _, attempt := range status.InDoubt {
		o.InDoubt = append(o.InDoubt, InDoubtAttempt{shard.ID, attempt})
	}
}

func (o *Overview) markPartitionedShards() {
	reportCounts := map[keyspace.ShardID]int{}
	for index := range o.Shards {
		for _, unreachable := range o.Shards[index].UnreachableShards {
			reportCounts[unreachable]++
		}
	}
	for index := range o.Shards {
		if shard := &o.Shards[index]; shard.State != ShardUnavailable && 2*reportCounts[shard.ID] >= o.ServingShardCount {
			shard.State = ShardPartitioned
		}
	}
}

// addNode adds the rates of one node, unless a sample is missing or its counters were reset.
func (t *Traffic) addNode(previous, current *admin.Status) {
	seconds := (current.Process.Uptime - previous.Process.Uptime).Seconds()
	isSameProcess := current.Process.PID == previous.Process.PID && seconds > 0
	hasReopenedFiles := current.Process.Corruptions != previous.Process.Corruptions
	// A node whose event loop is blocked reports no term and no counters.
	if !isSameProcess || hasReopenedFiles || previous.Term == 0 || current.Term == 0 {
		return
	}
	before, after := &previous.Txn.Counters, &current.Txn.Counters
	t.CommittedPerSecond += float64(after.Committed-before.Committed) / seconds
	t.RejectedPerSecond += float64(after.Rejected-before.Rejected) / seconds
	t.RefusedPerSecond += float64(after.Refused-before.Refused) / seconds
	t.latency.AddIncrease(&previous.Txn.CommitLatency, &current.Txn.CommitLatency)
}

func (t *Traffic) computeQuantiles() {
	t.P50Millis = float64(t.latency.GetQuantile(0.5)) / float64(time.Millisecond)
	t.P99Millis = float64(t.latency.GetQuantile(0.99)) / float64(time.Millisecond)
}
