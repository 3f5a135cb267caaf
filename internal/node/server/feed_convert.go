package server

import (
	"math"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

func encodeTransactions(transactions []kv.FeedTransaction) []*puckettv1.FeedTransaction {
	messages := make([]*puckettv1.FeedTransaction, len(transactions))
	for index, transaction := range transactions {
		operations := make([]*puckettv1.Operation, len(transaction.Operations))
		for position := range operations {
			operations[position] = encodeOperation(&transaction.Operations[position])
		}
		messages[index] = &puckettv1.FeedTransaction{TransactionId: transaction.TransactionID, Timestamp: transaction.Timestamp, Operations: operations}
	}
	return messages
}

// encodeOperation returns a message that Commit would decode to operation.
func encodeOperation(operation *kv.Operation) *puckettv1.Operation {
	message, key := &puckettv1.Operation{}, operation.Key
	//exhaustive:enforce
	switch operation.Kind {
	case kv.OperationPut:
		put := &puckettv1.Put{Key: key, Content: &puckettv1.Put_BinaryValue{BinaryValue: operation.Value}}
		if message.Kind = (&puckettv1.Operation_Put{Put: put}); utf8.Valid(operation.Value) {
			put.Content = &puckettv1.Put_Value{Value: string(operation.Value)}
		}
	case kv.OperationPutCounter:
		message.Kind = &puckettv1.Operation_PutCounter{PutCounter: &puckettv1.PutCounter{
			Key: key, Value: operation.Number, Min: operation.Min, Max: selectBound(&operation.Max, operation.Max != math.MaxInt64), KeepMin: operation.KeepsMin, KeepMax: operation.KeepsMax,
		}}
	case kv.OperationAdd:
		message.Kind = &puckettv1.Operation_Add{Add: &puckettv1.Add{
			Key: key, Delta: &operation.Number, Create: operation.Create,
			Min: selectBound(&operation.Min, operation.Create), Max: selectBound(&operation.Max, operation.Create && operation.Max != math.MaxInt64),
		}}
	case kv.OperationSetBounds:
		message.Kind = &puckettv1.Operation_SetBounds{SetBounds: &puckettv1.SetBounds{
			Key: key, Min: selectBound(&operation.Min, !operation.KeepsMin), Max: selectBound(&operation.Max, !operation.KeepsMax),
		}}
	case kv.OperationDelete:
		message.Kind = &puckettv1.Operation_Delete{Delete: &puckettv1.Delete{Key: key}}
	case kv.OperationCheckExists:
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Exists{Exists: true}}}
	case kv.OperationCheckAbsent:
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Absent{Absent: true}}}
	case kv.OperationCheckVersion:
		message.Kind = &puckettv1.Operation_Check{Check: &puckettv1.Check{Key: key, Condition: &puckettv1.Check_Version{Version: encodeVersion(operation.Version)}}}
	case kv.OperationHold:
		message.Kind = &puckettv1.Operation_Hold{Hold: &puckettv1.Hold{Timeout: durationpb.New(time.Duration(operation.Number))}}
	case kv.OperationExtendHold:
		message.Kind = &puckettv1.Operation_ExtendHold{ExtendHold: &puckettv1.HoldExtension{TransactionId: key, Timeout: durationpb.New(time.Duration(operation.Number))}}
	case kv.OperationConfirmHold:
		message.Kind = &puckettv1.Operation_ConfirmHold{ConfirmHold: &puckettv1.HoldEnd{TransactionId: key}}
	case kv.OperationReleaseHold:
		message.Kind = &puckettv1.Operation_ReleaseHold{ReleaseHold: &puckettv1.HoldEnd{TransactionId: key}}
	case kv.OperationExpireHold:
		message.Kind = &puckettv1.Operation_ExpireHold{ExpireHold: &puckettv1.HoldEnd{TransactionId: key}}
	}
	return message
}

func selectBound(bound *int64, isSet bool) *int64 {
	if isSet {
		return bound
	}
	return nil
}
