// Package simulator runs the production replica, transaction and client cores on a simulated
// cluster, and passes what the clients saw to the checker.
//
// Run executes the random workload and faults that one seed selects, and RunSeeds many seeds in
// parallel. A Scenario is the same environment under the control of a test.
package simulator

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// Config describes a Scenario. The zero value is one shard with default settings.
type Config struct {
	// Cluster needs neither Transaction nor NameMessage.
	Cluster     simcluster.Config
	Transaction txn.Options
	History     history.Config
	// CrossCheck is checker.Options.CrossCheck.
	CrossCheck bool
	// HasMigrations makes a random run draw migrations and shard counts, and every run end with AwaitPurges.
	HasMigrations bool
}

// Scenario is a simulated cluster whose clients record a history. A test starts calls through
// AddClient, injects faults through the embedded cluster, and ends with Finish.
type Scenario struct {
	*simcluster.Cluster
	config   Config
	shards   keyspace.Map
	history  *history.History
	recorder *history.Recorder
	clients  []*Client
	feeds    []*Feed
	archive  *outcomeArchive
	// transactionIDs has the IDs in order of first use, and statuses the final answer of each, or
	// else kv.StatusUnknown if any call ended so.
	transactionIDs []string
	statuses       map[string]kv.Status
	// commits has the first answer of each committed ID.
	commits map[string]kv.Outcome
	// releases are recorded at the end, when the selections of their holds are known.
	releases []*Call
	holds    map[string]requestedHold
	// extensions has the requests that would extend each hold.
	extensions map[string][]requestedExtension
	// hasOtherRequest is true for an ID that was sent without an extension.
	hasOtherRequest map[string]bool
	lastHistoryTime time.Duration
	nameCount       int
	// highestTimestamp is the highest that a call has returned.
	highestTimestamp uint64
}

// NewScenario returns a scenario whose nodes have just started. See AwaitReadiness.
func NewScenario(config Config) *Scenario {
	config.Cluster.ShardCount = max(config.Cluster.ShardCount, 1)
	config.Cluster.NameMessage = getMessageName
	config.Cluster.Transaction = config.Transaction
	return attachScenario(simcluster.New(config.Cluster), config)
}

// attachScenario returns a scenario with an empty history on cluster.
func attachScenario(cluster *simcluster.Cluster, config Config) *Scenario {
	config.History.KeepsValue = func(string) bool { return true }
	recorded := history.New(config.History)
	s := &Scenario{
		Cluster: cluster, config: config, shards: cluster.GetSlotMap(),
		history: recorded, recorder: recorded.NewRecorder(), statuses: map[string]kv.Status{}, holds: map[string]requestedHold{},
		extensions: map[string][]requestedExtension{}, hasOtherRequest: map[string]bool{}, commits: map[string]kv.Outcome{},
	}
	s.recorder.GetHoldOperations = func(holdID string) []kv.Operation {
		return history.ResolveOperations(s.holds[holdID].operations, s.commits[holdID].Selections)
	}
	s.archive = newOutcomeArchive(s)
	return s
}

// NewKey returns an unused key that starts with prefix and belongs to shard.
func (s *Scenario) NewKey(prefix string, shard keyspace.ShardID) string {
	for {
		s.nameCount++
		if key := fmt.Sprint(prefix, s.nameCount); s.shards.GetShard(key) == shard {
			return key
		}
	}
}

// NewTransactionID returns an unused ID whose outcome row is on shard.
func (s *Scenario) NewTransactionID(shard keyspace.ShardID) string { return s.NewKey("t", shard) }

// GetEngineStatus returns the status of the transaction layer of a running node.
func GetEngineStatus(node *simcluster.Node) txn.Status {
	return node.Engine.(*txn.Engine).GetStatus(node.GetClock())
}

// AwaitCalls runs until all calls are done, and reports whether they were before any violation.
func (s *Scenario) AwaitCalls(calls ...*Call) bool {
	return s.RunUntil(wire.MaxTimeout, func() bool {
		for len(calls) > 0 && calls[0].IsDone {
			calls = calls[1:]
		}
		return len(calls) == 0
	})
}

// AwaitReadiness runs until every replica is ready. It is a violation if that takes too long.
func (s *Scenario) AwaitReadiness() {
	s.pollNodes(func(node *simcluster.Node) error {
		if status := node.GetStatus(); !status.IsReady {
			return fmt.Errorf("is not ready: %s", status.Reason)
		}
		return nil
	})
}

const (
	// recoveryTimeout limits each wait of a healed cluster.
	recoveryTimeout = 10 * time.Second
	pollInterval    = 20 * time.Millisecond
)

// pollNodes runs until check passes on every node at once.
func (s *Scenario) pollNodes(check func(*simcluster.Node) error) {
	s.pollCluster(func() error { return checkNodes(s.GetNodes(), check) })
}

// checkNodes returns the first error of check.
func checkNodes(nodes []*simcluster.Node, check func(*simcluster.Node) error) error {
	for _, node := range nodes {
		if err := check(node); err != nil {
			return fmt.Errorf("liveness: after %v without faults, node %v %w", recoveryTimeout, node.Address, err)
		}
	}
	return nil
}

// pollCluster runs until check passes. It is a violation if that takes recoveryTimeout.
func (s *Scenario) pollCluster(check func() error) {
	for deadline := s.GetTime() + recoveryTimeout; s.Err() == nil; s.RunFor(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if s.GetTime() >= deadline {
			s.Fail(err)
		}
	}
}

// takeHistoryTime returns the current time, made distinct so that it orders the events of one instant.
func (s *Scenario) takeHistoryTime() time.Duration {
	s.lastHistoryTime = max(s.lastHistoryTime+1, s.GetTime())
	return s.lastHistoryTime
}
