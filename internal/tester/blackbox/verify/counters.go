package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// prefixSums gives the sum of the deltas whose position is below a limit.
type prefixSums[P cmp.Ordered] []partialSum[P]

type partialSum[P cmp.Ordered] struct {
	position P
	sum      int64
}

func newPrefixSums[P cmp.Ordered](effects []*effect, getTerm func(*effect) (position P, delta int64)) prefixSums[P] {
	sums := make(prefixSums[P], len(effects))
	for index, e := range effects {
		sums[index].position, sums[index].sum = getTerm(e)
	}
	slices.SortFunc(sums, func(a, b partialSum[P]) int { return cmp.Compare(a.position, b.position) })
	for index := 1; index < len(sums); index++ {
		sums[index].sum += sums[index-1].sum
	}
	return sums
}

func (s prefixSums[P]) countBelow(limit P) int {
	return sort.Search(len(s), func(index int) bool { return s[index].position >= limit })
}

func (s prefixSums[P]) sumBelow(limit P) int64 {
	if count := s.countBelow(limit); count > 0 {
		return s[count-1].sum
	}
	return 0
}

// counter indexes the effects on one key. The zero value has none.
type counter struct {
	// effects is in the order of byTimestamp.
	effects                                                  []*effect
	byTimestamp                                              prefixSums[uint64]
	startedCredits, endedCredits, startedDebits, endedDebits prefixSums[time.Duration]
}

func sortByTimestamp(effects []*effect) []*effect {
	return slices.SortedFunc(slices.Values(effects), func(a, b *effect) int { return cmp.Compare(a.timestamp, b.timestamp) })
}

func (v *verifier) indexCounters() {
	effectsByKey := map[string][]*effect{}
	for _, e := range sortByTimestamp(v.effects) {
		for key := range e.Deltas {
			effectsByKey[key] = append(effectsByKey[key], e)
		}
	}
	v.counters = map[string]counter{}
	for key, effects := range effectsByKey {
		v.counters[key] = counter{
			effects:        effects,
			byTimestamp:    newPrefixSums(effects, func(e *effect) (uint64, int64) { return e.timestamp, e.Deltas[key] }),
			startedCredits: newPrefixSums(effects, func(e *effect) (time.Duration, int64) { return e.Start, max(e.Deltas[key], 0) }),
			endedCredits:   newPrefixSums(effects, func(e *effect) (time.Duration, int64) { return e.End, max(e.Deltas[key], 0) }),
			startedDebits:  newPrefixSums(effects, func(e *effect) (time.Duration, int64) { return e.Start, min(e.Deltas[key], 0) }),
			endedDebits:    newPrefixSums(effects, func(e *effect) (time.Duration, int64) { return e.End, min(e.Deltas[key], 0) }),
		}
	}
}

// getPossibleRange encloses every value that the counter can have had during interval. It uses no timestamp.
func (c counter) getPossibleRange(interval Interval) Range {
	return Range{
		Lowest:  max(c.endedCredits.sumBelow(interval.Start)+c.startedDebits.sumBelow(interval.End), 0),
		Highest: c.startedCredits.sumBelow(interval.End) + c.endedDebits.sumBelow(interval.Start),
	}
}

// checkCounterBounds verifies that the order of timestamps is a serial order in which every guard holds.
func (v *verifier) checkCounterBounds() {
	for _, e := range v.effects {
		for key, delta := range e.Deltas {
			value := v.counters[key].byTimestamp.sumBelow(e.timestamp + 1)
			v.assertProperty(PropertyCounterBounds, value >= 0 && (key != e.UniqueKey || value == delta), "%q is %d after %v", key, value, e)
		}
	}
}
