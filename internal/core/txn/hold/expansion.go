// Package hold implements holds on top of ordinary transactions: their rows, their expiry, and queries of their state.
package hold

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/retention"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// usualAdditionCount is the size up to which a reversal is built on the stack.
const usualAdditionCount = 4

// additionOverheadBytes approximates the operations, step, claim and lock entry of one addition of a reversal.
const additionOverheadBytes = 512

// holdEndOperationCount is the number of operations of appendHoldEnd.
const holdEndOperationCount = 3

// expansion replaces the hold operations of a transaction with operations on rows, so that the rest of
// the commit path needs no knowledge of holds. See journal/holds.md.
//
// A hold writes an active row, which has its timestamp and reversal. An extension changes only its deadline and
// timeout. A confirmation, release or expiry writes the hold's end row, which must be absent, and deletes the
// active row, which must exist. So at most one of them commits.
//
// The coordinator learns a reversal from a hold lookup: an attempt whose only operations always fail, with the
// timestamp and value of the active row if there is one. Any other failure of a hold lookup is the transaction's rejection.
type expansion struct {
	expirer       *Expirer
	transactionID string
	hasReads      bool
	// operations is the result of Expand while that runs.
	operations []kv.Operation
	// requested are the operations as the client sent them.
	requested []kv.Operation
	// requestedIndexes has, for each operation of the transaction, the index in requested that it stems from.
	requestedIndexes []int
	// foundHolds are the active rows of the first releases in requested, or that of an expiry.
	foundHolds []format.ActiveHold
	// foundBytes is the charge of foundHolds in the result of getBudget.
	foundBytes      int32
	isLookingUpHold bool
	hasTimeouts     bool
	// refusal is the response after commit.ReviewRefuse.
	refusal *wire.Response
	// recheck is nil unless the hold lookups are being repeated.
	recheck *failureRecheck
	// expiry is nil for the transaction of a client.
	expiry *holdTimer
	// failedReversals have no Kind in the Reversal of the expiry's hold, until Expand removes them there.
	failedReversals []kv.FailedReversal
	// buffer is the memory of the keys and values of the hold rows in the current expansion.
	buffer []byte
}

// takeAppendedBytes replaces h.buffer with extended, and returns the bytes that were appended.
func (h *expansion) takeAppendedBytes(extended []byte) []byte {
	appended := slices.Clip(extended[len(h.buffer):])
	h.buffer = extended
	return appended
}

func (h *expansion) formatKey(prefix, holdID string) string {
	key := h.takeAppendedBytes(append(append(h.buffer, prefix...), holdID...))
	return unsafe.String(&key[0], len(key))
}

// failureRecheck is a failure on a key of a reversal. The hold may have ended since its hold lookup, and then the
// attempt has reversed it a second time. The failure was true if later hold lookups still find all holdCount holds active.
type failureRecheck struct {
	failure   kv.Failure
	timestamp uint64
	holdCount int
}

// ValidateOperations checks what kv.ValidateOperations cannot.
func ValidateOperations(transactionID string, operations []kv.Operation) (err error) {
	for index := 0; err == nil && index < len(operations); index++ {
		if operations[index].Kind == kv.OperationHold {
			var reversal [usualAdditionCount]kv.Operation
			_, err = format.BuildReversal(reversal[:0], operations)
		} else {
			err = format.ValidateHoldID(transactionID, operations, index)
		}
	}
	return err
}

// NewExpansion implements commit.Holds.
func (e *Expirer) NewExpansion(transactionID string, operations []kv.Operation, hasReads bool) commit.Expansion {
	h := e.expansions.Get()
	h.expirer, h.transactionID, h.hasReads, h.requested = e, transactionID, hasReads, append(h.requested, operations...)
	h.hasTimeouts = slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind.HasTimeout() })
	return h
}

// Release ends the use of the expansion's memory.
func (h *expansion) Release() {
	e := h.expirer
	if h.getBudget().SetCharge(&h.foundBytes, 0); h.isExpiry() {
		e.finishExpiry(h)
	}
	if cap(h.buffer) <= env.MaxPooledBytes && max(cap(h.requested), cap(h.requestedIndexes)) <= env.MaxPooledKeyCount {
		*h = expansion{requested: pool.ResetSlice(h.requested), requestedIndexes: h.requestedIndexes, buffer: h.buffer}
		e.expansions.Put(h)
	}
}

