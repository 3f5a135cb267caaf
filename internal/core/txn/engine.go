// Package txn is the transaction layer of one replica: two-phase commit as coordinator and as
// participant, reads, and the state that the log replicates. It is deterministic and does no I/O.
//
// The leader executes requests in memory, ahead of its log, and collects their effects in batches:
// whole rows, prepare records and decision records. Every answer that depends on the leader's
// state waits in the open batch, and is sent once that batch is applied. An applied batch proves
// that the leader still led after it evaluated the request, and that all earlier batches of the
// term are durable. The leader can therefore release its own locks when it proposes a decision.
// When it steps down, all its memory is discarded.
//
// Followers copy rows into the store and keep the records without parsing them.
package txn

import (
	"fmt"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const never = time.Duration(math.MaxInt64)

// RowStore holds the applied rows as opaque bytes. A failed read or write does not return.
type RowStore interface {
	// Get returns a value that is valid until the next call on the store.
	Get(key string) (value []byte, found bool)
	// Put copies key and value.
	Put(key string, value []byte)
	Delete(key string)
	// Scan visits rows in ascending order from startKey, until visit returns false.
	Scan(startKey string, visit func(key string, value []byte) bool)
}

// ConcurrencyMode selects when the reads of a read-write transaction take advisory locks.
type ConcurrencyMode string

// The concurrency modes. The empty string means ConcurrencyAdaptive.
const (
	// ConcurrencyAdaptive locks contended keys, and all keys of a transaction that aborted twice.
	ConcurrencyAdaptive ConcurrencyMode = "adaptive"
	// ConcurrencyOptimistic never locks. It gains nothing measurable without contention, and hot
	// keys then cause abort storms and starvation. Use it to reproduce those (journal/hot-keys.md).
	ConcurrencyOptimistic ConcurrencyMode = "optimistic"
	// ConcurrencyLocking always locks. It saves the first abort on a key that is becoming hot, but
	// a slow client then delays writers of cold keys too. Use it for comparison (journal/hot-keys.md).
	ConcurrencyLocking ConcurrencyMode = "locking"
)

// Options are the switches of the transaction layer. The zero value selects the defaults.
type Options struct {
	Concurrency ConcurrencyMode `yaml:"concurrency"`
	// DisableInDoubtRefusal makes requests wait for in-doubt holders. They then survive a short
	// partition without a retry, but one waiting reader stalls all deltas on its row. Turn it on
	// only to reproduce that stall (journal/hot-keys.md).
	DisableInDoubtRefusal bool `yaml:"disable_in_doubt_refusal"`
	// DisableEarlyHandoff makes each reader in a lock queue wait for the durable decision of the
	// previous writer. It avoids cascading aborts and reads of undecided values, at a fraction of the
	// read-then-write rate on one row. Turn it on if most such transactions are rejected
	// (journal/hot-keys.md).
	DisableEarlyHandoff bool `yaml:"disable_early_handoff"`
	// DisableReadGroups lets every exact read of a row with pending deltas start at once. That saves
	// the reader up to 400 ms, but a few dozen such reads a second then stall the deltas. Turn it on
	// only if those reads matter more than the writes (journal/read-groups.md).
	DisableReadGroups bool `yaml:"disable_read_groups"`
}

// Config identifies the replica.
type Config struct {
	Self       wire.Address
	ShardCount int
	Options    Options
}

// Engine is the transaction layer of a replica in any role. All calls come from one goroutine.
type Engine struct {
	config Config
	shard  keyspace.ShardID
	shards keyspace.Map
	rows   RowStore
	sender wire.Sender
	now    time.Duration

	state replicatedState
	peers []peer
	// hasPeerChanged is true if the unfinished work must be checked against the state of the peers.
	hasPeerChanged bool
	term           uint64
	// leaderReplica is the leader of this shard, or wire.NoLeader.
	leaderReplica int
	// leader is nil unless this replica serves.
	leader        *leader
	counters      Counters
	commitLatency histogram.Latency

	// request shares the memory of payload.
	request wire.Request
	payload []byte
	scratch []byte
	// redirectedPeer has already been told the leader since the last Advance.
	redirectedPeer wire.Address
}

// NewEngine returns the engine of an empty shard.
func NewEngine(config Config, rows RowStore, sender wire.Sender) *Engine {
	e := &Engine{
		config: config, shard: config.Self.GetShard(), shards: keyspace.Map{ShardCount: config.ShardCount},
		rows: rows, sender: sender, leaderReplica: wire.NoLeader,
		peers: make([]peer, config.ShardCount), redirectedPeer: config.Self,
	}
	for index := range e.peers {
		shard := keyspace.ShardID(index)
		e.peers[index].leader = wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
	}
	return e
}

// Restore replaces the replicated state with the result of EncodeMetadata. Empty metadata is a new shard.
func (e *Engine) Restore(metadata []byte) error {
	state, err := decodeReplicatedState(metadata)
	if err != nil {
		return fmt.Errorf("restore %d bytes of transaction metadata: %w", len(metadata), err)
	}
	e.state = state
	return nil
}

// EncodeMetadata returns the clock, prepare records and decision records as of the last Apply.
func (e *Engine) EncodeMetadata() []byte { return e.state.encode() }

// Apply applies a committed batch, and retains data. On the leader it sends the batch's answers.
func (e *Engine) Apply(now time.Duration, data []byte) {
	e.now = now
	term, sequence, err := e.state.applyBatch(data, e.rows)
	if err != nil {
		panic(fmt.Sprintf("apply batch %d of term %d: %v", sequence, term, err))
	}
	if e.leader != nil {
		e.leader.finishBatch(term, sequence)
	}
}

// SetLeader reports a change of term or leader. isServing is true if this replica leads and has
// applied an entry of term. It becomes true at most once per term.
func (e *Engine) SetLeader(now time.Duration, term uint64, leaderReplica int, isServing bool) {
	hasSteppedDown := e.leader != nil && (!isServing || term != e.term)
	e.now, e.term, e.leaderReplica = now, term, leaderReplica
	if hasSteppedDown {
		e.leader.stepDown()
		e.leader = nil
	}
	if isServing && e.leader == nil {
		e.leader = newLeader(e)
	}
}

// HandleMessage processes a client request or a message from another shard. It copies what it keeps.
func (e *Engine) HandleMessage(now time.Duration, from wire.Address, payload []byte) {
	e.now = now
	switch {
	case len(payload) == 0:
		e.counters.MalformedMessages++
	case wire.Kind(payload[0]) == wire.KindRequest:
		if e.handleRequest(from, payload); e.leader != nil {
			e.leader.locks.Dispatch()
		}
	case from.IsClient() || int(from.GetShard()) >= len(e.peers):
	case e.leader != nil:
		e.leader.queueShardMessage(from, payload)
	default:
		e.handleShardMessage(from, payload)
	}
}

// HandleDisconnect reports that messages to and from address may have been lost.
func (e *Engine) HandleDisconnect(now time.Duration, address wire.Address) {
	e.now = now
	if e.leader == nil {
		return
	}
	if address.IsClient() {
		e.leader.cancelFetches(func(f *fetch) bool { return f.client == address })
		e.leader.locks.Dispatch()
	} else if shard := address.GetShard(); int(shard) < len(e.peers) && e.peers[shard].leader == address {
		e.recordLoss(&e.peers[shard])
	}
}

// Advance runs due timers and admits queued requests. It returns the time of the next required call.
func (e *Engine) Advance(now time.Duration) time.Duration {
	e.now, e.redirectedPeer = now, e.config.Self
	if e.leader == nil {
		return never
	}
	return e.leader.advance()
}

// HasBatch reports whether TakeBatch has a batch that is due.
func (e *Engine) HasBatch() bool { return e.leader != nil && e.leader.log.isDue(e.now) }

// TakeBatch returns the next log entry. The caller appends every batch, in order, in the serving term.
// The result is valid until the batch is applied.
func (e *Engine) TakeBatch() []byte { return e.leader.takeBatch() }

// CheckInvariants verifies the leader's lock table.
func (e *Engine) CheckInvariants() error {
	if e.leader == nil {
		return nil
	}
	if e.leader.clock < e.state.clock {
		return fmt.Errorf("leader clock %d is below the applied clock %d", e.leader.clock, e.state.clock)
	}
	return e.leader.locks.CheckInvariants()
}
