package lock

import (
	"fmt"
	"math"
	"testing"
)

func TestKeyTurnsHotBesideAFullTableOfSlightlyContendedKeys(t *testing.T) {
	for _, arePinned := range []bool{false, true} {
		f := newFixture(math.MaxInt32, math.MaxInt64)
		keyCount := 0
		addSlightContention := func(count int) {
			for range count {
				entry := f.PinKey(fmt.Sprint("key/", keyCount))
				if f.addContention(entry, deltaWeight); !arePinned {
					f.UnpinEntry(entry)
				}
				keyCount++
			}
		}
		addSlightContention(maxContendedCount)
		busy := f.PinKey("busy")
		for range hotThreshold / conflictWeight {
			f.addContention(busy, conflictWeight)
			addSlightContention(maxContendedCount)
		}
		if !busy.isHot || len(f.contendedEntries) != maxContendedCount {
			t.Errorf("isHot is %t with %d contended keys, expected true and %d", busy.isHot, len(f.contendedEntries), maxContendedCount)
		}
		if entryCount := len(f.entries.Select(nil)); !arePinned && entryCount != maxContendedCount {
			t.Errorf("the table has %d entries, expected only the %d contended ones", entryCount, maxContendedCount)
		}
	}
}
