package api

import (
	"fmt"
	"math"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// The enums of the schema have the numeric values of their counterparts in package kv.

func encodeOutcome(outcome *kv.Outcome, retryToken []byte) *puckettv1.Outcome {
	message := new(puckettv1.Outcome)
	fillOutcome(message, outcome, retryToken)
	return message
}

func fillOutcome(message *puckettv1.Outcome, outcome *kv.Outcome, retryToken []byte) {
	*message = puckettv1.Outcome{
		Status:       puckettv1.Status(outcome.Status),
		Duplicate:    outcome.IsDuplicate,
		Rerun:        outcome.IsRerun,
		Timestamp:    outcome.Timestamp,
		AttemptCount: uint32(outcome.AttemptCount),
		RequestHash:  outcome.RequestHash,
		RetryAfter:   encodeRetryDelay(outcome.RetryAfter),
	}
	switch outcome.Status {
	case kv.StatusCommitted:
		message.Selections, message.CommitTime = apiwire.NewSelectionMessages(outcome.Selections), apiwire.NewTimeMessage(outcome.CommitTime)
	case kv.StatusRejected:
		message.Failure = &puckettv1.Failure{
			Key:            outcome.Failure.Key,
			Reason:         puckettv1.FailureReason(outcome.Failure.Reason),
			OperationIndex: uint32(outcome.Failure.OperationIndex),
		}
	case kv.StatusRefused:
		message.Refusal, message.IdChecked = new(puckettv1.RefusalReason(outcome.Refusal)), new(outcome.IsIDChecked)
	}
	message.RestorePoint = apiwire.NewTimeMessage(outcome.RestorePoint)
	if !outcome.Status.IsFinal() {
		message.RetryToken = retryToken
	}
	if e := outcome.Explanation; e != nil {
		message.Explanation = &puckettv1.Explanation{
			Client: durationpb.New(e.Client), Admission: durationpb.New(e.Admission), Lock: durationpb.New(e.Lock), Vote: durationpb.New(e.Vote),
			Decision: durationpb.New(e.Decision), BlockingKey: e.BlockingKey, Coordinator: uint32(e.Coordinator),
		}
	}
	if hold := outcome.Hold; hold != nil {
		message.HoldState, message.Hold = new(puckettv1.Hold_State(hold.State)), encodeHoldDetails(hold)
	}
}

func encodeHoldDetails(hold *kv.HoldStatus) *puckettv1.HoldDetails {
	if hold.Deadline.IsZero() {
		return nil
	}
	details := &puckettv1.HoldDetails{Deadline: timestamppb.New(hold.Deadline)}
	if hold.State == kv.HoldExpired {
		details.ExpiryTime = timestamppb.New(hold.ExpiryTime)
	}
	for _, failed := range hold.FailedReversals {
		message := &puckettv1.FailedReversal{Key: failed.Key, Delta: failed.Delta, Reason: puckettv1.FailureReason(failed.Reason)}
		if failed.Operation != nil {
			message.Operation, _ = apiwire.NewOperationMessage(failed.Operation) // The key of a committed operation is UTF-8.
		}
		details.FailedReversals = append(details.FailedReversals, message)
	}
	return details
}

func encodeRetryDelay(retryDelay time.Duration) *durationpb.Duration {
	if retryDelay == 0 {
		return nil
	}
	return durationpb.New(retryDelay)
}

// maxResponseValueBytes limits the values of one Read or Fetch response. Without it, a small request
// that repeats the key of one large row would allocate gigabytes.
const maxResponseValueBytes = 16 << 20

// encodeRows first reserves the memory of the values, so that a refusal costs no pass over them.
func encodeRows(call *admission.Call, keys []string, rows []kv.Row) ([]*puckettv1.Row, error) {
	byteCount := 0
	for index := range rows {
		if byteCount += len(rows[index].Value); byteCount > maxResponseValueBytes {
			return nil, fmt.Errorf("%w: the values of the first %d keys exceed the limit of %d bytes", kv.ErrInvalid, index+1, maxResponseValueBytes)
		}
	}
	if err := call.ReserveResponse(byteCount); err != nil {
		return nil, err
	}
	messages := make([]*puckettv1.Row, len(rows))
	for index := range rows {
		messages[index] = encodeRow(keys[index], &rows[index])
	}
	return messages, nil
}

func encodeVersion(version kv.Version) *puckettv1.Version {
	return &puckettv1.Version{Timestamp: version.Timestamp, DeltaCount: version.DeltaCount, ClusterId: version.ClusterID}
}

// encodeRow shares the value of row.
func encodeRow(key string, row *kv.Row) *puckettv1.Row {
	message := &puckettv1.Row{Key: key, Exists: row.Exists()}
	if !row.Exists() {
		return message
	}
	if row.Version != (kv.Version{}) {
		message.Version = encodeVersion(row.Version)
	}
	switch {
	case row.Kind == kv.RowCounter:
		counter := &puckettv1.Counter{Value: row.Counter, Min: row.Min}
		if row.Max != math.MaxInt64 {
			counter.Max = new(row.Max)
		}
		message.Content = &puckettv1.Row_Counter{Counter: counter}
	case utf8.Valid(row.Value):
		message.Content = &puckettv1.Row_Value{Value: unsafe.String(unsafe.SliceData(row.Value), len(row.Value))}
	default:
		message.Content = &puckettv1.Row_BinaryValue{BinaryValue: row.Value}
	}
	return message
}

func encodeAllBounds(keys []string, allBounds []kv.Bounds) []*puckettv1.Bounds {
	messages := make([]*puckettv1.Bounds, len(allBounds))
	for index, bounds := range allBounds {
		messages[index] = encodeBounds(keys[index], bounds)
	}
	return messages
}

func encodeBounds(key string, bounds kv.Bounds) *puckettv1.Bounds {
	message := &puckettv1.Bounds{Key: key, MayBeMissing: bounds.MayBeMissing, Timestamp: bounds.Timestamp}
	if bounds.MayBeCounter {
		message.Lowest, message.Highest = new(bounds.Lowest), new(bounds.Highest)
	}
	return message
}
