package checker

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// Bounds cover the outcomes of the undecided transactions on a counter. No promise limits how long a shard takes to hear a
// decision, so every request of the history counts as undecided. The bounds can then exceed the initial value only in a
// direction in which some request moves the counter.

// directionSet has the bit 1<<d for each direction d.
type directionSet uint8

const bothDirections directionSet = 1<<directionIncrease | 1<<directionDecrease

// wideBounds is the first item of a bounds read that exceeds the initial value of its key in one direction.
type wideBounds struct {
	location
	initialValue int64
	direction    direction
}

// recordWideBounds takes a step whose bounds cover the current row.
func (r *keyReplay) recordWideBounds(s step, item int) {
	bounds := &s.Bounds[item]
	if r.initial.Kind != kv.RowCounter || !bounds.MayBeCounter {
		return
	}
	for d, isExceeded := range [...]bool{directionIncrease: bounds.Highest > r.initial.Counter, directionDecrease: bounds.Lowest < r.initial.Counter} {
		if isExceeded && !slices.ContainsFunc(r.wideBounds, func(other wideBounds) bool { return other.direction == direction(d) }) {
			r.wideBounds = append(r.wideBounds, wideBounds{newLocation(s.Position, item), r.initial.Counter, direction(d)})
		}
	}
}

// recordDirection takes the row before a commit of additions, or of other writes too.
func (r *keyReplay) recordDirection(before *history.Row, hasOtherWrite bool) {
	switch {
	case hasOtherWrite:
		r.committedDirections = bothDirections
	case r.row.Counter > before.Counter:
		r.committedDirections |= 1 << directionIncrease
	case r.row.Counter < before.Counter:
		r.committedDirections |= 1 << directionDecrease
	}
}

// keepWideBounds keeps for checkBoundsWidths those of the replayed key that no commit explains.
func (w *worker) keepWideBounds() {
	for _, wide := range w.replay.wideBounds {
		if !w.replay.hasFailed && w.replay.committedDirections&(1<<wide.direction) == 0 {
			w.unexplainedBounds = append(w.unexplainedBounds, wide)
		}
	}
}

// checkBoundsWidths reports the kept bounds that no other request explains. It must follow replayKeys.
func (c *check) checkBoundsWidths() {
	var unexplained []wideBounds
	for _, w := range c.workers {
		unexplained = append(unexplained, w.unexplainedBounds...)
	}
	if len(unexplained) == 0 {
		return
	}
	requested := map[string]directionSet{}
	for _, wide := range unexplained {
		requested[c.readStep(wide.getPosition()).Bounds[wide.getItem()].Key] = 0
	}
	c.collectRequestedDirections(requested)
	for _, wide := range unexplained {
		s := c.readStep(wide.getPosition())
		bounds, side, verb := s.Bounds[wide.getItem()], "above", "increase"
		if requested[bounds.Key]&(1<<wide.direction) != 0 {
			continue
		}
		if wide.direction == directionDecrease {
			side, verb = "below", "decrease"
		}
		summary := fmt.Sprintf("key %q: the bounds extend %s the initial value %d, although no request can %s the counter", bounds.Key, side, wide.initialValue, verb)
		c.workers[0].reportViolation(PropertyLockRelease, s.Interval, summary, func() []string {
			return []string{"observed bounds: " + describeBounds(bounds), "contradicted by: " + describeCall(s.Record)}
		})
	}
}

// collectRequestedDirections sets the value of each key of requested, from all requests whatever their outcome.
func (c *check) collectRequestedDirections(requested map[string]directionSet) {
	type keyDirections struct {
		key        string
		directions directionSet
	}
	found := collectRecords(c, history.TransactionKinds, func(w *worker, found []keyDirections) []keyDirections {
		isHold := false
		visitKeys(&w.record, func(_ string, operation *history.Operation) {
			isHold = isHold || operation != nil && operation.Kind == kv.OperationHold
		})
		visitKeys(&w.record, func(key string, operation *history.Operation) {
			if _, isRequested := requested[key]; isRequested && operation != nil {
				found = append(found, keyDirections{key, getRequestedDirections(operation, isHold)})
			}
		})
		return found
	})
	for _, element := range found {
		requested[element.key] |= element.directions
	}
}

// getRequestedDirections includes the reversal if isHold is true, because the history lacks the attempts of an expiry.
func getRequestedDirections(operation *history.Operation, isHold bool) directionSet {
	switch {
	case !operation.Kind.IsWrite():
		return 0
	case isHold || operation.Kind != kv.OperationAdd && operation.Kind != kv.OperationAddFirst:
		return bothDirections
	case operation.Number < 0:
		return 1 << directionDecrease
	}
	return 1 << directionIncrease
}