func (h *expansion) isExpiry() bool { return h.expiry != nil }

// IsLookingUpHold implements commit.Expansion.
func (h *expansion) IsLookingUpHold() bool { return h.isLookingUpHold }

// MayRetryFailure implements commit.Expansion.
func (h *expansion) MayRetryFailure() bool { return len(h.foundHolds) > 0 }

// HasTimeouts implements commit.Expansion.
func (h *expansion) HasTimeouts() bool { return h.hasTimeouts }

// GetTimeoutStart returns the latest shard time, so that no later leader expires the holds early.
func (h *expansion) GetTimeoutStart() (unixMicroseconds int64) {
	_, latest, _ := h.expirer.peers.GetShardTime()
	return cmp.Or(latest.UnixMicro(), 1)
}

// GetRequestedIndex implements commit.Expansion.
func (h *expansion) GetRequestedIndex(index int) int { return h.requestedIndexes[index] }

// GetRefusal implements commit.Expansion.
func (h *expansion) GetRefusal() *wire.Response { return h.refusal }

// ObserveFailures records the failed reversals among failures. The expiry returns the other units, and the end row lists these.
func (h *expansion) ObserveFailures(failures []kv.Failure, timestamp uint64) {
	for _, failure := range failures {
		if h.isLookingUpHold || failure.OperationIndex < holdEndOperationCount {
			continue
		}
		// An attempt that follows a wound has the same operations, and so reports a failure again.
		if reversal := &h.foundHolds[0].Reversal[failure.OperationIndex-holdEndOperationCount]; reversal.Kind.IsValid() {
			failed := kv.FailedReversal{Key: reversal.Key, Delta: reversal.Number, Reason: failure.Reason, Timestamp: timestamp}
			if reversal.Kind != kv.OperationAdd {
				failed.Operation = &kv.Operation{Kind: reversal.Kind, Key: reversal.Key, Value: reversal.Value}
			}
			h.failedReversals, reversal.Kind = append(h.failedReversals, failed), 0
		}
	}
}

// ObserveDecision counts the failed reversals of an expiry.
func (h *expansion) ObserveDecision() {
	h.expirer.getBatchCounters().FailedReversals += uint64(len(h.failedReversals))
}

// Expand implements commit.Expansion.
func (h *expansion) Expand(buffer []kv.Operation) []kv.Operation {
	foundCount := 0
	h.operations, h.requestedIndexes, h.buffer, h.isLookingUpHold = buffer[:0], h.requestedIndexes[:0], h.buffer[:0], false
	for index := 0; index < len(h.requested) && h.hasReads; index++ {
		// The lowest of all failures rejects such a transaction, so an ended hold precedes its second reversal.
		if operation := &h.requested[index]; operation.Kind == kv.OperationReleaseHold {
			h.appendExpansion(index, kv.CheckAbsent(keyspace.EndedHoldPrefix+operation.Key))
		}
	}
	for index := 0; index < len(h.requested) && !h.isLookingUpHold; index++ {
		switch operation := &h.requested[index]; {
		case !operation.Kind.IsHoldKind():
			h.appendExpansion(index, *operation)
		case operation.Kind == kv.OperationHold:
			var buffer [usualAdditionCount]kv.Operation
			reversal, _ := format.BuildReversal(buffer[:0], h.requested) // ValidateOperations has returned its error.
			h.appendActiveRow(index, h.transactionID, reversal)
		case operation.Kind == kv.OperationExtendHold:
			h.appendExpansion(index, kv.CheckAbsent(keyspace.EndedHoldPrefix+operation.Key))
			h.appendActiveRow(index, operation.Key, nil)
		case operation.Kind == kv.OperationConfirmHold:
			h.appendHoldEnd(index, &kv.HoldStatus{State: kv.HoldConfirmed}, kv.Delete)
		case foundCount < len(h.foundHolds):
			h.appendReversal(index, &h.foundHolds[foundCount])
			foundCount++
		default:
			// Without the reversal, the guards of the other operations could fail wrongly.
			if !mutation.IsActive("probe-keeps-the-other-operations") {
				h.operations, h.requestedIndexes, h.isLookingUpHold = h.operations[:0], h.requestedIndexes[:0], true
			}
			h.appendHoldEnd(index, &kv.HoldStatus{State: kv.HoldReleased}, kv.CheckAbsent)
		}
	}
	return h.operations
}

