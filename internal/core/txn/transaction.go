package txn

import (
	"slices"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxPooledBytes keeps the buffers of large requests out of the pools.
const maxPooledBytes = 1024

// transaction is a commit or resolve request at its coordinator, until it is decided or refused.
type transaction struct {
	leader *leader
	caller
	owner lock.Owner
	// payload is the memory of the keys and values.
	payload               []byte
	outcomeKey            string
	operations            []kv.Operation
	reads                 []lock.ReadStamp
	isInteractive         bool
	isPinned              bool
	arrivalTime, deadline time.Duration

	// keyShards has the shard of each operation, and then of each read.
	keyShards    []keyspace.ShardID
	outcomeShard keyspace.ShardID
	participants []participant
	requestHash  uint64
	attemptCount int

	attempt
	locks lock.Request
}

// attempt is the state of a transaction's current execution.
type attempt struct {
	id attemptID
	// hasSentPrepares is set once the coordinator's own locks are settled.
	hasSentPrepares bool
	isWounded       bool
	// holdsOutcomeRow is true once the absent outcome row is locked, here or by a participant.
	holdsOutcomeRow bool
	// pendingVoteCount is the number of participants without a final vote.
	pendingVoteCount int
	// failure is the first failed guard, and failureTimestamp a moment at which it failed.
	failure          kv.Failure
	failureTimestamp uint64
}

type participantState uint8

const (
	participantIdle participantState = iota
	participantAsked
	participantBlocked
	participantPrepared
	// participantFinished has voted and holds nothing.
	participantFinished
)

// participant is another shard that a transaction needs.
type participant struct {
	shard    keyspace.ShardID
	state    participantState
	sendTime time.Duration
}

func (p *participant) isPending() bool {
	return p.state == participantAsked || p.state == participantBlocked
}

// setState keeps count of the votes that the transaction and the leader wait for.
func (t *transaction) setState(p *participant, state participantState) {
	wasPending := p.isPending()
	p.state = state
	if watch := &t.leader.peers[p.shard]; p.isPending() && !wasPending {
		t.pendingVoteCount++
		watch.beginWork(t.leader.now)
	} else if wasPending && !p.isPending() {
		t.pendingVoteCount--
		watch.endWork()
	}
}

// newTransaction exchanges buffers with request, which is the engine's current one.
func (l *leader) newTransaction(c caller, request *wire.Request) *transaction {
	t := l.transactionPool.Get()
	t.leader, t.caller, t.owner = l, c, request.Owner
	t.isInteractive, t.isPinned = request.IsInteractive, request.IsPinned
	t.arrivalTime, t.deadline, t.attemptCount = l.now, l.now+request.Timeout, 0
	t.payload = l.takePayload(t.payload)
	keyStart := len(t.payload)
	t.payload = append(append(t.payload, keyspace.OutcomePrefix...), request.TransactionID...)
	t.outcomeKey = unsafe.String(&t.payload[keyStart], len(t.payload)-keyStart)
	t.operations, t.reads = t.operations[:0], t.reads[:0]
	if request.Method == wire.MethodCommit {
		t.operations, request.Operations = request.Operations, t.operations
		t.reads, request.Reads = request.Reads, t.reads
	}
	return t
}

func (t *transaction) recycle() {
	if cap(t.payload) <= maxPooledBytes {
		t.leader.transactionPool.Put(t)
	}
}

// getLatestStart returns the time after which the transaction sends no prepare. With under a quarter
// of its timeout left it would probably finish too late, and only delay others.
func (t *transaction) getLatestStart() time.Duration {
	return t.deadline - (t.deadline-t.arrivalTime)/4
}

// findParticipants assigns every key to its shard.
func (t *transaction) findParticipants() {
	shards := t.leader.shards
	t.keyShards, t.participants = t.keyShards[:0], t.participants[:0]
	t.outcomeShard = shards.GetShard(t.outcomeKey)
	t.addParticipant(t.outcomeShard)
	for index := range t.operations {
		t.keyShards = append(t.keyShards, shards.GetShard(t.operations[index].Key))
	}
	for index := range t.reads {
		t.keyShards = append(t.keyShards, shards.GetShard(t.reads[index].Key))
	}
	for _, shard := range t.keyShards {
		t.addParticipant(shard)
	}
}

func (t *transaction) addParticipant(shard keyspace.ShardID) {
	if shard != t.leader.shard && t.getParticipant(shard) == nil {
		t.participants = append(t.participants, participant{shard: shard})
	}
}

func (t *transaction) getParticipant(shard keyspace.ShardID) *participant {
	for index := range t.participants {
		if t.participants[index].shard == shard {
			return &t.participants[index]
		}
	}
	return nil
}

func (t *transaction) hasReads() bool { return len(t.reads) > 0 }

func (t *transaction) hasReadsOn(shard keyspace.ShardID) bool {
	return slices.Contains(t.keyShards[len(t.operations):], shard)
}

// buildLocks fills the lock request for the coordinator's own keys.
func (t *transaction) buildLocks() {
	l, locks := t.leader, &t.locks
	locks.Reset()
	locks.Handler, locks.Owner, locks.Tiebreak = t, t.owner, [2]uint64{t.id.origin, t.id.sequence}
	locks.HoldsOnFailure, locks.AllowsHandoff = t.hasReads(), !l.config.Options.DisableEarlyHandoff
	if t.outcomeShard == l.shard {
		locks.OutcomeKey = t.outcomeKey
	}
	for index, shard := range t.keyShards {
		switch {
		case shard != l.shard:
		case index < len(t.operations):
			locks.Steps = append(locks.Steps, lock.Step{Operation: t.operations[index], Index: index})
		default:
			locks.Reads = append(locks.Reads, t.reads[index-len(t.operations)])
		}
	}
	l.locks.Build(locks)
}
