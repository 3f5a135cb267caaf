package lock

import (
	"math"
	"slices"
	"time"
)

// A key's heat is a sum of weighted events that decays with a time constant of one second, so in
// a steady state it equals weight times events per second. See journal/hot-keys.md.
const (
	conflictHeat = 1
	// waitHeat keeps a key hot after its lock queue has stopped the conflicts.
	waitHeat  = 0.5
	deltaHeat = 0.125

	// A key switches to its lock queue at hotThreshold and back below coolThreshold.
	hotThreshold    = 2
	coolThreshold   = 0.5
	forgetThreshold = 0.06
	// maxHeat bounds the time to cool to about six seconds.
	maxHeat = 256

	// CoolingInterval is the period of Cool while HasHeat is true.
	CoolingInterval = 100 * time.Millisecond
	// maxWarmCount bounds the entries that stay in the table only because of their heat.
	maxWarmCount = 1 << 14
)

func (t *Table) addHeat(entry *Entry, heat float32) {
	if entry.heat == 0 {
		if len(t.warmEntries) >= maxWarmCount {
			return
		}
		t.Pin(entry)
		t.warmEntries = append(t.warmEntries, entry)
	}
	entry.heat = min(entry.heat+heat, maxHeat)
	entry.isHot = entry.isHot || entry.heat >= hotThreshold
}

// HasHeat reports whether any key still has to cool.
func (t *Table) HasHeat() bool { return len(t.warmEntries) > 0 }

// Cool decays the heat of all keys, at most once per CoolingInterval.
func (t *Table) Cool(now time.Duration) {
	elapsed := now - t.lastCooling
	if elapsed < CoolingInterval {
		return
	}
	t.lastCooling = now
	// After an idle period the heat is newer than lastCooling.
	factor := float32(math.Exp(-min(elapsed, 2*CoolingInterval).Seconds()))
	t.warmEntries = slices.DeleteFunc(t.warmEntries, func(entry *Entry) bool {
		entry.heat *= factor
		entry.isHot = entry.isHot && entry.heat >= coolThreshold
		if entry.heat >= forgetThreshold {
			return false
		}
		entry.heat = 0
		t.Unpin(entry)
		return true
	})
}
