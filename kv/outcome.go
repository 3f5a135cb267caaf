package kv

import "time"

// Status is the answer to a transaction or to a query of its outcome.
type Status uint8

// The statuses. The numeric values are part of the stored format.
const (
	// StatusCommitted is final: the transaction is durable and visible to every later read.
	StatusCommitted Status = iota + 1
	// StatusRejected is final: a bound or check failed, and nothing was written.
	StatusRejected
	// StatusAborted is final: ResolveOutcome came first.
	StatusAborted
	// StatusRefused means that this request had no effect. Retry with the same ID.
	StatusRefused
	// StatusUnknown means that the request may or may not commit. Retry with the same ID, or resolve it.
	StatusUnknown
	// StatusNotFound is GetOutcome's non-final answer for an ID without a recorded outcome.
	StatusNotFound
	// StatusPending is a shard's answer for an ID whose decision it has not heard. No call returns it: GetOutcome waits.
	StatusPending
)

// String returns the name of the status in the API.
func (s Status) String() string {
	return getEnumName(uint8(s), "", "committed", "rejected", "aborted", "refused", "unknown", "not_found", "pending")
}

// IsFinal reports whether the status is the ID's permanent outcome.
func (s Status) IsFinal() bool {
	//exhaustive:enforce
	switch s {
	case StatusCommitted, StatusRejected, StatusAborted:
		return true
	case StatusRefused, StatusUnknown, StatusNotFound, StatusPending:
	}
	return false
}

// FailureReason is the guard that rejected a transaction.
type FailureReason uint8

// The failure reasons. The numeric values are part of the stored format.
const (
	FailureNone FailureReason = iota
	FailureBelowMinimum
	FailureAboveMaximum
	FailureRowAbsent
	FailureRowExists
	FailureVersionMismatch
	FailureNotCounter
	// FailureHoldNotFound means that no hold has committed with the ID. The next three name the state of an ended one.
	FailureHoldNotFound
	FailureHoldConfirmed
	FailureHoldReleased
	FailureHoldExpired
	// FailureCounterReplaced means that the counter of a reversal has been created or overwritten since the hold.
	FailureCounterReplaced
	// FailureNoCandidate means that a claim_bits or add_first fits in none of its keys. Failure.Key is the first.
	FailureNoCandidate
	// FailureBitsNotSet means that a unit of a release_bits lacks a bit of its mask.
	FailureBitsNotSet
	// The next three mean that the row of a bit operation is a counter, has more than MaxBitRowBytes, or lacks an exact unit.
	FailureNotBytes
	FailureRowTooLarge
	FailureUnitOutOfRange
	// FailureRowReplaced means that the bytes row of a reversal has been created or overwritten since the hold, or that the
	// row of a held put has another version.
	FailureRowReplaced
)

// String returns the name of the reason in the API.
func (r FailureReason) String() string {
	return getEnumName(uint8(r), "none", "below_minimum", "above_maximum", "row_absent", "row_exists", "version_mismatch", "not_counter",
		"hold_not_found", "hold_confirmed", "hold_released", "hold_expired", "counter_replaced",
		"no_candidate", "bits_not_set", "not_bytes", "row_too_large", "unit_out_of_range", "row_replaced")
}

// Failure names an operation whose guard failed. If several would fail, it names one of them.
type Failure struct {
	Reason         FailureReason
	OperationIndex int
	// Key is that of the row, or the ID of the hold if Reason.IsHoldReason.
	Key string
}

// RefusalReason is the cause of StatusRefused.
type RefusalReason uint8

// The refusal reasons.
const (
	RefusalNone RefusalReason = iota
	// RefusalConflict means that a value that the transaction read has changed.
	RefusalConflict
	// RefusalOverloaded means that a queue is full, or too long for the request's deadline.
	RefusalOverloaded
	// RefusalTimeout means that the deadline passed before the request could take effect.
	RefusalTimeout
	// RefusalUnavailable means that a shard stopped answering recently, as during an election.
	RefusalUnavailable
	// RefusalUnreachable means that a shard has not answered for longer than an election takes.
	RefusalUnreachable
	// RefusalInDoubt means that the request needs a row locked by a transaction whose
	// decision depends on an unreachable shard.
	RefusalInDoubt
	// RefusalDiskFull means that a shard cannot commit until space is freed on its replicas' disks.
	RefusalDiskFull
)

// String returns the name of the reason in the API.
func (r RefusalReason) String() string {
	return getEnumName(uint8(r), "none", "conflict", "overloaded", "timeout", "unavailable", "unreachable", "in_doubt", "disk_full")
}

// Outcome is the result of a transaction.
type Outcome struct {
	Status Status
	// IsDuplicate is true if an earlier request with the same ID recorded the outcome.
	IsDuplicate bool
	// IsInteractive is true if the recorded request came from Transact.
	IsInteractive bool
	// IsRerun is true for a duplicate whose recorded attempt had other reads or operations than this
	// call's last one. Results that the last attempt computed were not committed.
	IsRerun bool
	// Refusal is set for StatusRefused. An outcome query with StatusUnknown may have its cause here.
	Refusal RefusalReason
	// IsIDChecked is true for StatusRefused if the ID's shard has confirmed, during the call, that the ID has no
	// outcome. Otherwise an earlier call with the ID may have committed.
	IsIDChecked bool
	// RetryAfter is set for RefusalOverloaded. An earlier retry would probably be refused again.
	RetryAfter time.Duration
	// Timestamp orders a final outcome among conflicting calls. It does not follow real time among others.
	Timestamp uint64
	// RequestHash identifies the operations and reads that were committed or rejected.
	RequestHash uint64
	// Fingerprint is the hash of an interactive transaction's fingerprint or, without one, of its operations. It is 0
	// for other requests, and for outcomes that format 1 recorded.
	Fingerprint uint64
	// Failure is set for StatusRejected.
	Failure Failure
	// Selections has, for StatusCommitted, one element for each claim_bits and add_first operation, in their order.
	Selections []Selection
	// CommitTime is the coordinator's wall clock at a commit, in milliseconds. Unlike Timestamp it orders nothing. It is zero for
	// other statuses, and for outcomes from before format 5.
	CommitTime time.Time
	// Explanation is set for a commit that asked for it, unless that ended with an error or was refused before it was queued.
	Explanation *Explanation
	// AttemptCount is the number of executions for this call, including those inside the server.
	AttemptCount int
	// RestorePoint is set in a cluster that was restored from a backup, if MayDifferInSource. The source
	// cluster may have committed the ID, or confirmed the hold, after that time.
	RestorePoint time.Time
	// Hold is set by GetOutcome for a committed hold.
	Hold *HoldStatus
}

// MayDifferInSource reports whether the outcome denies a commit or a hold's confirmation that a restore may have lost.
func (o *Outcome) MayDifferInSource() bool {
	return o.Status == StatusNotFound || o.Status == StatusAborted || o.Status == StatusRejected || o.IsIDChecked ||
		o.Hold != nil && o.Hold.State != HoldConfirmed
}
