package commit

import (
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Features is everything that the commit protocol calls in the packages above it. A transaction without reads or holds,
// on a shard without barriers or feeds, takes the same steps as it would without any of them.
type Features struct {
	AdvisoryLocks AdvisoryLocks
	Barriers      DecisionGate
	// BarrierReads observes the writes to entries with a lock.Entry.BarrierReadCount.
	BarrierReads writeObserver
	Feeds        DecisionRecorder
	Holds        Holds
}

// AdvisoryLocks are the locks that the reads of an interactive transaction keep until its commit has its own.
type AdvisoryLocks interface {
	// HasFetches reports whether owner has or awaits advisory locks.
	HasFetches(owner lock.Owner) bool
	// ReleaseAdvisoryLocks releases those that owner has.
	ReleaseAdvisoryLocks(owner lock.Owner)
	// RecordBlockedVote reports that a prepare of this coordinator waits for a lock on another shard.
	RecordBlockedVote()
}

// DecisionGate can delay a decision.
type DecisionGate interface {
	// DeferDecision reports whether an attempt must not be decided at timestamp yet. If so, the gate later calls
	// Manager.ResumeDecision, and is asked again with the same timestamp. operations is nil for a rejection.
	// isLongWait takes the attempt out of the concurrency limit.
	DeferDecision(id protocol.AttemptID, timestamp uint64, operations []kv.Operation) (isDeferred, isLongWait bool)
}

// DecisionRecorder adds this coordinator's decisions to the batches that have them.
type DecisionRecorder interface {
	// IsRecording reports whether the recorder needs the other two calls.
	IsRecording() bool
	// AddIntent reports that an attempt logs an intent, and so may commit below the clock.
	AddIntent(id protocol.AttemptID)
	// AddEntry receives a decision, with the result of format.AppendOperations if it is a commit.
	AddEntry(transactionID string, operations []byte, result protocol.DecisionResult)
}

// Holds translates hold operations into operations on rows, and learns of those that commit.
type Holds interface {
	// NewExpansion precedes the first attempt of a transaction with hold operations. It copies the slice operations.
	NewExpansion(transactionID string, operations []kv.Operation, hasReads bool) Expansion
	// CommitStep precedes the write of each hold operation that commits on this shard, and gives it the deadlines that follow from result.
	// A pointer to result would move every decision to the heap.
	CommitStep(step *lock.Step, result protocol.DecisionResult)
}

// Expansion provides the operations of each attempt of one transaction.
type Expansion interface {
	// Expand returns the operations of the next attempt, in the memory of buffer.
	Expand(buffer []kv.Operation) []kv.Operation
	// IsLookingUpHold reports whether those operations only read rows, by failing.
	IsLookingUpHold() bool
	// MayRetryFailure reports whether ReviewAttempt could answer a failed guard with ReviewRetry.
	MayRetryFailure() bool
	// HasTimeouts reports whether the transaction creates or extends a hold.
	HasTimeouts() bool
	// GetTimeoutStart returns the protocol.DecisionResult.TimeoutStart of a commit that ReviewAttempt has just allowed.
	GetTimeoutStart() (unixMicroseconds int64)
	// ObserveFailures receives the failures that one shard found at timestamp in an attempt of Manager.StartInternalTransaction.
	ObserveFailures(failures []kv.Failure, timestamp uint64)
	// GetRequestedIndex returns the index in the client's request of the operation that the one at index stems from.
	GetRequestedIndex(index int) int
	// GetRefusal returns the response to the client after ReviewRefuse.
	GetRefusal() *wire.Response
	// ReviewAttempt precedes the decision of an attempt with operations. It may replace the failure and its timestamp.
	ReviewAttempt(operations []kv.Operation, failure *kv.Failure, failureTimestamp *uint64) Review
	// ObserveDecision reports that the open batch decides a transaction of Manager.StartInternalTransaction.
	ObserveDecision()
	// Release follows every end of the transaction.
	Release()
}

// Review is what happens to an attempt that has all its votes.
type Review uint8

const (
	// ReviewDecide commits or rejects the transaction.
	ReviewDecide Review = iota
	// ReviewRetry aborts the attempt, and begins another with the next result of Expand.
	ReviewRetry
	// ReviewAbandon ends a transaction that has no client, without a decision.
	ReviewAbandon
	// ReviewRefuse answers the client without a decision.
	ReviewRefuse
)

// writeObserver is told of each change to a row before it happens.
type writeObserver interface {
	// ObserveWrite receives the zero write if the row is replaced outside a transaction's steps.
	ObserveWrite(entry *lock.Entry, write lock.Write, timestamp uint64)
}
