package apiclient

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

const typicalRequestBytes = 512

// encodeJSONRequest formats the text directly, which is several times faster than package protojson.
func encodeJSONRequest(transactionID string, operations []kv.Operation) []byte {
	text := fmt.Appendf(make([]byte, 0, typicalRequestBytes), `{"transaction_id":%s,"operations":[`, quoteJSON(transactionID))
	for index := range operations {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendJSONOperation(text, &operations[index])
	}
	return append(text, "]}"...)
}

func appendJSONOperation(text []byte, operation *kv.Operation) []byte {
	key, number, minimum, maximum := quoteJSON(operation.Key), operation.Number, operation.Min, operation.Max
	switch kind := operation.Kind; {
	case kind == kv.OperationClaimBits && !new(operation.GetBits()).HasUnits():
		bits, keys := operation.GetBits(), quoteJSON(operation.GetKeys())
		return fmt.Appendf(text, `{"claim_bits":{"keys":%s,"unit_bits":%d,"mask":"%d","count":%d,"group_size":%d}}`, keys, bits.UnitBits, bits.Mask, bits.Count, bits.GroupSize)
	case kind == kv.OperationAddFirst:
		return fmt.Appendf(text, `{"add_first":{"keys":%s,"delta":%d}}`, quoteJSON(operation.GetKeys()), number)
	case kind == kv.OperationPut && !operation.IsHeld:
		option := ""
		if operation.StoresSelections {
			option = `,"with_selections":true`
		}
		return fmt.Appendf(text, `{"put":{"key":%s,"binary_value":"%s"%s}}`, key, base64.StdEncoding.EncodeToString(operation.Value), option)
	case kind == kv.OperationSetBounds, kind.IsHoldKind(), operation.KeepsMin, operation.KeepsMax, operation.IsHeld, len(operation.Value) > 0:
		// These are rare, so the slower encoder suffices. It fails only for a key that is not UTF-8.
		var message puckettv1.Operation
		_ = proto.Unmarshal(apiwire.AppendOperation(nil, operation), &message)
		text, _ = protojson.MarshalOptions{}.MarshalAppend(text, &message)
		return text
	case kind == kv.OperationPutCounter:
		return fmt.Appendf(text, `{"put_counter":{"key":%s,"value":%d,"min":%d,"max":%d}}`, key, number, minimum, maximum)
	case kind == kv.OperationAdd && operation.Create:
		return fmt.Appendf(text, `{"add":{"key":%s,"delta":%d,"create":true,"min":%d,"max":%d}}`, key, number, minimum, maximum)
	case kind == kv.OperationAdd:
		return fmt.Appendf(text, `{"add":{"key":%s,"delta":%d}}`, key, number)
	case kind == kv.OperationDelete:
		return fmt.Appendf(text, `{"delete":{"key":%s}}`, key)
	case kind == kv.OperationCheckExists:
		return fmt.Appendf(text, `{"check":{"key":%s,"exists":true}}`, key)
	case kind == kv.OperationCheckAbsent:
		return fmt.Appendf(text, `{"check":{"key":%s,"absent":true}}`, key)
	default:
		version := operation.Version
		return fmt.Appendf(text, `{"check":{"key":%s,"version":{"timestamp":%d,"delta_count":%d,"cluster_id":"%d"}}}`, key, version.Timestamp, version.DeltaCount, version.ClusterID)
	}
}

func quoteJSON[T string | []string](text T) []byte {
	quoted, _ := json.Marshal(text) // Encoding a string cannot fail.
	return quoted
}

// decodeOutcome returns unknown in place of refused if an earlier try may have had an effect.
func decodeOutcome(message *puckettv1.Outcome, wasUnknown bool) kv.Outcome {
	if message.Status == puckettv1.Status_refused && wasUnknown {
		return kv.Outcome{Status: kv.StatusUnknown, RetryAfter: message.RetryAfter.AsDuration()}
	}
	failure := message.GetFailure()
	return kv.Outcome{
		Status:       kv.Status(message.Status),
		IsDuplicate:  message.Duplicate,
		Refusal:      kv.RefusalReason(message.GetRefusal()),
		RetryAfter:   message.RetryAfter.AsDuration(),
		Timestamp:    message.Timestamp,
		RequestHash:  message.RequestHash,
		Failure:      kv.Failure{Reason: kv.FailureReason(failure.GetReason()), OperationIndex: int(failure.GetOperationIndex()), Key: failure.GetKey()},
		Selections:   apiwire.ConvertSelectionMessages(message.Selections),
		AttemptCount: int(message.AttemptCount),
	}
}

// errPermanent is wrapped by an error that a retry cannot change.
var errPermanent = errors.New("the server refused the call")

// decodeError returns a *session.RefusedError if a retry may succeed. code is the name of a connect.Code.
func decodeError(code, message string, retryAfter time.Duration) error {
	switch {
	case retryAfter > 0:
		return &session.RefusedError{Reason: kv.RefusalOverloaded, RetryAfter: retryAfter}
	case code == connect.CodeUnavailable.String(), code == connect.CodeCanceled.String():
		return &session.RefusedError{Reason: kv.RefusalUnavailable}
	case code == connect.CodeDeadlineExceeded.String():
		return errTimeout
	default:
		return fmt.Errorf("%w with the code %s: %s", errPermanent, code, message)
	}
}

// decodeResultError returns nil for nil.
func decodeResultError(message *puckettv1.Error) error {
	if message == nil {
		return nil
	}
	return decodeError(message.Code, message.Message, message.RetryAfter.AsDuration())
}

func appendBounds(allBounds []kv.Bounds, messages []*puckettv1.Bounds) []kv.Bounds {
	for _, bounds := range messages {
		allBounds = append(allBounds, kv.Bounds{
			MayBeCounter: bounds.Lowest != nil, MayBeMissing: bounds.MayBeMissing,
			Lowest: bounds.GetLowest(), Highest: bounds.GetHighest(), Timestamp: bounds.Timestamp,
		})
	}
	return allBounds
}
