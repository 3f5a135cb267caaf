package verify

import (
	"maps"
	"slices"
	"strings"
)

var kindProperties = map[Kind]Property{
	KindRead: PropertyReads, KindBounds: PropertyBounds, KindScan: PropertyScans, KindWatch: PropertyWatches,
	KindSnapshot: PropertySnapshots, KindRestore: PropertyRestores, KindFinal: PropertyAtomicity,
}

// includesEffect reports whether e precedes o, which is neither a scan nor bounds.
func (o *Observation) includesEffect(e *effect) bool {
	if o.Kind == KindRestore {
		return o.Orders[e.ID]
	}
	return e.timestamp < o.Timestamp
}

func (v *verifier) checkObservation(o *Observation) {
	if o.Orders != nil {
		v.checkOrders(o)
	}
	if o.Kind == KindRestore {
		v.checkRestore(o)
		return
	}
	property := kindProperties[o.Kind]
	for key, bounds := range o.Bounds {
		possible := v.counters[key].getPossibleRange(o.Interval)
		v.assertProperty(property, max(bounds.Lowest, possible.Lowest) <= min(bounds.Highest, possible.Highest), "%v: %q has %v, but was within %v", o, key, bounds, possible)
		v.assertProperty(PropertyBounds, !slices.Contains(o.MissingKeys, key), "%v: %q may be missing, but has existed throughout", o, key)
		if value := o.Counters[key]; o.Kind == KindFinal {
			v.assertProperty(PropertyBounds, bounds == Range{value, value}, "%v: %q has %v without an undecided transaction, expected exactly %d", o, key, bounds, value)
		}
	}
	for key, value := range o.Counters {
		possible, expected := v.counters[key].getPossibleRange(o.Interval), v.counters[key].byTimestamp.sumBelow(o.Timestamp)
		v.assertProperty(property, possible.Lowest <= value && value <= possible.Highest, "%v: %q is %d, but was within %v", o, key, value, possible)
		if o.Kind != KindScan {
			v.assertProperty(property, value == expected, "%v: %q is %d, but the commits below that timestamp give %d", o, key, value, expected)
		}
	}
	if o.ActiveHolds != nil {
		v.checkActiveHolds(o)
	}
	if o.Kind == KindFinal {
		for key, row := range v.counters {
			_, isPresent := o.Counters[key]
			isReversed := key == row.effects[0].HeldKey && row.byTimestamp.sumBelow(o.Timestamp) == 0
			v.assertProperty(property, isPresent || isReversed, "%v lacks the counter %q", o, key)
		}
	}
}

func (v *verifier) checkOrders(o *Observation) {
	property := kindProperties[o.Kind]
	for id := range o.Orders {
		e := v.effectsByID[id]
		v.assertProperty(property, e != nil && e.Start < o.End, "%v has the order %q, which began later or is not in the final state", o, id)
		if e != nil && e.Claim != nil {
			v.assertProperty(PropertySelections, o.OrderSelections[id] == FormatSelections(e.getSelections()), "%v has the selections %q for %v", o, o.OrderSelections[id], e)
		}
	}
	for _, e := range v.effects {
		if e.EndState == HoldExpired || !strings.HasSuffix(e.ID, o.OrderSuffix) {
			continue
		}
		isPresent := o.Orders[e.ID]
		isValid := (isPresent || e.End > o.Start) && (o.Kind == KindScan || isPresent == o.includesEffect(e))
		v.assertProperty(property, isValid, "%v: the existence of the order row is %t for %v", o, isPresent, e)
	}
}

// findUnendedHolds returns the reversal of each hold that o includes without an end.
func (v *verifier) findUnendedHolds(o *Observation) map[string]map[string]int64 {
	reversals := map[string]map[string]int64{}
	for _, e := range v.effects {
		if e.HoldTimeout > 0 && o.includesEffect(e) && !slices.ContainsFunc(v.holdEnds[e.ID], o.includesEffect) {
			reversals[e.ID] = e.GetReversal()
		}
	}
	return reversals
}

func (v *verifier) checkActiveHolds(o *Observation) {
	expected := v.findUnendedHolds(o)
	v.assertProperty(kindProperties[o.Kind], maps.EqualFunc(o.ActiveHolds, expected, maps.Equal), "%v has the active holds %v, expected %v", o, o.ActiveHolds, expected)
}

// checkRestore compares a restored cluster with the transactions whose order rows it has. A hold that
// is neither ended by one of them nor active has expired, in the source or after the restore.
func (v *verifier) checkRestore(o *Observation) {
	differences := map[string]int64{}
	maps.Copy(differences, o.Counters)
	subtractDeltas := func(deltas map[string]int64) {
		for key, delta := range deltas {
			differences[key] -= delta
		}
	}
	for _, e := range v.effects {
		if o.includesEffect(e) {
			subtractDeltas(e.Deltas)
		}
	}
	unended := v.findUnendedHolds(o)
	for id, reversal := range o.ActiveHolds {
		v.assertProperty(PropertyRestores, maps.Equal(reversal, unended[id]), "%v: active hold %q has the reversal %v, expected %v", o, id, reversal, unended[id])
		delete(unended, id)
	}
	for _, reversal := range unended {
		subtractDeltas(reversal)
	}
	for key, difference := range differences {
		value := o.Counters[key]
		v.assertProperty(PropertyRestores, difference == 0 && value >= 0, "%v: %q is %d, but its orders give %d", o, key, value, value-difference)
	}
	for id, status := range o.Outcomes {
		v.assertProperty(PropertyRestores, o.Orders[id] == (status == StatusCommitted), "%v: %q is %s, and the existence of its order row is %t", o, id, status, o.Orders[id])
	}
}
