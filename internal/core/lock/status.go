package lock

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// KeyStatus describes one contended key.
type KeyStatus struct {
	Key string `json:"key"`
	// Mode is "lock_queue" or "optimistic".
	Mode            string  `json:"mode"`
	ContentionScore float32 `json:"contention_score"`
	WritesPerSecond float32 `json:"writes_per_second"`
	QueueDepth      int     `json:"queue_depth"`
	HolderCount     int     `json:"holder_count"`
	InDoubtCount    int     `json:"in_doubt_count"`
}

// Status summarizes a table.
type Status struct {
	// LockCount counts prepared and advisory locks, one per holder and key.
	LockCount   int `json:"lock_count"`
	WaiterCount int `json:"waiter_count"`
	HotKeyCount int `json:"hot_key_count"`
	// HotKeys lists the keys with the highest contention scores, highest first.
	HotKeys []KeyStatus `json:"hot_keys"`
}

// GetWaiterCount returns the number of queued and parked requests.
func (t *Table) GetWaiterCount() int { return t.waiterCount }

// GetStatus returns the table's counts and at most keyLimit keys.
func (t *Table) GetStatus(keyLimit int) Status {
	status := Status{WaiterCount: t.waiterCount}
	for _, entry := range t.entries.Select(nil) {
		status.LockCount += entry.countHolders() + len(entry.advisoryHolders)
		if entry.isHot {
			status.HotKeyCount++
		}
	}
	hottest := slices.SortedFunc(slices.Values(t.contendedEntries), func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(b.contentionScore, a.contentionScore), cmp.Compare(b.writeRate, a.writeRate),
			cmp.Compare(b.countHolders(), a.countHolders()), cmp.Compare(a.Key, b.Key))
	})
	for _, entry := range hottest[:min(keyLimit, len(hottest))] {
		key := KeyStatus{
			Key: keyspace.DescribeKey(entry.Key), Mode: "optimistic", ContentionScore: entry.contentionScore, WritesPerSecond: entry.writeRate,
			HolderCount: entry.countHolders() + len(entry.advisoryHolders), InDoubtCount: int(entry.inDoubtCount),
		}
		if entry.isHot {
			key.Mode = "lock_queue"
		}
		if entry.queue != nil {
			key.QueueDepth = entry.queue.waiterCount + entry.backlogs.countParked()
		}
		status.HotKeys = append(status.HotKeys, key)
	}
	return status
}

// CheckInvariants verifies lock compatibility and the escrow sums of every entry. reservations are all that exist.
func (t *Table) CheckInvariants(reservations ...Reservation) error {
	byEntry := map[*Entry][]Reservation{}
	for _, reservation := range reservations {
		byEntry[reservation.entry] = append(byEntry[reservation.entry], reservation)
	}
	for _, entry := range t.entries.Select(nil) {
		if err := entry.checkInvariants(byEntry[entry]); err != nil {
			return fmt.Errorf("lock entry %q: %w", entry.Key, err)
		}
	}
	return nil
}

func (e *Entry) checkInvariants(reservations []Reservation) error {
	expected := Entry{row: e.row}
	for index := range reservations {
		if operation := reservations[index].bits; operation != nil && expected.hasReservedUnit(operation.arguments) {
			return errors.New("two reservations have the same bit")
		}
		reservations[index].addToEntry(&expected, 1)
	}
	if e.reservationCount != expected.reservationCount || e.reservationCount > 0 && e.getHolderMode() != ModeDelta {
		return fmt.Errorf("reservationCount is %d in mode %d, expected %d in the delta mode", e.reservationCount, e.getHolderMode(), expected.reservationCount)
	}
	for index, holder := range e.holders {
		if holder.mode != e.getHolderMode() {
			return fmt.Errorf("holders have modes %d and %d", holder.mode, e.getHolderMode())
		}
		if holder.mode == ModeExclusive && index > 0 && !holder.request.Policy.AllowsHandoff {
			return fmt.Errorf("%d exclusive holders outside a hand-off chain", len(e.holders))
		}
		if holder.mode == ModeDelta && holder.hasBits && expected.overlapsReservedBits(holder) {
			return errors.New("two holders have reserved the same bit")
		}
		expected.reserveUnits(holder, 1)
	}
	if actual := cmp.Or(e.extension, new(escrowExtension)); !actual.isEqualTo(expected.getExtension()) {
		return fmt.Errorf("reserved bits and conditions are %+v, expected %+v", *actual, *expected.extension)
	}
	if expected.pendingDecrease != e.pendingDecrease || expected.pendingIncrease != e.pendingIncrease {
		return fmt.Errorf("escrow sums are %d and %d, expected %d and %d",
			e.pendingDecrease, e.pendingIncrease, expected.pendingDecrease, expected.pendingIncrease)
	}
	lowest, highest := e.row.Counter+e.pendingDecrease, e.row.Counter+e.pendingIncrease
	if e.getHolderMode() == ModeDelta && (lowest < e.row.Min || highest > e.row.Max || lowest > highest) {
		return fmt.Errorf("escrow range [%d, %d] is outside the bounds [%d, %d]", lowest, highest, e.row.Min, e.row.Max)
	}
	lowest, highest = e.getOutcomeRange()
	if floor, ceiling := e.getEscrowLimits(); lowest < floor || highest > ceiling {
		return fmt.Errorf("outcome range [%d, %d] is outside the conditions [%d, %d]", lowest, highest, floor, ceiling)
	}
	if claimCount := e.countHolders() + len(e.advisoryHolders); int(e.referenceCount) < max(claimCount, 1) {
		return fmt.Errorf("reference count is %d with %d holders", e.referenceCount, claimCount)
	}
	return e.backlogs.checkInvariants()
}
