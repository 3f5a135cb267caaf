package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// quoteIfNeeded quotes text unless it is one printable token, so that it cannot control a terminal or
// be mistaken for other output.
func quoteIfNeeded(text string) string {
	if quoted := strconv.Quote(text); text == "" || strings.Contains(text, " ") || len(quoted) != len(text)+2 {
		return quoted
	}
	return text
}

func formatVersion(version kv.Version) string {
	return fmt.Sprintf("%d.%d@%016x", version.Timestamp, version.DeltaCount, version.ClusterID)
}

// jsonText is user text whose JSON has no control character.
type jsonText string

func (t jsonText) MarshalJSON() ([]byte, error) { //nolint:unparam // The signature is that of json.Marshaler.
	return rowfile.AppendJSONString(nil, string(t)), nil
}

// jsonInteger is a number whose JSON no parser rounds.
type jsonInteger[T int64 | uint64] struct{ number T }

func newJSONInteger[T int64 | uint64](number T) jsonInteger[T] { return jsonInteger[T]{number} }

func (i jsonInteger[T]) MarshalJSON() ([]byte, error) { //nolint:unparam // The signature is that of json.Marshaler.
	return rowfile.AppendJSONInteger(nil, i.number), nil
}

func printJSON[T any](output io.Writer, value T) error { return json.NewEncoder(output).Encode(value) }

// printEntry prints a counter as a number and a bytes row as a quoted string.
func printEntry(output io.Writer, entry *kv.Entry, isJSON bool) (err error) {
	row := &entry.Row
	switch {
	case isJSON && row.Exists():
		_, err = fmt.Fprintf(output, "{%s,\"version\":%q}\n", rowfile.AppendJSONFields(nil, entry), formatVersion(row.Version))
	case isJSON:
		_, err = fmt.Fprintf(output, "{%s,\"absent\":true}\n", rowfile.AppendJSONFields(nil, entry))
	case row.Kind == kv.RowCounter:
		_, err = fmt.Fprintf(output, "%s\t%d%s\n", quoteIfNeeded(entry.Key), row.Counter, formatBounds(row))
	case row.Kind == kv.RowBytes:
		_, err = fmt.Fprintf(output, "%s\t%q\n", quoteIfNeeded(entry.Key), row.Value)
	default:
		_, err = fmt.Fprintf(output, "%s\tabsent\n", quoteIfNeeded(entry.Key))
	}
	return err
}

// formatBounds returns the bounds of a counter that differ from the defaults.
func formatBounds(row *kv.Row) (text string) {
	if row.Min != 0 {
		text += fmt.Sprintf("\tmin=%d", row.Min)
	}
	if row.Max != math.MaxInt64 {
		text += fmt.Sprintf("\tmax=%d", row.Max)
	}
	return text
}

type outcomeJSON struct {
	TransactionID    jsonText            `json:"transaction_id"`
	Status           string              `json:"status"`
	IsDuplicate      bool                `json:"duplicate"`
	Timestamp        jsonInteger[uint64] `json:"timestamp,omitzero"`
	Refusal          string              `json:"refusal,omitempty"`
	IsIDChecked      *bool               `json:"id_checked,omitempty"`
	RetryAfterMillis int64               `json:"retry_after_ms,omitzero"`
	Failure          *failureJSON        `json:"failure,omitempty"`
	Selections       json.RawMessage     `json:"selections,omitempty"`
	CommitTime       time.Time           `json:"commit_time,omitzero"`
	Explanation      *explanationJSON    `json:"explanation,omitempty"`
	RestorePoint     time.Time           `json:"restore_point,omitzero"`
	HoldState        string              `json:"hold_state,omitempty"`
	Hold             holdJSON            `json:"hold,omitzero"`
}

type holdJSON struct {
	Deadline        time.Time            `json:"deadline"`
	ExpiryTime      time.Time            `json:"expiry_time,omitzero"`
	FailedReversals []failedReversalJSON `json:"failed_reversals,omitempty"`
}

type failedReversalJSON struct {
	Key       jsonText           `json:"key"`
	Delta     jsonInteger[int64] `json:"delta"`
	Reason    string             `json:"reason"`
	Operation json.RawMessage    `json:"operation,omitempty"`
}

// describeHold returns the JSON of hold, and its part of an outcome's line.
func describeHold(hold *kv.HoldStatus) (printed holdJSON, text string) {
	printed, text = holdJSON{Deadline: hold.Deadline, ExpiryTime: hold.ExpiryTime}, " hold_state="+hold.State.String()
	if !hold.Deadline.IsZero() {
		text += " deadline=" + hold.Deadline.Format(time.RFC3339)
	}
	for _, failed := range hold.FailedReversals {
		reversal := failedReversalJSON{Key: jsonText(failed.Key), Delta: newJSONInteger(failed.Delta), Reason: failed.Reason.String()}
		change := fmt.Sprintf("delta=%d", failed.Delta)
		if failed.Operation != nil {
			reversal.Operation, change = appendOperationJSON(nil, failed.Operation), fmt.Sprintf("operation=%q", appendOperationText(nil, failed.Operation))
		}
		printed.FailedReversals = append(printed.FailedReversals, reversal)
		text += fmt.Sprintf("\nfailed_reversal key=%s %s reason=%v", quoteIfNeeded(failed.Key), change, failed.Reason)
	}
	return printed, text
}

