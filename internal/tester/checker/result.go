package checker

import (
	"fmt"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// Verdict is the conclusion about a run or about one property.
type Verdict string

// The verdicts.
const (
	VerdictPass         Verdict = "pass"
	VerdictFail         Verdict = "fail"
	VerdictInconclusive Verdict = "inconclusive"
	// VerdictNotExercised applies to a property about which the history has no evidence.
	VerdictNotExercised Verdict = "not_exercised"
)

// PropertyResult is the conclusion about one property.
type PropertyResult struct {
	Property Property `json:"property"`
	// Promise is the number of the promise that the property belongs to.
	Promise     int     `json:"promise"`
	Description string  `json:"description"`
	Verdict     Verdict `json:"verdict"`
	// CheckedCount is the number of comparisons made.
	CheckedCount   int64 `json:"checked_count"`
	ViolationCount int64 `json:"violation_count"`
	// SkippedCount is the number of comparisons that an earlier violation on the same key, or the lag of the generator, prevented.
	SkippedCount int64 `json:"skipped_count,omitempty"`
}

// Violation is a counterexample to a property.
type Violation struct {
	Property Property `json:"property"`
	Promise  int      `json:"promise"`
	Summary  string   `json:"summary"`
	// Evidence describes the calls involved, one per line.
	Evidence []string `json:"evidence"`
	// Start and End delimit the calls that show the violation.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// ActiveFaults describes the faults that overlap that period.
	ActiveFaults []string `json:"active_faults"`
}

// String formats the violation on several lines.
func (v Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "promise %d (%s) violated: %s", v.Promise, v.Property, v.Summary)
	for _, line := range v.Evidence {
		fmt.Fprintf(&text, "\n    %s", line)
	}
	for _, fault := range v.ActiveFaults {
		fmt.Fprintf(&text, "\n    active fault: %s", fault)
	}
	return text.String()
}

// Result is the conclusion about a history.
type Result struct {
	Verdict    Verdict
	Properties []PropertyResult
	// Violations has the earliest few of each property, in order of time.
	Violations []Violation
	// InconclusiveReasons says what prevents a pass in the absence of violations.
	InconclusiveReasons []string
	// OperationCount is the number of client calls, and FinalRowCount that of compared final rows.
	OperationCount, FinalRowCount int64
	// CommittedCount and RejectedCount count transaction IDs.
	CommittedCount, RejectedCount int64
	// BacktrackCount is the number of times that the search for the serial order backtracked.
	BacktrackCount int
	// MaxResolveAfterHeal is the longest fault-free time spent resolving one unknown outcome.
	MaxResolveAfterHeal time.Duration
	// InitialAssets, InflowAssets and FinalAssets are the totals of the conservation check.
	InitialAssets, InflowAssets, FinalAssets history.Assets
}

// Err returns nil for a pass, and otherwise an error that lists the violations or reasons.
func (r *Result) Err() error {
	if r.Verdict == VerdictPass {
		return nil
	}
	var lines []string
	for _, violation := range r.Violations {
		lines = append(lines, violation.String())
	}
	return fmt.Errorf("verdict %s:\n%s", r.Verdict, strings.Join(append(lines, r.InconclusiveReasons...), "\n"))
}
