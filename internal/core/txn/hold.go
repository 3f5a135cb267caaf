package txn

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// usualAdditionCount is the size up to which a reversal is built on the stack.
const usualAdditionCount = 4

// holdExpansion replaces the hold operations of a transaction with operations on rows, so that the rest of
// the commit path needs no knowledge of holds. See journal/holds.md.
//
// A hold writes an active row, which has its timestamp and reversal. An extension changes only its deadline and
// timeout. A confirmation, release or expiry writes the hold's end row, which must be absent, and deletes the
// active row, which must exist. So at most one of them commits.
//
// The coordinator learns a reversal from a probe: an attempt whose only operations always fail, with the
// timestamp and value of the active row if there is one. Any other failure of a probe is the transaction's rejection.
type holdExpansion struct {
	// requested are the operations as the client sent them.
	requested []kv.Operation
	// requestedIndexes has, for each operation of the transaction, the index in requested that it stems from.
	requestedIndexes []int
	// probedHolds are the active rows of the first releases in requested, or that of an expiry.
	probedHolds []format.ActiveHold
	isProbing   bool
	// recheck is nil unless the probes are being repeated.
	recheck *failureRecheck
	// expiry is nil for the transaction of a client.
	expiry          *holdTimer
	failedReversals []kv.FailedReversal
	// buffer is the memory of the keys and values of the hold rows in the current expansion.
	buffer []byte
}

// takeAppendedBytes replaces h.buffer with extended, and returns the bytes that were appended.
func (h *holdExpansion) takeAppendedBytes(extended []byte) []byte {
	appended := slices.Clip(extended[len(h.buffer):])
	h.buffer = extended
	return appended
}

func (h *holdExpansion) formatKey(prefix, holdID string) string {
	key := h.takeAppendedBytes(append(append(h.buffer, prefix...), holdID...))
	return unsafe.String(&key[0], len(key))
}

// releaseExpansion ends the use of the expansion's memory.
func (e *expirer) releaseExpansion(h *holdExpansion) {
	if h.expiry != nil {
		e.finishExpiry(h.expiry)
	}
	if cap(h.buffer) <= maxPooledBytes && max(cap(h.requested), cap(h.requestedIndexes)) <= maxPooledKeyCount {
		clear(h.requested[:cap(h.requested)])
		*h = holdExpansion{requested: h.requested[:0], requestedIndexes: h.requestedIndexes, buffer: h.buffer}
		e.expansions.Put(h)
	}
}

// failureRecheck is a failure on a key of a reversal. The hold may have ended since its probe, and then the
// attempt has reversed it a second time. The failure was true if later probes still find all holdCount holds active.
type failureRecheck struct {
	failure   kv.Failure
	timestamp uint64
	holdCount int
}

// validateHold checks what kv.ValidateOperations cannot.
func validateHold(transactionID string, operations []kv.Operation) (err error) {
	for index := 0; err == nil && index < len(operations); index++ {
		switch operation := &operations[index]; {
		case operation.Kind == kv.OperationHold:
			var reversal [usualAdditionCount]kv.Operation
			_, err = format.BuildReversal(reversal[:0], operations)
		case operation.Kind.IsHoldKind() && operation.Key == transactionID:
			err = fmt.Errorf("operations[%d]: %w: %v names its own transaction_id %q; the request that extends or ends a hold needs another ID than the hold",
				index, kv.ErrInvalid, operation.Kind, transactionID)
		}
	}
	return err
}

// getHoldShard returns the shard of a hold operation, before or after its expansion.
func (t *transaction) getHoldShard(operation *kv.Operation) keyspace.ShardID {
	switch t.hasHoldOperations = true; {
	case t.holds != nil:
		return t.coordinator.shards.GetShard(operation.Key)
	case operation.Kind == kv.OperationHold:
		return t.outcomeShard
	default:
		return t.coordinator.shards.GetTransactionShard(operation.Key)
	}
}

func (t *transaction) isExpiry() bool { return t.replyTo.method == methodExpire }

// needsTwoRounds reports whether the attempt is a probe, which would withdraw an intent, or has no outcome row.
func (t *transaction) needsTwoRounds() bool {
	return t.holds != nil && (t.holds.isProbing || t.isExpiry())
}

