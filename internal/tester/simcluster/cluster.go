// Package simcluster runs the production event loop on a simulated network, disk and clock, in one
// goroutine. The same configuration and calls always give the same execution.
//
// A test scripts faults through Node and Rule, and moves time with RunFor and RunUntil. Throughout,
// the cluster checks that replicas apply the same entries, that an applied entry was synced on two
// disks, and that a term has one leader. Err reports the first violation.
package simcluster

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Engine is the state machine of a simulated node.
type Engine interface {
	replica.Engine
	// CheckInvariants is called after every step of the node, unless Config.InvariantInterval is set.
	CheckInvariants() error
}

// Config describes a cluster. All fields have defaults.
type Config struct {
	Seed       uint64
	ShardCount int
	// SlotMap is the map of every node and client, and has ShardCount shards. The default is the initial map.
	SlotMap keyspace.Map
	// NewEngine, if set, returns a substitute for the transaction engine.
	NewEngine   func(self wire.Address, store rowstore.Store, sender wire.Sender) Engine
	Options     replica.Options
	Transaction txn.Options
	// WakeInterval, if set, gives each node a relay that paces it. See flow.GetWakeInterval.
	WakeInterval time.Duration
	// MinEntryInterval paces the log of a leader that hears from no other shard.
	MinEntryInterval time.Duration
	// The latencies are typical durations. Each actual one is between half and twice as long.
	NetworkLatency, SyncLatency, CheckpointLatency, ReadLatency time.Duration
	// ZoneDelays are added to the messages between zones 0 and 1, 0 and 2, and 1 and 2. All clients are in ClientZone.
	ZoneDelays [3]time.Duration
	ClientZone int
	// UncachedPercent is the share of keys that a store must always read from its disk.
	UncachedPercent int
	// MaxPageRowCount is that of storage.MemoryDisk.
	MaxPageRowCount int
	// MaxStepDelay is the longest time for which a process collects input before it advances.
	MaxStepDelay time.Duration
	// InvariantInterval is the least time between two checks of an engine's invariants, each of which visits all its transactions.
	InvariantInterval time.Duration
	// WarmupDuration is the time from the start of a node until its store is warm.
	WarmupDuration time.Duration
	// CheckpointWriteCount is the argument of storage.NewMemoryStore.
	CheckpointWriteCount int
	// KeepsWriteRecords lets a machine's record of its last write survive a power loss or a change of disk, and so reveal most rollbacks.
	KeepsWriteRecords bool
	// StartsOnPreviousBuild makes RunWithFaults upgrade nodes, roll them back, and finalize the upgrade.
	StartsOnPreviousBuild bool
	// InitialFormat is active at the start of such a run. 0 means PreviousFormat.
	InitialFormat format.Version
	// NameMessage names the messages whose kind is at least wire.FirstShardKind.
	NameMessage func(payload []byte) string
	// Trace, if set, receives a line for each message, fault and log record of a replica.
	Trace io.Writer
}

// Cluster is a simulated cluster. It is not safe for concurrent use.
type Cluster struct {
	// StartedEngines has the engine of every process so far, also of those that have stopped.
	StartedEngines []*txn.Engine
	// Noise applies to the messages that are sent while it is set.
	Noise Noise
	// ReplacementCount counts the retirements that RunWithFaults has completed.
	ReplacementCount int
	// WriteLimitCount counts the faults of RunWithFaults that limited the writes of stores.
	WriteLimitCount int
	// StoredSlotMap stands for the map in the cluster file, which a node takes as a hint at its start.
	StoredSlotMap keyspace.Map
	// OnApply, if set, is called after a node has applied a batch.
	OnApply func(*Node)

	config  Config
	random  *rand.Rand
	now     time.Duration
	events  eventQueue
	nodes   []*Node
	clients []*Client
	rules   []*Rule
	// arrivalTimes has the arrival time of the last ordered message of each link.
	arrivalTimes map[link]time.Duration
	hasClockJump bool
	// hasCorruptRows is true after Node.CorruptRow.
	hasCorruptRows     bool
	isFinalized        bool
	lastDelayedArrival time.Duration
	// wipeCount is the LogID of the latest log.
	wipeCount uint64
	// absentGroups stand for the shards that do not exist.
	absentGroups map[keyspace.ShardID][]*Node
	ownershipMonitor
	traceDigest *xxhash.Digest
	err         error
}

