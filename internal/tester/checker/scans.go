package checker

import (
	"fmt"
	"math"
	"strings"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A scan is not a snapshot, so it has no position in the serial order. Each of its rows, and each row
// that it omits, must instead be a state that the key could have had while the scan ran.

// scanPage is one recorded page of a scan.
type scanPage struct {
	history.Record
	rows map[string]history.Row
}

// rowChange is the effect of one commit on the current key.
type rowChange struct {
	history.Interval
	generator     int
	before, after history.Row
	// isAddition is true if the change is additions or bit operations, which commute with their neighbours.
	isAddition bool
	bits       bitChange
}

func newRowChange(s step, before, after *history.Row, hasOnlyDeltas bool) rowChange {
	change := rowChange{Interval: s.Interval, generator: s.Generator, before: *before, after: *after, isAddition: hasOnlyDeltas && before.Kind != kv.RowAbsent}
	if change.isAddition {
		change.bits = computeBitChange(before.Value.Content, after.Value.Content)
	}
	return change
}

func (c *check) loadScanPages() {
	c.scanPages = collectRecords(c, 1<<history.KindScan, func(w *worker, pages []*scanPage) []*scanPage {
		page := &scanPage{rows: make(map[string]history.Row)}
		w.history.ReadRecord(w.record.Position, &page.Record)
		w.operationCount++
		previousKey := page.StartAfter
		for _, entry := range page.Entries {
			if entry.Key <= previousKey || !strings.HasPrefix(entry.Key, page.Prefix) {
				summary := fmt.Sprintf("a scan of prefix %q returned key %q after %q", page.Prefix, entry.Key, previousKey)
				w.reportViolation(PropertyScans, page.Interval, summary, func() []string { return []string{describeCall(&page.Record)} })
			}
			page.rows[entry.Key], previousKey = entry.Row, entry.Key
		}
		return append(pages, page)
	})
}

func (p *scanPage) coversKey(key string) bool {
	isBeforeEnd := !p.HasMore || len(p.Entries) > 0 && key <= p.Entries[len(p.Entries)-1].Key
	return isBeforeEnd && key > p.StartAfter && strings.HasPrefix(key, p.Prefix) && !history.IsHoldKey(key)
}

// checkScans compares the replayed key with every page that covers it.
func (w *worker) checkScans() {
	r := &w.replay
	for _, page := range w.scanPages {
		if r.hasFailed || !page.coversKey(r.key) {
			continue
		}
		w.checkedCounts[PropertyScans]++
		observed := page.rows[r.key]
		hasSpuriousGap := !w.metadata.HasAcceptedLoss && observed.Version.DeltaCount > r.initial.Version.DeltaCount+math.MaxUint32
		if hasSpuriousGap || !canObserve(page.Interval, page.Generator, observed, r.initial, r.changes) {
			w.reportKey(impossibleScan, page.Interval, func() []string {
				return []string{"scanned row: " + describeRow(observed), describeCall(&page.Record)}
			})
		}
	}
}

// canObserve reports whether observed results from all changes that were acknowledged before the
// interval of a scan, and some of those that were concurrent with it.
func canObserve(interval history.Interval, generator int, observed, initial history.Row, changes []rowChange) bool {
	isMatch := false
	current := epoch{required: initial, isVisible: true}
	for index := range changes {
		change := &changes[index]
		isComparable := change.generator == generator
		isRequired := isComparable && change.Completed < interval.Invoked
		isVisible := !isComparable || change.Invoked <= interval.Completed
		switch {
		case !change.isAddition:
			isMatch = isMatch || current.allowsRow(observed)
			current = epoch{required: change.after, isVisible: isVisible}
		case isVisible:
			current.includeAddition(change, isRequired)
		}
		isMatch = isMatch && !isRequired
	}
	return isMatch || current.allowsRow(observed)
}

// epoch is a row from one put, create or delete to the next. Concurrent additions may be applied in
// any order, so that a scan can see any subset of them.
type epoch struct {
	isVisible bool
	// required is the row with the additions that the scan must see.
	required history.Row
	// These sum up the additions that it may see. The signed sums are modulo 2^64, and magnitudeSum
	// saturates.
	optionalCount, magnitudeSum uint64
	optionalSum, negativeSum    int64
	// optionalBits has the changes of the bit operations that it may see.
	optionalBits []*rowChange
}

func (e *epoch) includeAddition(change *rowChange, isRequired bool) {
	delta, deltaCount := change.after.Counter-change.before.Counter, countAdditions(change.before, change.after)
	if isRequired {
		e.required.Counter += delta
		e.required.Value.Content = change.bits.toggleBits(e.required.Value.Content)
		e.required.Version.DeltaCount += deltaCount
		e.required.IsUnobserved = true
		return
	}
	if e.optionalCount += deltaCount; change.after.Kind == kv.RowBytes {
		e.optionalBits = append(e.optionalBits, change)
	}
	e.optionalSum += delta
	magnitude := uint64(delta)
	if change.after.Counter < change.before.Counter {
		e.negativeSum, magnitude = e.negativeSum+delta, -magnitude
	}
	e.magnitudeSum += min(magnitude, math.MaxUint64-e.magnitudeSum)
}

// countAdditions ignores the high 32 bits of the delta counts, which an accepted loss changes.
func countAdditions(before, after history.Row) uint64 {
	return uint64(uint32(after.Version.DeltaCount - before.Version.DeltaCount))
}

func (e *epoch) allowsRow(observed history.Row) bool {
	expected := e.required
	extraCount, difference := countAdditions(expected, observed), observed.Counter-expected.Counter
	switch {
	case extraCount == 0:
	case extraCount == e.optionalCount:
		expected.Counter += e.optionalSum
		content := []byte(expected.Value.Content)
		for _, change := range e.optionalBits {
			change.bits.visitBytes(func(offset int, difference byte) { content[offset] ^= difference })
		}
		expected.Value.Content = history.Content(content)
	case extraCount < e.optionalCount && uint64(difference-e.negativeSum) <= e.magnitudeSum && e.allowsContent(observed.Value.Content, extraCount):
		expected.Counter, expected.Value.Content = observed.Counter, observed.Value.Content
	default:
		return false
	}
	expected.Version.DeltaCount += extraCount
	expected.IsUnobserved = expected.IsUnobserved || extraCount > 0
	return e.isVisible && matchRow(&expected, observed)
}

// allowsContent reports whether observed differs from the required content only in bits of the optional changes. If those
// are disjoint, it must have each whole or not at all, and deltaCount operations in all.
func (e *epoch) allowsContent(observed history.Content, deltaCount uint64) bool {
	required := e.required.Value.Content
	if len(observed) != len(required) || len(e.optionalBits) == 0 {
		return observed == required
	}
	optionalMask, isDisjoint, isWhole := make([]byte, len(required)), true, true
	for _, change := range e.optionalBits {
		hasSome, lacksSome := false, false
		change.bits.visitBytes(func(offset int, difference byte) {
			present := (observed[offset] ^ required[offset]) & difference
			hasSome, lacksSome, isDisjoint = hasSome || present != 0, lacksSome || present != difference, isDisjoint && optionalMask[offset]&difference == 0
			optionalMask[offset] |= difference
		})
		// The content does not show a change that releases what it has claimed.
		if isWhole, isDisjoint = isWhole && hasSome != lacksSome, isDisjoint && change.bits != ""; hasSome {
			deltaCount -= countAdditions(change.before, change.after)
		}
	}
	for offset, mask := range optionalMask {
		if (observed[offset]^required[offset])&^mask != 0 {
			return false
		}
	}
	return !isDisjoint || isWhole && deltaCount == 0
}
