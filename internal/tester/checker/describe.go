package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// maxListLength limits each list in a counterexample.
const maxListLength = 10

// abbreviateList replaces the middle of a long list with the number of omitted elements.
func abbreviateList(elements []string) []string {
	if len(elements) <= maxListLength {
		return elements
	}
	omitted := fmt.Sprintf("(%d more)", len(elements)-maxListLength)
	return slices.Concat(elements[:maxListLength/2], []string{omitted}, elements[len(elements)-maxListLength/2:])
}

func describeList[T any](elements []T, describe func(T) string) string {
	var descriptions []string
	for _, element := range elements {
		descriptions = append(descriptions, describe(element))
	}
	return "[" + strings.Join(abbreviateList(descriptions), "; ") + "]"
}

func (c *check) describePosition(position history.Position) string {
	var record history.Record
	c.history.ReadRecord(position, &record)
	return describeCall(&record)
}

func describeCall(call *history.Record) string {
	var text string
	switch call.Kind {
	case history.KindCommit, history.KindTransact:
		text = fmt.Sprintf("transaction %q %s -> %s", call.TransactionID, describeRequests(call), describeAnswer(call))
	case history.KindGetOutcome:
		text = fmt.Sprintf("get_outcome %q -> %s", call.TransactionID, describeAnswer(call))
	case history.KindResolveOutcome:
		text = fmt.Sprintf("resolve_outcome %q -> %s", call.TransactionID, describeAnswer(call))
	case history.KindRead:
		text = fmt.Sprintf("read -> %s at timestamp %d", describeList(call.Entries, describeEntry), call.Timestamp)
	case history.KindBounds:
		text = "get_bounds -> " + describeList(call.Bounds, describeBounds)
	default:
		text = fmt.Sprintf("scan of prefix %q after %q -> %d rows, has_more %t", call.Prefix, call.StartAfter, len(call.Entries), call.HasMore)
	}
	return fmt.Sprintf("%.6fs to %.6fs: %s", call.Invoked.Seconds(), call.Completed.Seconds(), text)
}

// describeKeyItems returns what s observed of key and did to it, which the abbreviated lists of describeCall may omit.
func describeKeyItems(s step, key string, item int) (lines []string) {
	switch {
	case s.Kind == history.KindBounds:
		return []string{"observed bounds: " + describeBounds(s.Bounds[item])}
	case s.request == nil:
		return []string{"observed row: " + describeRow(s.Entries[item].Row)}
	}
	for _, read := range s.request.Reads {
		if read.Key == key {
			lines = append(lines, "observed row: "+describeRow(read.Row))
		}
	}
	for _, operation := range s.request.Operations {
		if operation.Key == key {
			lines = append(lines, "operation: "+describeOperation(operation))
		}
	}
	return abbreviateList(lines)
}

// describeRequests describes the request that the answer refers to, or else the last one.
func describeRequests(call *history.Record) string {
	if len(call.Requests) == 0 {
		return "(no request)"
	}
	request := findRequest(call, call.Outcome.RequestHash)
	if request == nil {
		request = &call.Requests[len(call.Requests)-1]
	}
	text := describeList(request.Operations, describeOperation)
	if len(request.Reads) > 0 {
		text = fmt.Sprintf("read %s then %s", describeList(request.Reads, describeEntry), text)
	}
	return text
}

func describeAnswer(call *history.Record) string {
	outcome := call.Outcome
	text := outcome.Status.String()
	switch outcome.Status {
	case kv.StatusRefused:
		return fmt.Sprintf("%s (%v)", text, outcome.Refusal)
	case kv.StatusRejected:
		text += fmt.Sprintf(" (%v on %q, operation %d)", outcome.Failure.Reason, outcome.Failure.Key, outcome.Failure.OperationIndex)
	default:
	}
	if call.Selections != "" {
		text += " with " + describeSelections(call.Selections)
	}
	if outcome.Status.IsFinal() {
		text += fmt.Sprintf(" at timestamp %d", outcome.Timestamp)
	}
	switch {
	case call.IsMismatch:
		text += ", mismatch error"
	case outcome.IsDuplicate && history.TransactionKinds.Contains(call.Kind):
		text += ", duplicate"
	}
	return text
}

func describeSelections(selections history.Selections) string {
	return describeList(slices.Collect(selections.List()), func(selection history.Selection) string {
		return fmt.Sprintf("operation %d: %s%s", selection.OperationIndex, selection.Key, describeUnits(selection.Units))
	})
}

func describeUnits(units history.Units) string {
	if units == "" {
		return ""
	}
	return fmt.Sprint(" units ", slices.Collect(units.List()))
}

