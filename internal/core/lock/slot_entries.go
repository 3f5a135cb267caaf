package lock

import (
	"fmt"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// isInUse reports whether a request, a load or an unapplied write refers to the entry.
func (e *Entry) isInUse() bool { return e.referenceCount > 1 || e.contentionScore == 0 }

// FindUsedKey returns a key of slots whose entry is in use, or "" if there is none. isInDoubt is true if that entry has a holder in doubt.
// Unless likelyKey is such a key, it visits the whole table, and prefers an entry in doubt.
func (t *Table) FindUsedKey(slots *keyspace.SlotSet, likelyKey string) (key string, isInDoubt bool) {
	if entry, _ := t.findEntry(likelyKey); entry != nil && entry.isInUse() {
		return likelyKey, entry.inDoubtCount > 0
	}
	entries := t.entries.Select(func(entry *Entry) bool {
		if keyspace.GetKeyClass(entry.Key) == keyspace.OutcomeKey && mutation.IsActive("drain-ignores-outcome-locks") {
			return false
		}
		return entry.isInUse() && slots.ContainsKey(entry.Key)
	})
	if len(entries) == 0 {
		return "", false
	}
	index := slices.IndexFunc(entries, func(entry *Entry) bool { return entry.inDoubtCount > 0 })
	return strings.Clone(entries[max(index, 0)].Key), index >= 0
}

// CheckSlots verifies that every entry has one of ownedSlots.
func (t *Table) CheckSlots(ownedSlots *keyspace.SlotSet) error {
	if entries := t.entries.Select(func(entry *Entry) bool { return !ownedSlots.ContainsKey(entry.Key) }); len(entries) > 0 {
		return fmt.Errorf("lock entry %q has %d references, but the shard does not own its slot", entries[0].Key, entries[0].referenceCount)
	}
	return nil
}

// ForgetContention removes the entries of slots that only their contention score keeps, and with them their copies of rows.
func (t *Table) ForgetContention(slots *keyspace.SlotSet) {
	t.contendedEntries = slices.DeleteFunc(t.contendedEntries, func(entry *Entry) bool {
		if !slots.ContainsKey(entry.Key) {
			return false
		}
		t.removeContention(entry)
		return true
	})
}