type failureJSON struct {
	Reason         string   `json:"reason"`
	Key            jsonText `json:"key"`
	OperationIndex int      `json:"operation_index"`
}

func printOutcome(output io.Writer, transactionID string, outcome kv.Outcome, isJSON bool) error {
	printed := outcomeJSON{TransactionID: jsonText(transactionID), Status: outcome.Status.String(), IsDuplicate: outcome.IsDuplicate}
	line := fmt.Sprintf("%v id=%s", outcome.Status, quoteIfNeeded(transactionID))
	if outcome.Status.IsFinal() {
		printed.Timestamp = newJSONInteger(outcome.Timestamp)
		line += fmt.Sprintf(" timestamp=%d", outcome.Timestamp)
	}
	switch failure := outcome.Failure; outcome.Status {
	case kv.StatusRejected:
		printed.Failure = &failureJSON{Reason: failure.Reason.String(), Key: jsonText(failure.Key), OperationIndex: failure.OperationIndex}
		line += fmt.Sprintf(" reason=%v key=%s", failure.Reason, quoteIfNeeded(failure.Key))
	case kv.StatusRefused:
		printed.Refusal, printed.IsIDChecked = outcome.Refusal.String(), &outcome.IsIDChecked
		line += " reason=" + printed.Refusal
	}
	if printed.RetryAfterMillis = outcome.RetryAfter.Milliseconds(); printed.RetryAfterMillis > 0 {
		line += fmt.Sprintf(" retry_after_ms=%d", printed.RetryAfterMillis)
	}
	if printed.IsIDChecked != nil {
		line += fmt.Sprintf(" id_checked=%t", outcome.IsIDChecked)
	}
	if printed.RestorePoint = outcome.RestorePoint.UTC(); !printed.RestorePoint.IsZero() {
		line += " restore_point=" + printed.RestorePoint.Format(time.RFC3339)
	}
	if outcome.Hold != nil {
		details, text := describeHold(outcome.Hold)
		printed.HoldState, printed.Hold, line = outcome.Hold.State.String(), details, line+text
	}
	var explanationText string
	if outcome.Explanation != nil {
		printed.Explanation, explanationText = describeExplanation(outcome.Explanation)
	}
	if printed.CommitTime = outcome.CommitTime.UTC(); len(outcome.Selections) > 0 {
		printed.Selections = appendSelectionsJSON(nil, outcome.Selections)
	}
	if isJSON {
		return printJSON(output, printed)
	}
	if outcome.IsDuplicate {
		line += " duplicate"
	}
	for _, selection := range outcome.Selections {
		if line += fmt.Sprintf("\nselection operation_index=%d key=%s", selection.OperationIndex, quoteIfNeeded(selection.Key)); len(selection.Units) > 0 {
			line += " units=" + string(appendUnits(nil, selection.Units))
		}
	}
	_, err := fmt.Fprintln(output, line+explanationText)
	return err
}

type explanationJSON struct {
	Client      float64  `json:"client_ms"`
	Admission   float64  `json:"admission_ms"`
	Lock        float64  `json:"lock_ms"`
	Vote        float64  `json:"vote_ms"`
	Decision    float64  `json:"decision_ms"`
	BlockingKey jsonText `json:"blocking_key"`
	Coordinator int      `json:"coordinator"`
}

// describeExplanation returns the JSON of e, and its line of an outcome.
func describeExplanation(e *kv.Explanation) (printed *explanationJSON, text string) {
	toMilliseconds := func(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
	printed = &explanationJSON{
		toMilliseconds(e.Client), toMilliseconds(e.Admission), toMilliseconds(e.Lock), toMilliseconds(e.Vote), toMilliseconds(e.Decision), jsonText(e.BlockingKey), e.Coordinator,
	}
	return printed, fmt.Sprintf("\nexplanation client_ms=%.1f admission_ms=%.1f lock_ms=%.1f vote_ms=%.1f decision_ms=%.1f blocking_key=%s coordinator=%d",
		printed.Client, printed.Admission, printed.Lock, printed.Vote, printed.Decision, quoteIfNeeded(e.BlockingKey), e.Coordinator)
}

func describeRefusal(reason kv.RefusalReason, retryDelay time.Duration) string {
	switch reason {
	case kv.RefusalOverloaded:
		return fmt.Sprintf("the cluster is overloaded; wait %v before a retry", retryDelay.Round(time.Millisecond))
	case kv.RefusalUnreachable, kv.RefusalUnavailable:
		return "a shard is not serving; see 'puckett cluster status'"
	case kv.RefusalDiskFull:
		return "the disks of a shard are full; see 'puckett cluster status'"
	case kv.RefusalInDoubt:
		return "a row is locked by a transaction whose decision depends on an unreachable shard"
	default:
		return "the cluster or a row is busy"
	}
}

// startRowProgress shows a progress bar if output is a terminal. rowCount is -1 if it is not known.
// reportProgress is safe for concurrent use.
func startRowProgress(output io.Writer, description string, rowCount int) (reportProgress func(rowCount int), stopProgress func()) {
	if !isTerminal(output) || rowCount == 0 {
		return func(int) {}, func() {}
	}
	bar := progressbar.NewOptions(rowCount, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	// A failure to draw the bar must not fail the command.
	return func(rowCount int) { _ = bar.Add(rowCount) }, func() { _ = bar.Clear() }
}