// New returns an initialized cluster whose nodes have just started.
func New(config Config) *Cluster {
	config.ShardCount = cmp.Or(config.ShardCount, 1)
	if config.SlotMap.GetShardCount() == 0 {
		config.SlotMap = keyspace.NewInitialMap(config.ShardCount)
	}
	config.NetworkLatency = cmp.Or(config.NetworkLatency, 200*time.Microsecond)
	config.SyncLatency = cmp.Or(config.SyncLatency, time.Millisecond)
	config.CheckpointLatency = cmp.Or(config.CheckpointLatency, 20*time.Millisecond)
	config.CheckpointWriteCount = cmp.Or(config.CheckpointWriteCount, 10_000)
	c := &Cluster{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)),
		arrivalTimes: map[link]time.Duration{}, traceDigest: xxhash.New(), absentGroups: map[keyspace.ShardID][]*Node{},
	}
	c.latestMap, c.StoredSlotMap = config.SlotMap, config.SlotMap
	for shard := range keyspace.ShardID(config.ShardCount) {
		c.nodes = append(c.nodes, c.newGroup(shard)...)
	}
	for _, node := range c.nodes {
		node.Start()
	}
	return c
}

// GetSlotMap returns Config.SlotMap or its default.
func (c *Cluster) GetSlotMap() keyspace.Map { return c.config.SlotMap }

// GetTime returns the simulated time since New.
func (c *Cluster) GetTime() time.Duration { return c.now }

// GetEventCount returns the number of events scheduled so far.
func (c *Cluster) GetEventCount() uint64 { return c.events.pushCount }

// GetTraceHash returns a hash of all messages sent so far, with their times.
func (c *Cluster) GetTraceHash() uint64 { return c.traceDigest.Sum64() }

// GetNodes returns all nodes, in order of address.
func (c *Cluster) GetNodes() []*Node { return c.nodes }

// FindLeader returns the running replica of shard that serves in the highest term, or nil.
func (c *Cluster) FindLeader(shard keyspace.ShardID) *Node {
	var leader *Node
	for _, node := range c.GetGroup(shard) {
		if node.servingTerm > 0 && (leader == nil || node.servingTerm > leader.servingTerm) {
			leader = node
		}
	}
	return leader
}

// Err returns the first violation, or nil. The cluster stops at a violation.
func (c *Cluster) Err() error { return c.err }

// Fail records a violation.
func (c *Cluster) Fail(err error) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.now, err)
	}
}

// ScheduleAction calls action after delay.
func (c *Cluster) ScheduleAction(delay time.Duration, action func()) {
	c.events.pushEvent(event{time: c.now + delay, action: action})
}

// RunFor moves time forward by duration.
func (c *Cluster) RunFor(duration time.Duration) { c.RunUntil(duration, func() bool { return false }) }

// RunUntil runs until condition holds, which it checks after every event, and reports whether
// that happened within timeout and without a violation.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for instantCount := 0; c.err == nil; instantCount++ {
		if condition() {
			return true
		}
		if c.events.getNextTime() > deadline {
			c.now = deadline
			return false
		}
		next := c.events.popEvent()
		if next.time > c.now {
			c.now, instantCount = next.time, 0
		} else if instantCount > maxEventsPerInstant {
			c.Fail(fmt.Errorf("time has not moved in %d events", instantCount))
		}
		c.runEvent(next)
	}
	return false
}

const maxEventsPerInstant = 1_000_000

func (c *Cluster) runEvent(next event) {
	if next.message != nil {
		c.DeliverMessage(next.message)
	} else {
		next.action()
	}
}

// HealFaults removes all rules and noise, repairs all disks, and resumes or starts every node.
func (c *Cluster) HealFaults() {
	c.Noise = Noise{}
	for len(c.rules) > 0 {
		c.rules[0].Remove()
	}
	for _, node := range c.nodes {
		node.endSlowness()
		node.SetDiskStalled(false)
		node.Resume()
		node.Start()
	}
}

// Logf adds a line to the trace.
func (c *Cluster) Logf(format string, arguments ...any) {
	if c.config.Trace != nil {
		_, _ = fmt.Fprintf(c.config.Trace, "%11.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// drawDuration returns a random duration in [0, limit].
func (c *Cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func (c *Cluster) drawLatency(typical time.Duration) time.Duration {
	return typical/2 + c.drawDuration(3*typical/2)
}
