package server

import (
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

// The enums of the schema have the numeric values of their counterparts in package kv.

func decodeOperations(messages []*puckettv1.Operation) ([]kv.Operation, error) {
	if len(messages) == 0 || len(messages) > kv.MaxOperationCount {
		return nil, fmt.Errorf("%w: %d operations, expected 1 to %d", kv.ErrInvalid, len(messages), kv.MaxOperationCount)
	}
	operations := make([]kv.Operation, len(messages))
	for index, message := range messages {
		var err error
		if operations[index], err = decodeOperation(message); err != nil {
			return nil, fmt.Errorf("operations[%d]: %w: %w", index, kv.ErrInvalid, err)
		}
	}
	return operations, nil
}

func decodeOperation(message *puckettv1.Operation) (kv.Operation, error) {
	switch kind := message.GetKind().(type) {
	case *puckettv1.Operation_Put:
		return decodePut(kind.Put)
	case *puckettv1.Operation_PutCounter:
		counter := kind.PutCounter
		operation := kv.PutCounter(counter.Key, counter.Value, counter.Min, decodeMaximum(counter.Max))
		operation.KeepsMin, operation.KeepsMax = counter.KeepMin, counter.KeepMax
		return operation, nil
	case *puckettv1.Operation_SetBounds:
		bounds := kind.SetBounds
		operation := kv.SetBounds(bounds.Key, bounds.GetMin(), bounds.GetMax())
		operation.KeepsMin, operation.KeepsMax = bounds.Min == nil, bounds.Max == nil
		return operation, nil
	case *puckettv1.Operation_Add:
		return decodeAdd(kind.Add)
	case *puckettv1.Operation_Delete:
		return kv.Delete(kind.Delete.Key), nil
	case *puckettv1.Operation_Check:
		return decodeCheck(kind.Check)
	default:
		return kv.Operation{}, errors.New("expected one of put, put_counter, set_bounds, add, delete and check")
	}
}

func decodeMaximum(maximum *int64) int64 {
	if maximum == nil {
		return math.MaxInt64
	}
	return *maximum
}

func decodePut(put *puckettv1.Put) (kv.Operation, error) {
	switch content := put.Content.(type) {
	case *puckettv1.Put_Value:
		return kv.Put(put.Key, []byte(content.Value)), nil
	case *puckettv1.Put_BinaryValue:
		return kv.Put(put.Key, content.BinaryValue), nil
	default:
		return kv.Operation{}, errors.New("put requires value or binary_value")
	}
}

func decodeAdd(add *puckettv1.Add) (kv.Operation, error) {
	switch {
	case add.Delta == nil:
		return kv.Operation{}, errors.New("add requires delta")
	case add.Create:
		return kv.AddOrCreate(add.Key, add.GetDelta(), add.GetMin(), decodeMaximum(add.Max)), nil
	case add.Min != nil || add.Max != nil:
		return kv.Operation{}, errors.New("add has min or max without create; an existing counter keeps its own bounds")
	default:
		return kv.Add(add.Key, add.GetDelta()), nil
	}
}

func decodeCheck(check *puckettv1.Check) (kv.Operation, error) {
	switch version := check.GetVersion(); {
	case check.GetExists():
		return kv.CheckExists(check.Key), nil
	case check.GetAbsent():
		return kv.CheckAbsent(check.Key), nil
	case version != nil:
		return kv.CheckVersion(check.Key, kv.Version{Timestamp: version.Timestamp, DeltaCount: version.DeltaCount, ClusterID: version.ClusterId}), nil
	default:
		return kv.Operation{}, errors.New("check requires exists: true, absent: true or version")
	}
}

func encodeOutcome(outcome *kv.Outcome, retryToken []byte) *puckettv1.Outcome {
	message := &puckettv1.Outcome{
		Status:       puckettv1.Status(outcome.Status),
		Duplicate:    outcome.IsDuplicate,
		Rerun:        outcome.IsRerun,
		Timestamp:    outcome.Timestamp,
		AttemptCount: uint32(outcome.AttemptCount),
		RequestHash:  outcome.RequestHash,
		RetryAfter:   encodeRetryDelay(outcome.RetryAfter),
	}
	switch outcome.Status {
	case kv.StatusRejected:
		message.Failure = &puckettv1.Failure{
			Key:            outcome.Failure.Key,
			Reason:         puckettv1.FailureReason(outcome.Failure.Reason),
			OperationIndex: uint32(outcome.Failure.OperationIndex),
		}
	case kv.StatusRefused:
		message.Refusal = new(puckettv1.RefusalReason(outcome.Refusal))
	}
	if !outcome.RestorePoint.IsZero() {
		message.RestorePoint = timestamppb.New(outcome.RestorePoint)
	}
	if !outcome.Status.IsFinal() {
		message.RetryToken = retryToken
	}
	return message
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
func encodeRows(call *meteredCall, keys []string, rows []kv.Row) ([]*puckettv1.Row, error) {
	byteCount := 0
	for index := range rows {
		if byteCount += len(rows[index].Value); byteCount > maxResponseValueBytes {
			return nil, fmt.Errorf("%w: the values of the first %d keys exceed the limit of %d bytes", kv.ErrInvalid, index+1, maxResponseValueBytes)
		}
	}
	if err := call.reserveResponse(byteCount); err != nil {
		return nil, err
	}
	messages := make([]*puckettv1.Row, len(rows))
	for index := range rows {
		messages[index] = encodeRow(keys[index], &rows[index])
	}
	return messages, nil
}

// encodeRow shares the value of row.
func encodeRow(key string, row *kv.Row) *puckettv1.Row {
	message := &puckettv1.Row{Key: key, Exists: row.Exists()}
	if !row.Exists() {
		return message
	}
	if row.Version != (kv.Version{}) {
		message.Version = &puckettv1.Version{Timestamp: row.Version.Timestamp, DeltaCount: row.Version.DeltaCount, ClusterId: row.Version.ClusterID}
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

func encodeBounds(key string, bounds kv.Bounds) *puckettv1.Bounds {
	message := &puckettv1.Bounds{Key: key, MayBeMissing: bounds.MayBeMissing, Timestamp: bounds.Timestamp}
	if bounds.MayBeCounter {
		message.Lowest, message.Highest = new(bounds.Lowest), new(bounds.Highest)
	}
	return message
}
