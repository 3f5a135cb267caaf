package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A single call can time out because its machine is busy. So promise 6 is violated by a stall: during an outage of other
// shards, the calls of one group fail with few exceptions, at least every maxPollingGap, for more than maxStallDuration.
const (
	maxStallDuration = 10 * time.Second
	// minStalledCallCount keeps the random failures of an overload from forming a stall of a rarely used key.
	minStalledCallCount = 50
	// maxStalledServedCount is one call for each second of a stall. An overloaded row serves more.
	maxStalledServedCount = 10
	// outageRefusalsPerServedCall is lower than minStalledCallCount, because an overload does not cause those refusals.
	outageRefusalsPerServedCall = 10
)

// callGroup stands for the calls that use key or, if that is empty, both shards, which may be equal.
type callGroup struct {
	key    string
	shards [2]keyspace.ShardID
}

func (g callGroup) isSingleShard() bool { return g.key == "" && g.shards[0] == g.shards[1] }

func (g callGroup) String() string {
	switch {
	case g.key != "":
		return fmt.Sprintf("key %q", g.key)
	case g.isSingleShard():
		return fmt.Sprintf("shard %d", g.shards[0])
	}
	return fmt.Sprintf("shards %d and %d", g.shards[0], g.shards[1])
}

type groupedCall struct {
	invoked  time.Duration
	position history.Position
	result   callResult
}

type callResult uint8

const (
	resultServed callResult = iota
	// resultOutageRefusal is a refusal that names an outage as its cause.
	resultOutageRefusal
	resultOtherFailure
	callResultCount
)

// resultCounts has the number of calls with each callResult.
type resultCounts [callResultCount]int

func (r *resultCounts) countFailures() int { return r[resultOutageRefusal] + r[resultOtherFailure] }

// hasTooFewServed reports whether the served calls are too few to end a stall.
func (r *resultCounts) hasTooFewServed() bool {
	servedCount := r[resultServed]
	return r[resultOutageRefusal] >= outageRefusalsPerServedCall*servedCount ||
		servedCount <= maxStalledServedCount && r.countFailures() >= minStalledCallCount*(1+servedCount)
}

// isolationCheck decides PropertyIsolation.
type isolationCheck struct {
	*worker
	// longOutages are the periods of consecutive outages in which a stall fits.
	longOutages []history.Interval
	// excuses are the periods in which the calls of some shards may fail.
	excuses []history.Outage
	doubts  keyDoubts
}

func (w *worker) checkIsolation() {
	c := isolationCheck{worker: w, longOutages: listLongOutages(w.metadata.Outages)}
	if len(c.longOutages) == 0 {
		return
	}
	c.excuses = listExcuses(w.metadata)
	c.doubts = w.collectDoubts(c.excuses)
	groups := c.groupFailedCalls()
	c.visitReachableCalls(func(call *history.Record, callGroups []callGroup) {
		w.checkedCounts[PropertyIsolation]++
		for _, group := range callGroups {
			if len(groups[group]) >= minStalledCallCount && c.isServed(call) {
				groups[group] = append(groups[group], groupedCall{call.Invoked, call.Position, resultServed})
			}
		}
	})
	for group, calls := range groups {
		c.checkGroup(group, calls)
	}
}

func listLongOutages(outages []history.Outage) (periods []history.Interval) {
	for _, outage := range outages {
		if last := len(periods) - 1; last >= 0 && periods[last].Completed == outage.Start {
			periods[last].Completed = outage.End
		} else {
			periods = append(periods, history.Interval{Invoked: outage.Start, Completed: outage.End})
		}
	}
	return slices.DeleteFunc(periods, func(period history.Interval) bool { return period.Completed-period.Invoked <= maxStallDuration })
}

// listExcuses returns the outages of shards and of the API, and each fault as one of the shards of which it has only some replicas: the other two
// may wait for such a replica. A fault without nodes counts for all shards. The result is in order of Start.
func listExcuses(metadata *history.Metadata) []history.Outage {
	excuses := slices.Concat(metadata.Outages, metadata.APIOutages)
	for _, fault := range metadata.Faults {
		if fault.Kind == ClockSkewKind {
			continue
		}
		excuse := history.Outage{Start: fault.Start, End: fault.End}
		for shard := range keyspace.ShardID(metadata.ShardCount) {
			if len(fault.Nodes) == 0 || fault.CountReplicas(shard)%replicasPerShard != 0 {
				excuse.ShardSets = append(excuse.ShardSets, []keyspace.ShardID{shard})
			}
		}
		excuses = append(excuses, excuse)
	}
	slices.SortFunc(excuses, func(a, b history.Outage) int { return cmp.Compare(a.Start, b.Start) })
	return excuses
}

