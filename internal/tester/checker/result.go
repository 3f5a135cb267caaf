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

// Property is one checked consequence of a promise.
type Property string

// The properties.
const (
	PropertySerializability  Property = "serializability"
	PropertyRealTimeOrder    Property = "real_time_order"
	PropertyHintFreeOrder    Property = "hint_free_order"
	PropertyListAppend       Property = "list_append"
	PropertyScans            Property = "scans"
	PropertyReplicaAgreement Property = "replica_agreement"
	PropertyBackups          Property = "backups"
	PropertyAtomicity        Property = "atomicity"
	PropertyCounterBounds    Property = "counter_bounds"
	PropertyConservation     Property = "conservation"
	PropertyRefusals         Property = "refusals"
	PropertyFinalOutcomes    Property = "final_outcomes"
	PropertyResolution       Property = "resolution"
	PropertyLockRelease      Property = "lock_release"
	PropertyAtMostOnce       Property = "at_most_once"
	PropertyTrueRejections   Property = "true_rejections"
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
}

// properties lists every property, in the order of the promises.
var properties = [...]PropertyResult{
	{Property: PropertySerializability, Promise: 1, Description: "Every read, bound and guard matches one serial order"},
	{Property: PropertyRealTimeOrder, Promise: 1, Description: "That order agrees with real time"},
	{Property: PropertyHintFreeOrder, Promise: 1, Description: "Porcupine finds such an order without the store's timestamps"},
	{Property: PropertyListAppend, Promise: 1, Description: "List appends and reads have no dependency cycle"},
	{Property: PropertyScans, Promise: 1, Description: "A scan returns only committed rows, and all acknowledged ones"},
	{Property: PropertyReplicaAgreement, Promise: 1, Description: "The replicas of each shard end with the same rows"},
	{Property: PropertyBackups, Promise: 1, Description: "A backup is a prefix of the serial order"},
	{Property: PropertyAtomicity, Promise: 2, Description: "The final state holds each committed transaction whole, and nothing else"},
	{Property: PropertyCounterBounds, Promise: 2, Description: "No commit takes a counter outside its bounds"},
	{Property: PropertyConservation, Promise: 2, Description: "Seats and money are neither created nor lost"},
	{Property: PropertyRefusals, Promise: 3, Description: "A refused request has no effect"},
	{Property: PropertyFinalOutcomes, Promise: 3, Description: "A final outcome never changes"},
	{Property: PropertyResolution, Promise: 3, Description: "An unknown outcome resolves within 10 s of healing"},
	{Property: PropertyLockRelease, Promise: 3, Description: "No lock or reservation remains once the cluster is idle"},
	{Property: PropertyAtMostOnce, Promise: 4, Description: "Each transaction ID takes effect at most once"},
	{Property: PropertyTrueRejections, Promise: 5, Description: "The guard that a rejection names really failed"},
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