func (h *expansion) appendExpansion(requestedIndex int, operations ...kv.Operation) {
	h.operations = append(h.operations, operations...)
	for range operations {
		h.requestedIndexes = append(h.requestedIndexes, requestedIndex)
	}
}

// appendActiveRow leaves the deadline to the decision, which may follow a long wait.
func (h *expansion) appendActiveRow(index int, holdID string, reversal []kv.Operation) {
	operation := h.requested[index]
	hold := format.ActiveHold{Timeout: time.Duration(operation.Number), Reversal: reversal}
	operation.Key = h.formatKey(keyspace.ActiveHoldPrefix, holdID)
	operation.Value = h.takeAppendedBytes(format.AppendActiveHold(h.buffer, &hold))
	h.appendExpansion(index, operation)
}

// appendHoldEnd writes the end row first, so that its failure takes precedence over that of the active row.
func (h *expansion) appendHoldEnd(index int, status *kv.HoldStatus, newLastOperation func(activeKey string) kv.Operation) {
	operation := h.requested[index]
	activeKey := h.formatKey(keyspace.ActiveHoldPrefix, operation.Key)
	operation.Key = h.formatKey(keyspace.EndedHoldPrefix, operation.Key)
	operation.Value = h.takeAppendedBytes(format.AppendHoldStatus(h.buffer, status))
	switch isConfirmation := operation.Kind == kv.OperationConfirmHold; {
	case mutation.IsActive("absent-hold-is-confirmed") && isConfirmation:
		h.appendExpansion(index, operation, kv.Delete(activeKey), newLastOperation(activeKey))
	case mutation.IsActive("ended-hold-ends-again") && isConfirmation:
		h.appendExpansion(index, kv.Put(operation.Key, operation.Value), kv.Delete(activeKey))
	default:
		h.appendExpansion(index, operation, kv.CheckExists(activeKey), newLastOperation(activeKey))
	}
}

func (h *expansion) appendReversal(index int, hold *format.ActiveHold) {
	status := kv.HoldStatus{State: kv.HoldReleased}
	if h.isExpiry() {
		_, shardTime, _ := h.expirer.peers.GetShardTime()
		status = kv.HoldStatus{State: kv.HoldExpired, Deadline: hold.Deadline, ExpiryTime: shardTime, FailedReversals: h.failedReversals}
		hold.Reversal = slices.DeleteFunc(hold.Reversal, func(reversal kv.Operation) bool {
			return !reversal.Kind.IsValid() || mutation.IsActive("failed-reversal-skips-all-others") && len(h.failedReversals) > 0
		})
	}
	if mutation.IsActive("failed-reversal-is-silent") {
		status = kv.HoldStatus{State: status.State}
	}
	h.appendHoldEnd(index, &status, kv.Delete)
	h.appendExpansion(index, hold.Reversal...)
}

// ReviewAttempt restates any failure for the requested operations if it returns commit.ReviewDecide.
func (h *expansion) ReviewAttempt(operations []kv.Operation, failure *kv.Failure, failureTimestamp *uint64) commit.Review {
	if h.isExpiry() && !h.expirer.isTimerCurrent(h.expiry) && !mutation.IsActive("started-expiry-ignores-extension") {
		// No extension can commit from here on, because the expiry has locked the active row.
		return commit.ReviewAbandon
	}
	if failure.Reason == kv.FailureNone {
		return h.reviewCommit()
	}
	operation := &operations[failure.OperationIndex]
	isOnHoldRow := keyspace.GetKeyClass(operation.Key) == keyspace.HoldKey
	switch failure.OperationIndex = h.requestedIndexes[failure.OperationIndex]; {
	case failure.Reason == kv.FailureRowExists && strings.HasPrefix(operation.Key, keyspace.ActiveHoldPrefix):
		if h.addFoundHold(failure); h.recheck != nil && len(h.foundHolds) == h.recheck.holdCount {
			*failure, *failureTimestamp = h.recheck.failure, h.recheck.timestamp
			return commit.ReviewDecide
		}
		if err := h.validateRelease(failure.OperationIndex); err != nil {
			return h.refuseRequest(env.NewInvalidResponse(err))
		}
		return h.chargeFoundHolds()
	case isOnHoldRow && h.isExpiry():
		h.expirer.cancelTimer(h.expirer.getHoldID(h.expiry))
		return commit.ReviewAbandon
	case failure.Reason == retention.FailureHoldIDExpired:
		return h.refuseRequest(retention.NewExpiredHoldIDResponse(h.requested[failure.OperationIndex].Key))
	case isOnHoldRow:
		if failure.Reason == kv.FailureRowExists {
			_, endRow := lock.DecodeControlRow(failure)
			failure.Reason = kv.HoldState(endRow[0]).GetFailureReason()
		}
		failure.Key, failure.Reason = h.requested[failure.OperationIndex].Key, max(failure.Reason, kv.FailureHoldNotFound)
		return commit.ReviewDecide
	case h.isExpiry():
		// ObserveFailures has removed the failed reversals.
	case !h.hasReads && h.mayFollowFromReversal(failure) && !mutation.IsActive("release-reports-second-reversal"):
		h.recheck, h.foundHolds = &failureRecheck{*failure, *failureTimestamp, len(h.foundHolds)}, nil
	default:
		return commit.ReviewDecide
	}
	return commit.ReviewRetry
}

