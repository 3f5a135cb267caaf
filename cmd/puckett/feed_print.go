package main

import (
	"encoding/base64"
	"fmt"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// appendFeedBatch appends one line for each transaction. It uses no reflection, so that one core prints the
// transactions of a whole cluster.
func appendFeedBatch(buffer []byte, batch *kv.FeedBatch, isJSON, printsCursor bool) []byte {
	for index := range batch.Transactions {
		if transaction := &batch.Transactions[index]; isJSON {
			buffer = appendTransactionJSON(buffer, transaction)
		} else {
			buffer = appendTransactionText(buffer, transaction)
		}
	}
	switch {
	case printsCursor && isJSON:
		return fmt.Appendf(buffer, "{\"cursor\":%q}\n", batch.Cursor)
	case printsCursor:
		return fmt.Appendf(buffer, "checkpoint cursor=%s\n", batch.Cursor)
	}
	return buffer
}

func appendTransactionText(buffer []byte, transaction *kv.FeedTransaction) []byte {
	buffer = fmt.Appendf(buffer, "id=%s timestamp=%d", quoteIfNeeded(transaction.TransactionID), transaction.Timestamp)
	for index := range transaction.Operations {
		buffer = appendOperationText(append(buffer, '\t'), &transaction.Operations[index])
	}
	return append(buffer, '\n')
}

// appendOperationText requires a claim_bits to have its units, as it does in a feed.
func appendOperationText(buffer []byte, operation *kv.Operation) []byte {
	buffer = append(buffer, operation.Kind.String()...)
	if operation.Kind.HasField(kv.FieldKey | kv.FieldHoldID) {
		buffer = append(append(buffer, ' '), quoteIfNeeded(operation.Key)...)
	}
	switch kind := operation.Kind; {
	case kind.HasField(kv.FieldValue):
		buffer = strconv.AppendQuote(append(buffer, ' '), string(operation.Value))
	case kind.HasField(kv.FieldTimeout):
		buffer = fmt.Appendf(buffer, " %v", time.Duration(operation.Number))
	case kind.HasField(kv.FieldCounter | kv.FieldDelta):
		buffer = strconv.AppendInt(append(buffer, ' '), operation.Number, 10)
	case kind.HasField(kv.FieldBits):
		bits := operation.GetBits()
		buffer = appendUnits(fmt.Appendf(buffer, " %d %#x ", bits.UnitBits, bits.Mask), bits.GetUnits())
	}
	if operation.IsHeld {
		buffer = append(buffer, " held"...)
	}
	return buffer
}

// appendUnits separates units with commas.
func appendUnits(buffer []byte, units []int) []byte {
	for index, unit := range units {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = strconv.AppendInt(buffer, int64(unit), 10)
	}
	return buffer
}

// appendSelectionsJSON requires at least one selection.
func appendSelectionsJSON(buffer []byte, selections []kv.Selection) []byte {
	separator := byte('[')
	for _, selection := range selections {
		buffer = strconv.AppendInt(append(append(buffer, separator), `{"operation_index":`...), int64(selection.OperationIndex), 10)
		buffer = rowfile.AppendJSONString(append(buffer, `,"key":`...), selection.Key)
		buffer, separator = append(appendUnits(append(buffer, `,"units":[`...), selection.Units), "]}"...), ','
	}
	return append(buffer, ']')
}

func appendTransactionJSON(buffer []byte, transaction *kv.FeedTransaction) []byte {
	buffer = rowfile.AppendJSONString(append(buffer, `{"transaction_id":`...), transaction.TransactionID)
	buffer = append(rowfile.AppendJSONInteger(append(buffer, `,"timestamp":`...), transaction.Timestamp), `,"operations":[`...)
	for index := range transaction.Operations {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendOperationJSON(buffer, &transaction.Operations[index])
	}
	if buffer = append(buffer, ']'); len(transaction.Selections) > 0 {
		buffer = appendSelectionsJSON(append(buffer, `,"selections":`...), transaction.Selections)
	}
	if !transaction.CommitTime.IsZero() {
		buffer = append(transaction.CommitTime.UTC().AppendFormat(append(buffer, `,"commit_time":"`...), time.RFC3339Nano), '"')
	}
	return append(buffer, "}\n"...)
}

func appendOperationJSON(buffer []byte, operation *kv.Operation) []byte {
	buffer = append(append(append(buffer, `{"kind":"`...), operation.Kind.String()...), `","key":`...)
	buffer = rowfile.AppendJSONString(buffer, operation.Key)
	switch kind := operation.Kind; {
	case kind.HasField(kv.FieldValue) && utf8.Valid(operation.Value):
		buffer = rowfile.AppendJSONString(append(buffer, `,"value":`...), string(operation.Value))
	case kind.HasField(kv.FieldValue):
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"value_base64":"`...), operation.Value), '"')
	case kind.HasField(kv.FieldCounter):
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"counter":`...), operation.Number)
	case kind.HasField(kv.FieldDelta):
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"delta":`...), operation.Number)
	case kind.HasField(kv.FieldTimeout):
		buffer = fmt.Appendf(buffer, `,"timeout_ms":%d`, time.Duration(operation.Number).Milliseconds())
	case kind.HasField(kv.FieldVersion):
		buffer = fmt.Appendf(buffer, `,"version":%q`, formatVersion(operation.Version))
	case kind.HasField(kv.FieldBits):
		bits := operation.GetBits()
		buffer = strconv.AppendInt(append(buffer, `,"unit_bits":`...), int64(bits.UnitBits), 10)
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"mask":`...), bits.Mask)
		buffer = append(appendUnits(append(buffer, `,"units":[`...), bits.GetUnits()), ']')
	}
	if operation.IsHeld {
		buffer = append(buffer, `,"held":true`...)
	}
	buffer = appendResultBoundsJSON(buffer, operation)
	if operation.Create && operation.Kind.HasField(kv.FieldCreate) {
		buffer = append(buffer, `,"create":true`...)
	}
	if operation.HasBounds() {
		buffer = appendBoundsJSON(buffer, operation)
	}
	return append(buffer, '}')
}

func appendResultBoundsJSON(buffer []byte, operation *kv.Operation) []byte {
	minimum, maximum := operation.GetResultBounds()
	if minimum != math.MinInt64 {
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"result_min":`...), minimum)
	}
	if maximum != math.MaxInt64 {
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"result_max":`...), maximum)
	}
	return buffer
}

// appendBoundsJSON omits a bound that set_bounds keeps, and the max of an unbounded counter.
func appendBoundsJSON(buffer []byte, operation *kv.Operation) []byte {
	if operation.KeepsMin {
		buffer = append(buffer, `,"keep_min":true`...)
	}
	if operation.KeepsMax {
		buffer = append(buffer, `,"keep_max":true`...)
	}
	isSetBounds := operation.Kind == kv.OperationSetBounds
	if !isSetBounds || !operation.KeepsMin {
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"min":`...), operation.Min)
	}
	if isSetBounds && !operation.KeepsMax || !isSetBounds && operation.Max != math.MaxInt64 {
		buffer = rowfile.AppendJSONInteger(append(buffer, `,"max":`...), operation.Max)
	}
	return buffer
}
