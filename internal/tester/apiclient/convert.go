package apiclient

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

// encodeGRPCRequest returns a length-prefixed message.
func encodeGRPCRequest(transactionID string, operations []kv.Operation) ([]byte, error) {
	request := &puckettv1.CommitRequest{
		TransactionId: transactionID, Operations: make([]*puckettv1.Operation, len(operations)),
	}
	for index := range operations {
		request.Operations[index] = buildOperationMessage(&operations[index])
	}
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, grpcPrefixBytes), request)
	if err == nil {
		binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-grpcPrefixBytes))
	}
	return encoded, err
}

func buildOperationMessage(operation *kv.Operation) *puckettv1.Operation {
	key, message := operation.Key, new(puckettv1.Operation)
	//exhaustive:enforce
	switch operation.Kind {
	case kv.OperationPut:
		content := &puckettv1.Put_BinaryValue{BinaryValue: operation.Value}
		message.Kind = &puckettv1.Operation_Put{Put: &puckettv1.Put{Key: key, Content: content}}
	case kv.OperationPutCounter:
		counter := &puckettv1.PutCounter{Key: key, Value: operation.Number, Min: operation.Min, Max: &operation.Max}
		counter.KeepMin, counter.KeepMax = operation.KeepsMin, operation.KeepsMax
		message.Kind = &puckettv1.Operation_PutCounter{PutCounter: counter}
	case kv.OperationSetBounds:
		bounds := &puckettv1.SetBounds{Key: key}
		if !operation.KeepsMin {
			bounds.Min = &operation.Min
		}
		if !operation.KeepsMax {
			bounds.Max = &operation.Max
		}
		message.Kind = &puckettv1.Operation_SetBounds{SetBounds: bounds}
	case kv.OperationAdd:
		add := &puckettv1.Add{Key: key, Delta: &operation.Number, Create: operation.Create}
		if operation.Create {
			add.Min, add.Max = &operation.Min, &operation.Max
		}
		message.Kind = &puckettv1.Operation_Add{Add: add}
	case kv.OperationDelete:
		message.Kind = &puckettv1.Operation_Delete{Delete: &puckettv1.Delete{Key: key}}
	case kv.OperationCheckExists:
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Exists{Exists: true}}}
	case kv.OperationCheckAbsent:
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Absent{Absent: true}}}
	case kv.OperationCheckVersion:
		version := &puckettv1.Version{Timestamp: operation.Version.Timestamp, DeltaCount: operation.Version.DeltaCount, ClusterId: operation.Version.ClusterID}
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Version{Version: version}}}
	}
	return message
}

// encodeJSONRequest formats the text directly, which is several times faster than package protojson.
func encodeJSONRequest(transactionID string, operations []kv.Operation) ([]byte, error) {
	const typicalRequestBytes = 512
	text := fmt.Appendf(make([]byte, 0, typicalRequestBytes), `{"transaction_id":%s,"operations":[`, quoteJSON(transactionID))
	for index := range operations {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendJSONOperation(text, &operations[index])
	}
	return append(text, "]}"...), nil
}

func appendJSONOperation(text []byte, operation *kv.Operation) []byte {
	key, number, minimum, maximum := quoteJSON(operation.Key), operation.Number, operation.Min, operation.Max
	switch kind := operation.Kind; {
	case kind == kv.OperationPut:
		return fmt.Appendf(text, `{"put":{"key":%s,"binary_value":"%s"}}`, key, base64.StdEncoding.EncodeToString(operation.Value))
	case kind == kv.OperationSetBounds, operation.KeepsMin, operation.KeepsMax:
		// These are rare, so the slower encoder suffices. It fails only for a key that is not UTF-8.
		text, _ = protojson.MarshalOptions{}.MarshalAppend(text, buildOperationMessage(operation))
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

func decodeOutcome(message *puckettv1.Outcome) kv.Outcome {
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
