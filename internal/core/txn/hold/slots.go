package hold

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// sweptPageCount bounds the pages of timers that one iteration checks for released slots.
const sweptPageCount = 8

// slotState follows the slots that the shard gains and loses during a term.
//
// The hold clocks of two shards are unrelated, and a migration rewrites no row. So each slot has its own hold clock, which
// runs at an offset from that of its shard, and stops between the slot's release and its adoption.
type slotState struct {
	ownedSlots   *keyspace.SlotSet
	clockOffsets *protocol.SlotTimes
	// releasedSlots, unless it is nil, may have timers in the pages from sweptPageIndex on.
	releasedSlots  *keyspace.SlotSet
	sweptPageIndex int
}

// getSlotClockOrigin returns the hold clock of the slot of a hold's key at the monotonic time 0.
func (e *Expirer) getSlotClockOrigin(key string) time.Time {
	if e.clockOffsets == nil || mutation.IsActive("adopted-hold-uses-the-shard-clock") {
		return e.clock.origin
	}
	return e.clock.origin.Add(-time.Duration(e.clockOffsets[keyspace.GetSlot(key)]) * time.Millisecond)
}

// ReadSlotClocks returns the hold clocks of slots, which the shard owns.
func (e *Expirer) ReadSlotClocks(slots *keyspace.SlotSet) *protocol.SlotTimes {
	var clocks protocol.SlotTimes
	shardClock := e.clock.origin.Add(e.Now).UnixMilli()
	for slot := range slots.IterateSlots() {
		clocks[slot] = shardClock - e.clockOffsets.GetMilliseconds(slot)
	}
	return &clocks
}

// ContinueSlotClocks returns the offsets with which the hold clocks of slots continue from clocks. The open batch must log them.
func (e *Expirer) ContinueSlotClocks(slots *keyspace.SlotSet, clocks *protocol.SlotTimes) *protocol.SlotTimes {
	var offsets protocol.SlotTimes
	for slot := range e.ownedSlots.IterateSlots() {
		offsets[slot] = e.clockOffsets.GetMilliseconds(slot)
	}
	e.clock.logIfDue()
	// A slot's clock must not gain time, so this reading is late and rounded up.
	shardClock := e.clock.origin.Add(e.GetTime()).UnixMilli() + 1
	for slot := range slots.IterateSlots() {
		offsets[slot] = shardClock - clocks.GetMilliseconds(slot)
	}
	return &offsets
}

// SetOwnership follows the application of ownership. It ends the timers of the slots that the shard has lost, and restores
// those of the slots that it has gained.
func (e *Expirer) SetOwnership(ownership *protocol.Ownership) {
	lostSlots, gainedSlots := e.ownedSlots.ExcludeSlots(ownership.Slots), ownership.Slots.ExcludeSlots(e.ownedSlots)
	if e.clockOffsets = ownership.HoldClockOffsets; *ownership.Slots == *e.ownedSlots {
		return
	}
	// The next owner may have extended the hold of a remaining timer.
	for e.ownedSlots = ownership.Slots; e.releasedSlots != nil; {
		e.sweepReleasedTimers()
	}
	if lostSlots.CountSlots() > 0 && !mutation.IsActive("release-keeps-hold-timers") {
		e.releasedSlots, e.sweptPageIndex = lostSlots, 0
	}
	if gainedSlots.CountSlots() > 0 && !mutation.IsActive("adoption-restores-no-hold-timer") {
		e.unscanned = newActiveRowRange()
	}
}

// sweepReleasedTimers cancels the timers of releasedSlots in the next pages.
func (e *Expirer) sweepReleasedTimers() {
	endIndex := min(e.sweptPageIndex+sweptPageCount, len(e.pages))
	for _, page := range e.pages[e.sweptPageIndex:endIndex] {
		for index := range page {
			timer := &page[index]
			if number, exists := e.numbers[timer.key]; exists && number == timer.number && e.releasedSlots.ContainsSlot(e.getSlot(timer)) {
				e.cancelTimer(e.getHoldID(timer))
			}
		}
	}
	if e.sweptPageIndex = endIndex; endIndex == len(e.pages) {
		e.releasedSlots = nil
	}
}

func (e *Expirer) getSlot(timer *holdTimer) keyspace.Slot {
	return keyspace.GetTransactionSlot(e.getHoldID(timer))
}

// isTimerCurrent reports whether no extension can have replaced timer: this leader has neither canceled it nor released its slot.
func (e *Expirer) isTimerCurrent(timer *holdTimer) bool {
	return !timer.isCanceled && (e.releasedSlots == nil || !e.releasedSlots.ContainsSlot(e.getSlot(timer)))
}
