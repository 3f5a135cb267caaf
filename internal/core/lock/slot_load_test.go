package lock

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// accessKeys looks up keys, in order, 10,000 times a second from startTime to endTime.
func accessKeys(table *Table, startTime, endTime time.Duration, keys ...string) {
	for now := startTime; now < endTime; now += 100 * time.Microsecond {
		for _, key := range keys {
			table.UnpinEntry(table.PinKey(key))
		}
		table.AdvanceSlotLoad(now)
	}
}

// expectSlotLoads compares all loads with the rates of tags, within 15%.
func expectSlotLoads(t *testing.T, loads []SlotLoad, tags []string, rates ...float64) {
	t.Helper()
	if len(loads) != len(tags) {
		t.Fatalf("loads are %+v, expected those of %q", loads, tags)
	}
	for index, load := range loads {
		if slot := keyspace.GetSlot(tags[index]); load.Slot != slot || math.Abs(load.AccessesPerSecond/rates[index]-1) > 0.15 {
			t.Errorf("load %d is %+v, expected slot %d with %v accesses a second", index, load, slot, rates[index])
		}
	}
}

func TestSlotLoadSumsTheKeysOfEachSlot(t *testing.T) {
	table := newFixture(0, 0).Table
	// The period of the keys divides meanSampleInterval.
	accessKeys(table, time.Hour, time.Hour+8*time.Second,
		"{train}/1", "{train}/2", "{train}/3", "{train}/4", "{train}/5", "order/{id}", keyspace.OutcomePrefix+"id", "wallet")
	expectSlotLoads(t, table.ListSlotLoads(time.Hour+8*time.Second), []string{"train", "id", "wallet"}, 50_000, 20_000, 10_000)
}

func TestSlotLoadHasOnlyRecentAccesses(t *testing.T) {
	table := newFixture(0, 0).Table
	accessKeys(table, 0, 7*time.Second, "first")
	accessKeys(table, 7*time.Second, 18*time.Second, "second")
	expectSlotLoads(t, table.ListSlotLoads(18*time.Second), []string{"second"}, 10_000)
	expectSlotLoads(t, table.ListSlotLoads(29*time.Second), nil)
	accessKeys(table, time.Hour, time.Hour+3*time.Second, "third")
	expectSlotLoads(t, table.ListSlotLoads(time.Hour+3*time.Second), []string{"third"}, 10_000)
}

func TestLowSlotLoadsAreExact(t *testing.T) {
	table := newFixture(0, 0).Table
	for number := range 100 {
		table.UnpinEntry(table.PinKey([]string{"first", "second", "first"}[number%3]))
	}
	table.UnpinEntry(table.PinKey("cold"))
	expectSlotLoads(t, table.ListSlotLoads(time.Second), []string{"first", "second", "cold"}, 67, 33, 1)
}
