package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A backup is a node of the serial order. It follows the transactions that it has, and every call
// that completed before it began. It precedes the commits that it lacks, and every call that was
// invoked after the final answer for an ID that it lacks. Its rows are compared at its rank.

type backup struct {
	history.Backup
	// cuts has one element for each generator.
	cuts []cut
	// inflow is that of the commits in a snapshot.
	inflow history.Assets
}

// cut delimits a backup in the time of one generator. A time that no call determines is startOfTime
// for lastIncluded, and endOfTime for firstExcluded.
type cut struct {
	// lastIncluded is the latest first invocation among the IDs that the backup has.
	lastIncluded callTime
	// firstExcluded is the earliest final answer among the IDs that it lacks.
	firstExcluded callTime
}

// newBackups returns the backups in order of timestamp.
func newBackups(metadata *history.Metadata) []backup {
	var backups []backup
	for _, recorded := range metadata.Backups {
		empty := cut{lastIncluded: callTime{time: startOfTime}, firstExcluded: callTime{time: endOfTime}}
		backups = append(backups, backup{Backup: recorded, cuts: slices.Repeat([]cut{empty}, metadata.GeneratorCount)})
	}
	// Of several backups that share a timestamp, the one that began last has the most to contain.
	slices.SortFunc(backups, func(a, b backup) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(b.Invoked, a.Invoked))
	})
	return slices.CompactFunc(backups, func(a, b backup) bool { return a.Timestamp == b.Timestamp })
}

func compareCallTimes(a, b callTime) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.position, b.position))
}

func (c *cut) includeInvocation(invocation callTime) {
	if compareCallTimes(invocation, c.lastIncluded) > 0 {
		c.lastIncluded = invocation
	}
}

func (c *cut) excludeAnswer(completion callTime) {
	if compareCallTimes(completion, c.firstExcluded) < 0 {
		c.firstExcluded = completion
	}
}

// checkBackupOutcomes compares the ID's outcome with its outcome row in each backup, and narrows the
// worker's cuts. The outcome row of a rejection is written after its timestamp, so a backup at a
// later timestamp may lack it.
func (t *transactionCalls) checkBackupOutcomes(outcomeRows []history.Record) {
	if _, isExpiry := kv.ParseExpiryID(t.calls[0].TransactionID); isExpiry {
		return
	}
	for _, b := range t.partialBackups {
		if t.checkedCounts[PropertyBackups]++; b.Snapshot != nil {
			t.checkSnapshotMembership(&b)
			continue
		}
		index := slices.IndexFunc(outcomeRows, func(row history.Record) bool { return row.Timestamp == b.Timestamp })
		if index < 0 && b.MayLackOutcome(t.calls[0].TransactionID) {
			continue
		}
		t.narrowCuts(b.cuts, index >= 0)
		var problem string
		switch {
		case t.final == nil:
			if index >= 0 && !t.hasCall(mayHaveEffect) && isDecided(&outcomeRows[index].Outcome) {
				problem = "was only refused, but has an outcome in"
			}
		case index < 0 && t.final.Generator == b.Generator && t.final.Completed < b.Invoked:
			problem = "was final before the backup began, but is missing from"
		case index < 0:
			if t.final.Outcome.Status == kv.StatusCommitted && t.final.Outcome.Timestamp <= b.Timestamp {
				problem = "committed earlier, but is missing from"
			}
		case !isSameOutcome(&outcomeRows[index], t.final):
			problem = "has another outcome in"
		case t.final.Outcome.Timestamp > b.Timestamp:
			problem = "was decided later, but is in"
		}
		if problem != "" {
			t.reportCalls(PropertyBackups, fmt.Sprintf("%s the backup at timestamp %d", problem, b.Timestamp))
		}
	}
}

func (t *transactionCalls) narrowCuts(cuts []cut, isIncluded bool) {
	if first := &t.calls[0]; isIncluded {
		if !t.hasCall(func(call *history.Record) bool { return call.Generator != first.Generator }) {
			cuts[first.Generator].includeInvocation(callTime{time: first.Invoked, generator: first.Generator, position: first.Position})
		}
		return
	}
	for index := range t.calls {
		if call := &t.calls[index]; call.Outcome.Status.IsFinal() {
			cuts[call.Generator].excludeAnswer(getCompletion(call))
		}
	}
}

func getCompletion(call *history.Record) callTime {
	return callTime{time: call.Completed, generator: call.Generator, position: call.Position}
}

// checkCuts merges the workers' cuts, and reports each backup that real time alone refutes.
func (c *check) checkCuts() {
	for index, b := range c.backups {
		for generator := range b.cuts {
			merged := &b.cuts[generator]
			for _, w := range c.workers {
				merged.includeInvocation(w.partialBackups[index].cuts[generator].lastIncluded)
				merged.excludeAnswer(w.partialBackups[index].cuts[generator].firstExcluded)
			}
			if included := merged.lastIncluded; b.RestoreTime != nil && generator == b.Generator && included.time > *b.RestoreTime {
				summary := fmt.Sprintf("the restore point for %v has a transaction that was invoked later", *b.RestoreTime)
				c.workers[0].reportViolation(PropertyBackups, history.Interval{Invoked: *b.RestoreTime, Completed: included.time}, summary, func() []string {
					return []string{"present: " + c.describePosition(included.position)}
				})
			}
			if included, excluded := merged.lastIncluded, merged.firstExcluded; excluded.time < included.time {
				summary := fmt.Sprintf("the backup at timestamp %d has a transaction, but lacks one that completed before its invocation", b.Timestamp)
				c.workers[0].reportViolation(PropertyBackups, history.Interval{Invoked: excluded.time, Completed: included.time}, summary, func() []string {
					return []string{"missing: " + c.describePosition(excluded.position), "present: " + c.describePosition(included.position)}
				})
			}
		}
	}
}

func (c *check) loadBackupNodes() {
	for offset, b := range c.backups {
		index := c.firstBackupNode + nodeIndex(offset)
		c.nodes[index] = node{timestamp: b.Timestamp, invoked: b.Invoked, firstItem: uint32(c.itemCount), generator: uint16(b.Generator), kind: nodeBackup}
		for generator := range b.cuts {
			c.addDeadline(callTime{time: b.cuts[generator].firstExcluded.time, generator: generator}, index)
		}
	}
}
