package lock

import (
	"math"
	"slices"
	"time"
)

// A key's contention score is a sum of weighted events that decays with a time constant of one second, so in
// a steady state it equals weight times events per second. See journal/hot-keys.md.
const (
	conflictWeight = 1
	// waitWeight keeps a key hot after its lock queue has stopped the conflicts.
	waitWeight  = 0.5
	deltaWeight = 0.125

	// A key switches to its lock queue at hotThreshold and back below optimisticThreshold.
	hotThreshold        = 2
	optimisticThreshold = 0.5
	forgetThreshold     = 0.06
	// maxContentionScore bounds the return to optimistic mode to about six seconds.
	maxContentionScore = 256

	// DecayInterval is the period of DecayContention while HasContention is true.
	DecayInterval = 100 * time.Millisecond
	// maxContendedCount bounds the entries that stay in the table only because of their contention score.
	maxContendedCount = 1 << 14
	// Beyond that, a new key replaces the one with the lowest score among evictionSampleCount.
	evictionSampleCount = 4
)

func (t *Table) addContention(entry *Entry, weight float32) {
	if entry.contentionScore == 0 {
		t.PinEntry(entry)
		if entry.writeRate = 0; len(t.contendedEntries) < maxContendedCount {
			t.contendedEntries = append(t.contendedEntries, entry)
		} else {
			t.replaceContendedEntry(entry)
		}
	}
	entry.contentionScore = min(entry.contentionScore+weight, maxContentionScore)
	entry.isHot = entry.isHot || entry.contentionScore >= hotThreshold
}

// replaceContendedEntry samples the full contendedEntries in rotation, so entry has a whole rotation in which to gain a score.
func (t *Table) replaceContendedEntry(entry *Entry) {
	samples := t.contendedEntries[t.evictionIndex:][:evictionSampleCount]
	t.evictionIndex = (t.evictionIndex + evictionSampleCount) % maxContendedCount
	lowest := &samples[0]
	for index := range samples {
		if samples[index].contentionScore < (*lowest).contentionScore {
			lowest = &samples[index]
		}
	}
	t.removeContention(*lowest)
	*lowest = entry
}

// HasContention reports whether any key has a contention score.
func (t *Table) HasContention() bool { return len(t.contendedEntries) > 0 }

// DecayContention decays the contention score of all keys, at most once per DecayInterval.
func (t *Table) DecayContention(now time.Duration) {
	elapsed := now - t.lastDecayTime
	if elapsed < DecayInterval {
		return
	}
	t.lastDecayTime = now
	// After an idle period the contention score is newer than lastDecayTime.
	factor := float32(math.Exp(-min(elapsed, 2*DecayInterval).Seconds()))
	t.contendedEntries = slices.DeleteFunc(t.contendedEntries, func(entry *Entry) bool {
		entry.contentionScore *= factor
		entry.writeRate *= factor
		entry.isHot = entry.isHot && entry.contentionScore >= optimisticThreshold
		entry.reviewGrouping()
		if t.reviewScarcity(entry); entry.contentionScore >= forgetThreshold {
			return false
		}
		t.removeContention(entry)
		return true
	})
}

// removeContention accompanies the removal of entry from contendedEntries.
func (t *Table) removeContention(entry *Entry) {
	entry.contentionScore, entry.isHot, entry.isScarce, entry.returnGrouping = 0, false, false, returnGrouping{}
	t.UnpinEntry(entry)
}