// mayRetryFailure reports whether reviewHoldAttempt could return true for an attempt with an intent.
func (t *transaction) mayRetryFailure() bool { return t.holds != nil && len(t.holds.probedHolds) > 0 }

// expandHolds sets the operations and voters of the next attempt.
func (t *transaction) expandHolds() {
	if t.holds == nil {
		t.holds = t.coordinator.expirer.expansions.Get()
		t.holds.requested, t.operations = t.operations, t.holds.requested
	}
	h, probedCount := t.holds, 0
	t.operations, h.requestedIndexes, h.buffer, h.isProbing = t.operations[:0], h.requestedIndexes[:0], h.buffer[:0], false
	for index := 0; index < len(h.requested) && t.hasReads(); index++ {
		// The lowest of all failures rejects such a transaction, so an ended hold precedes its second reversal.
		if operation := &h.requested[index]; operation.Kind == kv.OperationReleaseHold {
			t.appendExpansion(index, kv.CheckAbsent(keyspace.EndedHoldPrefix+operation.Key))
		}
	}
	for index := 0; index < len(h.requested) && !h.isProbing; index++ {
		switch operation := &h.requested[index]; {
		case !operation.Kind.IsHoldKind():
			t.appendExpansion(index, *operation)
		case operation.Kind == kv.OperationHold:
			var buffer [usualAdditionCount]kv.Operation
			reversal, _ := format.BuildReversal(buffer[:0], h.requested) // validateHold has returned its error.
			t.appendActiveRow(index, t.getTransactionID(), reversal)
		case operation.Kind == kv.OperationExtendHold:
			t.appendExpansion(index, kv.CheckAbsent(keyspace.EndedHoldPrefix+operation.Key))
			t.appendActiveRow(index, operation.Key, nil)
		case operation.Kind == kv.OperationConfirmHold:
			t.appendHoldEnd(index, &kv.HoldStatus{State: kv.HoldConfirmed}, kv.Delete)
		case probedCount < len(h.probedHolds):
			t.appendReversal(index, &h.probedHolds[probedCount])
			probedCount++
		default:
			// Without the reversal, the guards of the other operations could fail wrongly.
			t.operations, h.requestedIndexes, h.isProbing = t.operations[:0], h.requestedIndexes[:0], true
			t.appendHoldEnd(index, &kv.HoldStatus{State: kv.HoldReleased}, kv.CheckAbsent)
		}
	}
	t.findVoters()
}

func (t *transaction) appendExpansion(requestedIndex int, operations ...kv.Operation) {
	t.operations = append(t.operations, operations...)
	for range operations {
		t.holds.requestedIndexes = append(t.holds.requestedIndexes, requestedIndex)
	}
}

func (t *transaction) appendActiveRow(index int, holdID string, reversal []kv.Operation) {
	h, operation := t.holds, t.holds.requested[index]
	hold := format.ActiveHold{Timeout: time.Duration(operation.Number), Reversal: reversal}
	hold.Deadline = t.coordinator.getWallClock().Add(hold.Timeout)
	operation.Key = h.formatKey(keyspace.ActiveHoldPrefix, holdID)
	operation.Value = h.takeAppendedBytes(format.AppendActiveHold(h.buffer, &hold))
	t.appendExpansion(index, operation)
}

// appendHoldEnd writes the end row first, so that its failure takes precedence over that of the active row.
func (t *transaction) appendHoldEnd(index int, status *kv.HoldStatus, newLastOperation func(activeKey string) kv.Operation) {
	h, operation := t.holds, t.holds.requested[index]
	activeKey := h.formatKey(keyspace.ActiveHoldPrefix, operation.Key)
	operation.Key = h.formatKey(keyspace.EndedHoldPrefix, operation.Key)
	operation.Value = h.takeAppendedBytes(format.AppendHoldStatus(h.buffer, status))
	t.appendExpansion(index, operation, kv.CheckExists(activeKey), newLastOperation(activeKey))
}

