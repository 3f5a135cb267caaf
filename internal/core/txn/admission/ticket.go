package admission

import (
	"cmp"
	"iter"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Candidate is a transaction that asks for admission.
type Candidate interface {
	// GetTicket always returns the same ticket.
	GetTicket() *Ticket
	GetReplyAddress() env.ReplyAddress
	// FindBlockedShard returns a participant for which Controller.HasPeerCapacity is false, if there is one.
	FindBlockedShard() (shard keyspace.ShardID, isBlocked bool)
	// ListKeys yields all keys of each operation. A key is valid only until the next.
	ListKeys() iter.Seq[string]
	// HandleAdmission starts the transaction, which must later return its ticket and release its bytes.
	HandleAdmission()
	// HandleRefusal follows the response that has refused the transaction.
	HandleRefusal()
	// PrefetchMemory starts to load a queued transaction, which has aheadCount others before it, into the CPU cache.
	PrefetchMemory(aheadCount int)
}

// Ticket is what admission knows of a transaction.
type Ticket struct {
	arrivalTime, startTime, deadline time.Duration
	// prepareTime and lastVoteTime divide the latency into StageLatencies.
	prepareTime, lastVoteTime time.Duration
	// candidate is set at the start.
	candidate Candidate
	// keyHashes are those that lockWaitTracker counts for the transaction.
	keyHashes []uint64
	// blockingHash is that of the key for which the transaction is in Controller.contendedBulk.
	blockingHash uint64
	// lastBlockingHash is that of the last key for which the transaction has waited, or 0.
	lastBlockingHash uint64
	// payloadBytes is the cost of the request, without its rows.
	payloadBytes int32
	// bulkBytes is the encoded size of a transaction of ClassBulk.
	bulkBytes int32
	class     Class
	// isStaged is true if most of its bytes are values that batchlog.Stager paces.
	isStaged    bool
	isCongested bool
	hasPriority bool
	// isBulkWaiter is true if bulkBytes count in Controller.bulkWaitBytes.
	isBulkWaiter bool
	// NeedsStages is that of the request.
	NeedsStages bool
}

// Class selects the limit that counts a started transaction.
type Class uint8

// The classes.
const (
	ClassRunning Class = iota
	// These classes have waited for a lock, for units or for the disk, so their latency says
	// nothing about the load.
	ClassLockWait
	ClassUnitWait
	ClassDiskWait
	ClassBulk
	// No limit counts the transactions without a client. They do not wait for admission, so they could take all of its capacity.
	ClassInternal
	ClassInternalWait
	ticketClassCount
)

// NewTicket returns the ticket of a request of requestBytes that arrives at now, and has a cost of costBytes.
func NewTicket(now, timeout time.Duration, requestBytes, costBytes int) Ticket {
	ticket := Ticket{arrivalTime: now, deadline: now + timeout, payloadBytes: int32(costBytes)}
	if costBytes >= flow.BulkBytes {
		ticket.class, ticket.bulkBytes = ClassBulk, int32(requestBytes)
	}
	return ticket
}

// getQueuedBytes returns the memory of the transaction before its start.
func (t *Ticket) getQueuedBytes() int { return int(cmp.Or(t.bulkBytes, t.payloadBytes)) }

// GetDeadline returns the end of the client's timeout.
func (t *Ticket) GetDeadline() time.Duration { return t.deadline }

// GetTimeout returns the part of the client's timeout that was left at the arrival.
func (t *Ticket) GetTimeout() time.Duration { return t.deadline - t.arrivalTime }

// GetLatestStart returns the time after which the transaction sends no prepare. With under a quarter
// of its timeout left it would probably finish too late, and only delay others.
func (t *Ticket) GetLatestStart() time.Duration {
	return t.deadline - (t.deadline-t.arrivalTime)/4
}

// GetClass returns the limit that counts the transaction.
func (t *Ticket) GetClass() Class { return t.class }

// IsRunning reports whether the transaction is small, and has not waited for a lock, for units or for the disk.
func (t *Ticket) IsRunning() bool { return t.class == ClassRunning || t.class == ClassInternal }

// MarkInternal records, before its start, that the transaction has no client.
func (t *Ticket) MarkInternal() { t.class = ClassInternal }

// IsCongested reports whether the transaction waited long for the leader's own limit.
func (t *Ticket) IsCongested() bool { return t.isCongested }

// MarkStaged records that most of the transaction's bytes are staged values, which have their own pace.
func (t *Ticket) MarkStaged() { t.isStaged = true }

// SetStartTime excludes the time before now from the transaction's latency.
func (t *Ticket) SetStartTime(now time.Duration) { t.startTime = now }

// RecordPrepares records that an attempt sends its prepares at now.
func (t *Ticket) RecordPrepares(now time.Duration) { t.prepareTime = now }

// GetPrepareTime returns the time of the last RecordPrepares.
func (t *Ticket) GetPrepareTime() time.Duration { return t.prepareTime }

// RecordVote records that a final vote arrives at now.
func (t *Ticket) RecordVote(now time.Duration) { t.lastVoteTime = now }

// GetStages returns what an answer at now reports. That is nothing for a fast transaction without NeedsStages.
func (t *Ticket) GetStages(now time.Duration) wire.CommitStages {
	if !t.NeedsStages && now-t.arrivalTime < wire.UnrequestedStagesTime {
		return wire.CommitStages{}
	}
	prepareTime := t.prepareTime
	if prepareTime < t.startTime {
		prepareTime = now
	}
	return wire.CommitStages{Admission: t.startTime - t.arrivalTime, Lock: prepareTime - t.startTime, Vote: now - prepareTime, BlockingKeyHash: t.lastBlockingHash}
}

// recordDecision records the stages of a transaction that is answered now.
func (a *Controller) recordDecision(ticket *Ticket) {
	lastVoteTime := max(ticket.lastVoteTime, ticket.prepareTime)
	a.Stages.Admission.RecordDuration(ticket.prepareTime - ticket.arrivalTime)
	a.Stages.AllVotes.RecordDuration(lastVoteTime - ticket.prepareTime)
	a.Stages.Decision.RecordDuration(a.Now - lastVoteTime)
	a.CommitLatency.RecordDuration(a.Now - ticket.arrivalTime)
}
