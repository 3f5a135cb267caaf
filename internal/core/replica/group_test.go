package replica_test

import (
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// keyEngine is a state machine whose batches each add one key to the store.
type keyEngine struct {
	store rowstore.Store
	queue []string
	// acknowledged collects the keys that any replica applied while it was serving.
	acknowledged      map[string]bool
	isServing         bool
	unreachableShards []keyspace.ShardID
	metadata          []byte
	supportedFormat   format.Version
	batchBuffer       []byte
	networkRoundTrip  time.Duration
}

func (e *keyEngine) Apply(_ time.Duration, data []byte) {
	e.store.Put(string(data), nil)
	if e.isServing {
		e.acknowledged[string(data)] = true
	}
}

func (e *keyEngine) SetLeader(_ time.Duration, _ uint64, _ int, isServing bool) {
	e.isServing, e.queue = isServing, nil
}

// TakeBatch overwrites its previous result, as txn.Engine does.
func (e *keyEngine) TakeBatch() []byte {
	key := e.queue[0]
	e.queue, e.batchBuffer = e.queue[1:], append(e.batchBuffer[:0], key...)
	return e.batchBuffer
}

func (e *keyEngine) HasBatch() bool { return len(e.queue) > 0 }
func (e *keyEngine) GetUnreachableShards() []keyspace.ShardID {
	return e.unreachableShards
}

func (e *keyEngine) SetSupportedFormat(version format.Version) { e.supportedFormat = version }

func (e *keyEngine) Restore(metadata []byte) error {
	e.metadata = metadata
	return nil
}

func (e *keyEngine) EncodeMetadata() []byte                          { return e.metadata }
func (*keyEngine) HandleMessage(time.Duration, wire.Address, []byte) {}
func (*keyEngine) NeedsLeadershipCheck() bool                        { return false }
func (*keyEngine) BeginLeadershipCheck() uint64                      { return 0 }
func (*keyEngine) ConfirmLeadership(uint64)                          {}
func (*keyEngine) HandleDisconnect(time.Duration, wire.Address)      {}
func (*keyEngine) Advance(time.Duration) time.Duration               { return math.MaxInt64 }
func (*keyEngine) CompareWithOtherLeaders(time.Duration) health.Comparison {
	return health.Comparison{}
}
func (e *keyEngine) SetNetworkRoundTrip(roundTrip time.Duration) { e.networkRoundTrip = roundTrip }

func (*keyEngine) SetCPUShortage(int)     {}
func (*keyEngine) CheckInvariants() error { return nil }

// group controls shard 0 of a simulated cluster. Its preferred leader is nodes[0], whose eager
// follower is nodes[1].
type group struct {
	*simcluster.Cluster
	t            *testing.T
	nodes        []*simcluster.Node
	acknowledged map[string]bool
	keyCount     int
	isLoadActive bool
	// keySuffix is appended to each new key.
	keySuffix string
}

// newGroup returns a group that has just started. Setting PUCKETT_TRACE prints its trace.
func newGroup(t *testing.T, config simcluster.Config) *group {
	g := &group{t: t, acknowledged: map[string]bool{}}
	config.NewEngine = func(_ wire.Address, store rowstore.Store, _ wire.Sender) simcluster.Engine {
		return &keyEngine{store: store, acknowledged: g.acknowledged}
	}
	if os.Getenv("PUCKETT_TRACE") != "" {
		config.Trace = t.Output()
	}
	g.Cluster = simcluster.New(config)
	g.nodes = g.GetGroup(0)
	t.Cleanup(func() {
		if err := g.Err(); err != nil {
			t.Error(err)
		}
	})
	return g
}

// startGroup returns a group whose replicas all have one key.
func startGroup(t *testing.T, config simcluster.Config) *group {
	t.Helper()
	g := newGroup(t, config)
	// The follower that first acknowledges the first entry of the term becomes the eager one.
	lateAppends := g.DeferMessages(matchTo(g.nodes[2]), matchAppend)
	g.waitForAnyLeader()
	lateAppends.Release()
	g.commitKeys(1)
	g.expectConvergence()
	return g
}

// matchProtocol selects all messages but those that measure latency.
func matchProtocol(message *simcluster.Message) bool { return !matchLatencyProbe(message) }

var matchLatencyProbe = simcluster.MatchName("latency-probe", "latency-echo")

func getEngine(node *simcluster.Node) *keyEngine { return node.Engine.(*keyEngine) }

func (g *group) waitUntil(description string, timeout time.Duration, condition func() bool) {
	g.t.Helper()
	if !g.RunUntil(timeout, condition) {
		for _, node := range g.nodes {
			g.t.Logf("%v: %+v", node.Address, node.GetStatus())
		}
		g.t.Fatalf("not true within %v: %s", timeout, description)
	}
}

func (g *group) waitForLeader(node *simcluster.Node, timeout time.Duration) {
	g.t.Helper()
	g.waitUntil(fmt.Sprintf("node %v leads", node.Address), timeout, func() bool { return g.FindLeader(0) == node })
}

func (g *group) waitForAnyLeader() *simcluster.Node {
	g.t.Helper()
	g.waitUntil("a node leads", 5*time.Second, func() bool { return g.FindLeader(0) != nil })
	return g.FindLeader(0)
}

func (g *group) expectNoLeader(duration time.Duration) {
	g.t.Helper()
	if g.RunUntil(duration, func() bool { return g.FindLeader(0) != nil }) {
		g.t.Fatalf("node %v leads, expected no leader", g.FindLeader(0).Address)
	}
}

func (g *group) proposeKey(leader *simcluster.Node) string {
	g.keyCount++
	key := fmt.Sprintf("key-%06d%s", g.keyCount, g.keySuffix)
	getEngine(leader).queue = append(getEngine(leader).queue, key)
	leader.Wake()
	return key
}

func (g *group) commitKeys(count int) {
	g.t.Helper()
	for range count {
		key := g.proposeKey(g.waitForAnyLeader())
		g.waitUntil(key+" is acknowledged", time.Second, func() bool { return g.acknowledged[key] })
	}
}

// startLoad enqueues a key at each serving replica at every interval, until isLoadActive is false.
func (g *group) startLoad(interval time.Duration) {
	g.isLoadActive = true
	var enqueueKeys func()
	enqueueKeys = func() {
		if !g.isLoadActive {
			return
		}
		for _, node := range g.nodes {
			if node.IsRunning() && getEngine(node).isServing && len(getEngine(node).queue) < 2 {
				g.proposeKey(node)
			}
		}
		g.ScheduleAction(interval, enqueueKeys)
	}
	enqueueKeys()
}

// measureLongestStall runs for duration, and returns the longest time without an acknowledgement.
func (g *group) measureLongestStall(duration time.Duration) time.Duration {
	var longest time.Duration
	count, lastTime := len(g.acknowledged), g.GetTime()
	g.RunUntil(duration, func() bool {
		longest = max(longest, g.GetTime()-lastTime)
		if len(g.acknowledged) > count {
			count, lastTime = len(g.acknowledged), g.GetTime()
		}
		return false
	})
	return longest
}

// expectConvergence heals the group, and checks that every replica gets every acknowledged key.
func (g *group) expectConvergence() {
	g.t.Helper()
	g.isLoadActive = false
	g.HealFaults()
	g.waitUntil("all replicas have applied the same log", 10*time.Second, func() bool {
		leader := g.FindLeader(0)
		for _, node := range g.nodes {
			if leader == nil || !node.IsRunning() || node.Replica.GetAppliedIndex() != leader.GetStatus().LastIndex || !node.GetStatus().IsReady {
				return false
			}
		}
		return true
	})
	for _, node := range g.nodes {
		for key := range g.acknowledged {
			if _, found := node.Store.PeekValue(key); !found {
				g.t.Fatalf("node %v lacks the acknowledged %s", node.Address, key)
			}
		}
	}
}
