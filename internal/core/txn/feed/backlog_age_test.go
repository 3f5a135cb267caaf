package feed

import (
	"testing"
	"time"
)

// A consumer can acknowledge every second, and still be minutes behind.
func TestBacklogAgeIsThatOfTheOldestUnacknowledgedEntry(t *testing.T) {
	const entryCount, entryInterval = 100_000, 250 * time.Millisecond
	store := Store{segments: make([]feedSegment, 1)}
	for timestamp := uint64(1); timestamp <= entryCount; timestamp++ {
		store.segments[0].highestTimestamp = timestamp
		store.RecordTime(time.Duration(timestamp) * entryInterval)
	}
	for _, backlogCount := range []uint64{0, 1, 1440, 20_000, 77_777, entryCount} {
		feed := newTestFeed(1<<30, entryCount-backlogCount)
		actual, expected := store.getBacklogAge(&feed, (entryCount+1)*entryInterval), time.Duration(backlogCount)*entryInterval
		if actual < expected || actual > expected+expected/10+minMarkInterval {
			t.Errorf("a backlog of %d entries has the age %v, expected %v", backlogCount, actual, expected)
		}
	}
	if len(store.marks) > maxMarkCount {
		t.Errorf("the store has %d marks, expected at most %d", len(store.marks), maxMarkCount)
	}
}