func (t *transaction) appendReversal(index int, hold *format.ActiveHold) {
	status := kv.HoldStatus{State: kv.HoldReleased}
	if t.isExpiry() {
		status = kv.HoldStatus{State: kv.HoldExpired, Deadline: hold.Deadline, ExpiryTime: t.coordinator.getWallClock(), FailedReversals: t.holds.failedReversals}
	}
	t.appendHoldEnd(index, &status, kv.Delete)
	for _, addition := range hold.Reversal {
		if !slices.ContainsFunc(status.FailedReversals, func(failed kv.FailedReversal) bool { return failed.Key == addition.Key }) {
			t.appendExpansion(index, addition)
		}
	}
}

// reviewHoldAttempt precedes the decision of an expanded transaction. It returns true if it has begun another
// attempt or ended the transaction instead. Otherwise it has restated any failure for the requested operations.
func (t *transaction) reviewHoldAttempt() (isHandled bool) {
	h, failure := t.holds, &t.failure
	if t.isExpiry() && h.expiry.isCanceled {
		// An extension has replaced the timer. None can commit from here on, because the expiry has locked the active row.
		t.abandonExpiry()
		return true
	}
	if failure.Reason == kv.FailureNone {
		return false
	}
	operation := &t.operations[failure.OperationIndex]
	isOnHoldRow := keyspace.GetKeyClass(operation.Key) == keyspace.HoldKey
	switch failure.OperationIndex = h.requestedIndexes[failure.OperationIndex]; {
	case failure.Reason == kv.FailureRowExists && strings.HasPrefix(operation.Key, keyspace.ActiveHoldPrefix):
		if h.addProbedHold(failure.Key); h.recheck != nil && len(h.probedHolds) == h.recheck.holdCount {
			t.failure, t.failureTimestamp = h.recheck.failure, h.recheck.timestamp
			return false
		}
	case isOnHoldRow && t.isExpiry():
		t.coordinator.expirer.cancelTimer(h.expiry.holdID)
		t.abandonExpiry()
		return true
	case isOnHoldRow:
		if failure.Reason == kv.FailureRowExists {
			_, endRow := decodeProbedRow(failure.Key)
			failure.Reason = kv.HoldState(endRow[0]).GetFailureReason()
		}
		failure.Key, failure.Reason = h.requested[failure.OperationIndex].Key, max(failure.Reason, kv.FailureHoldNotFound)
		return false
	case t.isExpiry():
		// The expiry returns the other units, and the end row records these.
		h.failedReversals = append(h.failedReversals, kv.FailedReversal{
			Key: strings.Clone(failure.Key), Delta: operation.Number, Reason: failure.Reason, Timestamp: t.failureTimestamp,
		})
	case !t.hasReads() && h.reversesKey(failure.Key):
		h.recheck, h.probedHolds = &failureRecheck{*failure, t.failureTimestamp, len(h.probedHolds)}, nil
	default:
		return false
	}
	t.abortAttempt(false)
	if h.isProbing {
		t.attemptCount--
	}
	t.expandHolds()
	t.beginAttempt()
	return true
}

func (t *transaction) abandonExpiry() {
	t.abortAttempt(true)
	t.finishRequest()
}

// decodeProbedRow decodes the key of the failure of a check_absent on a hold's row.
func decodeProbedRow(failureKey string) (timestamp uint64, value []byte) {
	r := codec.NewReader([]byte(failureKey))
	return r.ReadUint(), r.ReadRest()
}

func (h *holdExpansion) addProbedHold(failureKey string) {
	timestamp, value := decodeProbedRow(failureKey)
	hold := mustDecodeActiveHold(value)
	for index := 0; index < len(hold.Reversal) && !hold.IsUnguarded; index++ {
		hold.Reversal[index].Version.Timestamp = timestamp
	}
	h.probedHolds = append(h.probedHolds, hold)
}

func (h *holdExpansion) reversesKey(key string) bool {
	return slices.ContainsFunc(h.probedHolds, func(hold format.ActiveHold) bool {
		return slices.ContainsFunc(hold.Reversal, func(addition kv.Operation) bool { return addition.Key == key })
	})
}

func mustDecodeActiveHold(value []byte) format.ActiveHold {
	hold, err := format.DecodeActiveHold(value)
	if err != nil {
		panic(fmt.Sprintf("active hold %x: %v", value, err))
	}
	return hold
}
