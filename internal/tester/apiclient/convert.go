package apiclient

import (
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// encodeRequest returns a request that shares no memory with its arguments, whose strings can be
// views of a reused buffer.
func encodeRequest(transactionID string, operations []kv.Operation, minTimestamp uint64) *puckettv1.CommitRequest {
	request := &puckettv1.CommitRequest{
		TransactionId: strings.Clone(transactionID), MinTimestamp: minTimestamp, Operations: make([]*puckettv1.Operation, len(operations)),
	}
	for index := range operations {
		request.Operations[index] = encodeOperation(&operations[index])
	}
	return request
}

func encodeOperation(operation *kv.Operation) *puckettv1.Operation {
	key, message := strings.Clone(operation.Key), new(puckettv1.Operation)
	switch operation.Kind {
	case kv.OperationPut:
		content := &puckettv1.Put_BinaryValue{BinaryValue: slices.Clone(operation.Value)}
		message.Kind = &puckettv1.Operation_Put{Put: &puckettv1.Put{Key: key, Content: content}}
	case kv.OperationPutCounter:
		counter := &puckettv1.PutCounter{Key: key, Value: operation.Number, Min: operation.Min, Max: new(operation.Max)}
		message.Kind = &puckettv1.Operation_PutCounter{PutCounter: counter}
	case kv.OperationAdd:
		add := &puckettv1.Add{Key: key, Delta: new(operation.Number), Create: operation.Create}
		if operation.Create {
			add.Min, add.Max = new(operation.Min), new(operation.Max)
		}
		message.Kind = &puckettv1.Operation_Add{Add: add}
	case kv.OperationDelete:
		message.Kind = &puckettv1.Operation_Delete{Delete: &puckettv1.Delete{Key: key}}
	default:
		message.Kind = &puckettv1.Operation_Check{Check: encodeCheck(key, operation)}
	}
	return message
}

func encodeCheck(key string, operation *kv.Operation) *puckettv1.Check {
	check := &puckettv1.Check{Key: key}
	switch operation.Kind {
	case kv.OperationCheckExists:
		check.Condition = &puckettv1.Check_Exists{Exists: true}
	case kv.OperationCheckAbsent:
		check.Condition = &puckettv1.Check_Absent{Absent: true}
	case kv.OperationCheckVersion:
		version := &puckettv1.Version{Timestamp: operation.Version.Timestamp, DeltaCount: operation.Version.DeltaCount}
		check.Condition = &puckettv1.Check_Version{Version: version}
	}
	return check
}

func decodeOutcome(message *puckettv1.Outcome) kv.Outcome {
	failure := message.GetFailure()
	return kv.Outcome{
		Status:       kv.Status(message.Status),
		IsDuplicate:  message.Duplicate,
		Refusal:      kv.RefusalReason(message.GetRefusal()),
		Timestamp:    message.Timestamp,
		RequestHash:  message.RequestHash,
		Failure:      kv.Failure{Reason: kv.FailureReason(failure.GetReason()), OperationIndex: int(failure.GetOperationIndex()), Key: failure.GetKey()},
		AttemptCount: int(message.AttemptCount),
	}
}

// getPermanentError returns the SDK's form of a call's error, or nil if a retry can succeed.
func getPermanentError(err error) error {
	callError, isCallError := errors.AsType[*connect.Error](err)
	if !isCallError || !connect.IsWireError(err) {
		return nil
	}
	switch callError.Code() {
	case connect.CodeInvalidArgument, connect.CodeResourceExhausted:
		return errors.Join(kv.ErrInvalid, err)
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return errors.Join(client.ErrDenied, err)
	case connect.CodeAlreadyExists:
		for _, detail := range callError.Details() {
			value, _ := detail.Value() // A detail of another type is skipped.
			if outcome, isOutcome := value.(*puckettv1.Outcome); isOutcome {
				return &client.MismatchError{Outcome: decodeOutcome(outcome)}
			}
		}
		return err
	default:
		return nil
	}
}
