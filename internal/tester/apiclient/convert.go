package apiclient

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

const typicalRequestBytes = 512

// encodeGRPCRequest returns a length-prefixed message.
func encodeGRPCRequest(transactionID string, operations []kv.Operation) []byte {
	encoded := apiwire.AppendCommitRequest(make([]byte, grpcPrefixBytes, typicalRequestBytes), transactionID, operations)
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-grpcPrefixBytes))
	return encoded
}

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
	case kind == kv.OperationPut:
		return fmt.Appendf(text, `{"put":{"key":%s,"binary_value":"%s"}}`, key, base64.StdEncoding.EncodeToString(operation.Value))
	case kind == kv.OperationSetBounds, operation.KeepsMin, operation.KeepsMax:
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

func quoteJSON(text string) []byte {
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
		AttemptCount: int(message.AttemptCount),
	}
}
