package hold

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The model is a map from each hold's ID to its due time.
func TestTimersFireOnceAtTheirDueTimeUnlessCanceled(t *testing.T) {
	random, timers, dueTimes := rand.New(rand.NewPCG(1, 1)), newHoldTimers(), map[string]time.Duration{}
	drawID := func() string {
		return strings.Repeat("x", []int{0, maxInlineIDBytes - 3, 100}[random.IntN(3)]) + strconv.Itoa(random.IntN(2000))
	}
	firedCount := 0
	for now := time.Duration(0); now < 20*time.Second; now += expiryInterval {
		for range 20 {
			holdID, delay := drawID(), time.Duration(random.IntN(300))*expiryInterval
			if _, exists := dueTimes[holdID]; !exists {
				dueTimes[holdID] = now + delay
			}
			timers.addTimer(holdID, delay, now+delay)
			canceledID := drawID()
			timers.cancelTimer(canceledID)
			delete(dueTimes, canceledID)
		}
		for timers.collectDueTimers(now); timers.dueCount > 0; firedCount++ {
			timer := timers.takeDueTimer()
			holdID := strings.Clone(timers.getHoldID(timer))
			if dueTime, exists := dueTimes[holdID]; !exists || dueTime != now {
				t.Fatalf("hold %q fired at %v; its due time is %v, and exists is %t", holdID, now, dueTime, exists)
			}
			if dueTimes[holdID] = now + time.Duration(random.IntN(2))*expiryInterval; random.IntN(4) > 0 {
				timers.cancelTimer(holdID)
				delete(dueTimes, holdID)
			}
			timers.scheduleTimer(timer, dueTimes[holdID])
			timers.collectDueTimers(now)
		}
		if usedCount := len(timers.pages)*timersPerPage - len(timers.free); usedCount != len(dueTimes) || len(timers.longIDs) > usedCount {
			t.Fatalf("at %v, %d timers and %d long IDs are in use, expected %d timers", now, usedCount, len(timers.longIDs), len(dueTimes))
		}
	}
	for holdID, dueTime := range dueTimes {
		if dueTime < 20*time.Second {
			t.Errorf("hold %q did not fire at %v", holdID, dueTime)
		}
	}
	if firedCount < 10_000 {
		t.Errorf("%d timers fired, expected at least 10,000", firedCount)
	}
}
