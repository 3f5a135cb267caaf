package verify

import (
	"slices"
	"time"
)

// clockTolerance is the drift between a wall clock and the record's clock within one hold's timeout.
const clockTolerance = 50 * time.Millisecond

// checkHold verifies that exactly one effect ends a committed hold, and that every reported state agrees with it.
func (v *verifier) checkHold(t *Transaction) {
	if t.HoldTimeout == 0 {
		return
	}
	hold, ends := v.effectsByID[t.ID], v.holdEnds[t.ID]
	if hold == nil {
		v.assertProperty(PropertyHolds, len(ends)+len(v.holdExtensions[t.ID]) == 0, "hold %q did not commit, but was ended or extended", t.ID)
		return
	}
	v.assertProperty(PropertyHolds, len(ends) == 1 && ends[0].timestamp > hold.timestamp, "%v is a hold with the ends %v, expected one later end", hold, ends)
	if len(ends) != 1 {
		return
	}
	end := ends[0]
	for _, call := range t.Calls {
		if call.HoldState == HoldActive {
			v.assertProperty(PropertyHolds, call.Start < end.End, "%+v follows %v", call, end)
		} else if call.HoldState.IsFinal() {
			v.assertProperty(PropertyHolds, call.HoldState == end.EndState && call.End > end.Start, "%+v contradicts %v", call, end)
		}
	}
	deadline := hold.Start + t.HoldTimeout
	for _, extension := range sortByTimestamp(v.holdExtensions[t.ID]) {
		isActive := hold.timestamp < extension.timestamp && extension.timestamp < end.timestamp && extension.Start < end.End
		v.assertProperty(PropertyHolds, isActive, "%v extends a hold that was not active: it began with %v and ended with %v", extension, hold, end)
		deadline = extension.Start + extension.ExtendedTimeout
	}
	hasWrongClocks := slices.ContainsFunc(v.Faults, func(fault Fault) bool { return fault.MayChangeClocks && fault.overlapsInterval(end.Interval) })
	if end.EndState == HoldExpired && !hasWrongClocks {
		v.assertProperty(PropertyHolds, end.End >= deadline-clockTolerance, "%v precedes its deadline at %v", end, deadline)
	}
}