func (h *expansion) getBudget() *flow.HoldBudget {
	if h.isExpiry() {
		return &h.expirer.expiryBudget
	}
	return &h.expirer.releaseBudget
}

// chargeFoundHolds ends the transaction if the budget lacks the memory of its reversals. An expiry is repeated later.
func (h *expansion) chargeFoundHolds() commit.Review {
	byteCount := 0
	for _, hold := range h.foundHolds {
		for index := range hold.Reversal {
			byteCount += len(hold.Reversal[index].Key) + len(hold.Reversal[index].Value) + additionOverheadBytes
		}
	}
	switch {
	case h.getBudget().SetCharge(&h.foundBytes, byteCount):
		return commit.ReviewRetry
	case h.isExpiry():
		return commit.ReviewAbandon
	default:
		return h.refuseRequest(&wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded}})
	}
}

func (h *expansion) refuseRequest(response *wire.Response) commit.Review {
	h.refusal = response
	return commit.ReviewRefuse
}

// reviewCommit refuses a timeout that only this replica's wall clock could date. The client repeats the request.
func (h *expansion) reviewCommit() commit.Review {
	if h.hasTimeouts {
		if _, _, isKnown := h.expirer.peers.GetShardTime(); !isKnown {
			return h.refuseRequest(&wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalUnavailable}})
		}
	}
	return commit.ReviewDecide
}

// validateRelease returns an error if an operation after requested[releaseIndex], the release that was looked up last, puts a
// row of its reversal with a value that was computed from the row before the release.
func (h *expansion) validateRelease(releaseIndex int) error {
	for index := releaseIndex + 1; index < len(h.requested); index++ {
		put := &h.requested[index]
		if !put.IsUpdate {
			continue
		}
		if reversal := findReversal(&h.foundHolds[len(h.foundHolds)-1], put.Key); reversal != nil && reversal.Kind != kv.OperationDelete {
			return fmt.Errorf("operations[%d]: %w: %v would overwrite the units that the release of hold %q returns to key %q, "+
				"which the transaction's read or check_version may not have seen; use add or claim_bits, or order the %[3]v before the release_hold",
				index, kv.ErrInvalid, put.Kind, h.requested[releaseIndex].Key, put.Key)
		}
	}
	return nil
}

func (h *expansion) addFoundHold(failure *kv.Failure) {
	timestamp, value := lock.DecodeControlRow(failure)
	hold := mustDecodeActiveHold(value)
	hold.GuardReversal(timestamp)
	h.foundHolds = append(h.foundHolds, hold)
}

// mayFollowFromReversal is true for every failure of a choice, which names only one of its keys.
func (h *expansion) mayFollowFromReversal(failure *kv.Failure) bool {
	return slices.ContainsFunc(h.foundHolds, func(hold format.ActiveHold) bool {
		return h.requested[failure.OperationIndex].Kind.HasSelection() || findReversal(&hold, failure.Key) != nil
	})
}

// findReversal returns an operation of the reversal of hold on key, or nil.
func findReversal(hold *format.ActiveHold, key string) *kv.Operation {
	if index := slices.IndexFunc(hold.Reversal, func(reversal kv.Operation) bool { return reversal.Key == key }); index >= 0 {
		return &hold.Reversal[index]
	}
	return nil
}

func mustDecodeActiveHold(value []byte) format.ActiveHold {
	hold, err := format.DecodeActiveHold(value)
	if err != nil {
		panic(fmt.Sprintf("active hold %x: %v", value, err))
	}
	return hold
}
