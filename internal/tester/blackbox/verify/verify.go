package verify

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Property names one documented promise. docs/tester.md defines each.
type Property string

// The properties.
const (
	PropertyDurability     Property = "durability"
	PropertyAtomicity      Property = "atomicity"
	PropertyCounterBounds  Property = "counter_bounds"
	PropertyStrictOrder    Property = "strict_order"
	PropertyFinalOutcomes  Property = "final_outcomes"
	PropertyRefusals       Property = "refusals"
	PropertyDuplicates     Property = "duplicates"
	PropertyTrueRejections Property = "true_rejections"
	PropertyResolution     Property = "resolution"
	PropertyIsolation      Property = "shard_isolation"
	PropertyReads          Property = "reads"
	PropertyBounds         Property = "bounds"
	PropertyScans          Property = "scans"
	PropertySnapshots      Property = "snapshots"
	PropertyHolds          Property = "holds"
	PropertyFeeds          Property = "feeds"
	PropertyRestores       Property = "restores"
	PropertyDeletions      Property = "deletions"
	PropertySelections     Property = "selections"
	PropertyWatches        Property = "watches"
	PropertyAnswerFormat   Property = "answer_format"
)

const maxExampleCount = 3

// Finding is the result for one property. Examples describes the first violations.
type Finding struct {
	CheckedCount, ViolationCount int
	Examples                     []string
}

// Result has a finding for each property that the record exercised.
type Result map[Property]*Finding

// ListViolated returns the violated properties in alphabetical order.
func (r Result) ListViolated() []Property {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(property Property) bool { return r[property].ViolationCount == 0 })
}

func (r Result) String() string {
	var text strings.Builder
	for _, property := range slices.Sorted(maps.Keys(r)) {
		fmt.Fprintf(&text, "%-16s %9d checked %7d violated\n", property, r[property].CheckedCount, r[property].ViolationCount)
		for _, example := range r[property].Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	return text.String()
}

type verifier struct {
	*Record
	result Result
	// effects has the transactions that took effect and the expiries, and effectsByID indexes them.
	effects     []*effect
	effectsByID map[string]*effect
	// holdEnds and holdExtensions map a hold's ID to the effects that end or extend it.
	holdEnds, holdExtensions map[string][]*effect
	counters                 map[string]counter
}

// CheckRecord checks every property.
func CheckRecord(record *Record) Result {
	v := &verifier{
		Record: record, result: Result{},
		effectsByID: map[string]*effect{}, holdEnds: map[string][]*effect{}, holdExtensions: map[string][]*effect{},
	}
	deliveries := v.indexDeliveries()
	v.deriveEffects(deliveries)
	v.indexCounters()
	for _, transaction := range v.Transactions {
		v.checkOutcomes(transaction)
		v.checkRejection(transaction)
		v.checkResolution(transaction)
		v.checkHold(transaction)
	}
	for _, observation := range v.Observations {
		v.checkObservation(observation)
	}
	for _, description := range v.MalformedAnswers {
		v.assertProperty(PropertyAnswerFormat, false, "%s", description)
	}
	for _, deletion := range v.Deletions {
		v.assertProperty(PropertyDeletions, deletion.RemainingCount == 0 && deletion.RewrittenCount == deletion.RowCount, "%+v", deletion)
	}
	v.checkCounterBounds()
	v.checkChoices()
	v.checkFeed(deliveries)
	v.checkIsolation()
	v.checkStrictOrder()
	return v.result
}

// assertProperty counts one check of property, and a violation unless isSatisfied.
func (v *verifier) assertProperty(property Property, isSatisfied bool, format string, arguments ...any) {
	finding := v.result[property]
	if finding == nil {
		finding = &Finding{}
		v.result[property] = finding
	}
	if finding.CheckedCount++; isSatisfied {
		return
	}
	if finding.ViolationCount++; len(finding.Examples) < maxExampleCount {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, arguments...))
	}
}