func describeOperation(operation history.Operation) string {
	words := []string{operation.Kind.String()}
	for key := range operation.ListKeys() {
		words = append(words, keyspace.DescribeKey(key))
	}
	text := strings.Join(words, " ") + describeArguments(operation)
	switch {
	case operation.HasResultBounds:
		return fmt.Sprintf("%s with a result in %d..%d", text, operation.ResultMin, operation.ResultMax)
	case operation.IsHeld:
		return text + " (held)"
	case operation.IsSkipped:
		return text + " (skipped)"
	case operation.IsOptional:
		return text + " (possibly)"
	}
	return text
}

func describeArguments(operation history.Operation) string {
	switch {
	case operation.Kind == kv.OperationPut:
		return " " + describeValue(operation.Value)
	case operation.Kind == kv.OperationPutCounter:
		return fmt.Sprintf(" %d%s", operation.Number, describeNewLimits(operation))
	case operation.Kind == kv.OperationSetBounds:
		return cmp.Or(describeNewLimits(operation), " to the defaults")
	case operation.Create:
		return fmt.Sprintf(" %+d or create%s", operation.Number, describeLimits(operation.Min, operation.Max))
	case operation.Kind == kv.OperationAdd, operation.Kind == kv.OperationAddFirst:
		return fmt.Sprintf(" %+d", operation.Number)
	case isBitOperation(operation.Kind):
		units := cmp.Or(describeUnits(operation.Units), fmt.Sprintf(" count %d group_size %d", operation.Count, operation.GroupSize))
		return fmt.Sprintf(" mask %#x of %d bits%s", operation.Mask, operation.UnitBits, units)
	case operation.Kind == kv.OperationCheckVersion:
		return " " + describeVersion(operation.Version)
	}
	return ""
}

func describeEntry(entry history.Entry) string { return entry.Key + " = " + describeRow(entry.Row) }

func describeRow(row history.Row) string {
	switch row.Kind {
	case kv.RowBytes:
		return fmt.Sprintf("%s (%s)", describeValue(row.Value), describeVersion(row.Version))
	case kv.RowCounter:
		return fmt.Sprintf("%d%s (%s)", row.Counter, describeLimits(row.Min, row.Max), describeVersion(row.Version))
	default:
		return row.Kind.String()
	}
}

func describeVersion(version kv.Version) string {
	return fmt.Sprintf("version %d+%d", version.Timestamp, version.DeltaCount)
}

// describeLimits omits the default limits.
func describeLimits(minimum, maximum int64) string {
	if minimum == 0 && maximum == math.MaxInt64 {
		return ""
	}
	return fmt.Sprintf(" in %d..%d", minimum, maximum)
}

// describeNewLimits describes the limits of a put_counter or set_bounds.
func describeNewLimits(operation history.Operation) string {
	switch {
	case operation.KeepsMin && operation.KeepsMax:
		return " in its current limits"
	case operation.KeepsMin:
		return fmt.Sprintf(" with maximum %d", operation.Max)
	case operation.KeepsMax:
		return fmt.Sprintf(" with minimum %d", operation.Min)
	}
	return describeLimits(operation.Min, operation.Max)
}

func describeValue(value history.Value) string {
	const maxTextBytes, maxDescribedBytes = 8, 256
	switch {
	case !value.HasContent():
		return fmt.Sprintf("<%d bytes, hash %016x>", value.Length, value.Hash)
	case value.Length > maxDescribedBytes:
		return fmt.Sprintf("<%d bytes, hash %016x>", value.Length, xxhash.Sum64String(string(value.Content)))
	case value.Length > maxTextBytes && strings.ContainsFunc(string(value.Content), func(r rune) bool { return r < ' ' || r > '~' }):
		return fmt.Sprintf("0x%x", string(value.Content))
	}
	return fmt.Sprintf("%q", string(value.Content))
}

func describeBounds(bounds history.KeyBounds) string {
	var possibilities []string
	if bounds.MayBeCounter {
		possibilities = append(possibilities, fmt.Sprintf("%d..%d", bounds.Lowest, bounds.Highest))
	}
	if bounds.MayBeMissing {
		possibilities = append(possibilities, "no counter")
	}
	return fmt.Sprintf("%s = %s at timestamp %d", bounds.Key, strings.Join(possibilities, " or "), bounds.Timestamp)
}

func describeFault(fault history.Fault) string {
	text := strings.TrimSpace(fault.Kind + " " + fault.Target)
	if len(fault.Nodes) > 0 {
		text += " (nodes " + strings.Join(abbreviateList(fault.Nodes), " ") + ")"
	}
	return fmt.Sprintf("%s from %.3fs to %.3fs", text, fault.Start.Seconds(), fault.End.Seconds())
}