// visitReachableCalls visits the transaction calls that began in one of longOutages, and whose shards had none of
// excuses from MaxResolveAfterHeal before their invocation to their completion.
func (c *isolationCheck) visitReachableCalls(visit func(*history.Record, []callGroup)) {
	var groups []callGroup
	c.visitTransactionCalls(func(call *history.Record) {
		if isExpiry(call) || !slices.ContainsFunc(c.longOutages, func(period history.Interval) bool {
			return period.Invoked <= call.Invoked && call.Invoked < period.Completed
		}) {
			return
		}
		shards := c.collectShards(*call)
		if slices.ContainsFunc(c.excuses, func(excuse history.Outage) bool {
			return excuse.Start <= call.Completed && call.Invoked-MaxResolveAfterHeal < excuse.End && excuse.AffectsShards(shards)
		}) {
			return
		}
		groups = groups[:0]
		for shard := range shards {
			for other := range shards {
				if shard <= other {
					groups = append(groups, callGroup{shards: [2]keyspace.ShardID{shard, other}})
				}
			}
		}
		visitKeys(call, func(key string, _ *history.Operation) {
			if group := (callGroup{key: key}); !slices.Contains(groups, group) {
				groups = append(groups, group)
			}
		})
		visit(call, groups)
	})
}

// isServed reports whether call got, in time, a final answer or a refusal that a transaction in doubt can explain.
func (c *isolationCheck) isServed(call *history.Record) bool {
	return call.Completed-call.Invoked <= maxStallDuration && (call.Outcome.Status.IsFinal() || c.doubts.explainsRefusal(call))
}

func (c *isolationCheck) groupFailedCalls() map[callGroup][]groupedCall {
	groups := map[callGroup][]groupedCall{}
	c.visitReachableCalls(func(call *history.Record, callGroups []callGroup) {
		if c.isServed(call) || call.Outcome.Refusal == kv.RefusalConflict {
			return
		}
		result := resultOtherFailure
		if call.Outcome.Refusal == kv.RefusalUnreachable || call.Outcome.Refusal == kv.RefusalInDoubt {
			result = resultOutageRefusal
		}
		for _, group := range callGroups {
			// An overloaded shard must serve some calls, but not those of every key.
			if call.Outcome.Refusal != kv.RefusalOverloaded || group.isSingleShard() {
				groups[group] = append(groups[group], groupedCall{call.Invoked, call.Position, result})
			}
		}
	})
	return groups
}

// checkGroup reports the first stall in calls. For each failure it examines the shortest preceding period that can be one.
func (c *isolationCheck) checkGroup(group callGroup, calls []groupedCall) {
	slices.SortStableFunc(calls, func(a, b groupedCall) int { return cmp.Compare(a.invoked, b.invoked) })
	// counts is that of calls[firstIndex:index+1].
	var counts resultCounts
	firstIndex, lastFailureTime := 0, startOfTime
	for index, last := range calls {
		if last.result == resultServed {
			counts[resultServed]++
			continue
		}
		if last.invoked-lastFailureTime > maxPollingGap {
			firstIndex, counts = index, resultCounts{}
		}
		lastFailureTime = last.invoked
		counts[last.result]++
		canBeStall := false
		for next, remaining := firstIndex, counts; remaining.countFailures() >= minStalledCallCount && last.invoked-calls[next].invoked > maxStallDuration; next++ {
			if calls[next].result != resultServed {
				firstIndex, counts, canBeStall = next, remaining, true
			}
			remaining[calls[next].result]--
		}
		if !canBeStall || !counts.hasTooFewServed() {
			continue
		}
		first := calls[firstIndex]
		summary := fmt.Sprintf("%v: %d of the %d transactions of %v failed during an outage of other shards, the limit is %v",
			group, counts.countFailures(), index-firstIndex+1, last.invoked-first.invoked, maxStallDuration)
		c.reportViolation(PropertyIsolation, history.Interval{Invoked: first.invoked, Completed: last.invoked}, summary, func() (lines []string) {
			for _, call := range []groupedCall{first, last} {
				c.history.ReadRecord(call.position, &c.record)
				lines = append(lines, describeCall(&c.record))
			}
			return lines
		})
		return
	}
}
