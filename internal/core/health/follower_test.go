package health

import (
	"testing"
	"time"
)

func TestSlowerFollower(t *testing.T) {
	usual := Latency{IsKnown: true, Floor: time.Millisecond}
	for name, test := range map[string]struct {
		latency     Latency
		syncLatency time.Duration
		isSlower    bool
	}{
		"equal":             {usual, 0, false},
		"within the margin": {usual, time.Millisecond, false},
		"unknown":           {Latency{}, time.Second, false},
		"slow link":         {Latency{IsKnown: true, Floor: 5 * time.Millisecond}, 0, true},
		"stalls":            {Latency{IsKnown: true, Floor: time.Millisecond, Jitter: 4 * time.Millisecond}, 0, true},
		"slow disk":         {usual, 4 * time.Millisecond, true},
	} {
		var group Group
		group.Members[0].Observed[1], group.Members[0].Observed[2], group.Members[1].SyncLatency = test.latency, usual, test.syncLatency
		if group.IsSlowerFollower(1) != test.isSlower || group.IsSlowerFollower(2) {
			t.Errorf("%s: the followers are slower: %v and %v, expected %v and false", name, group.IsSlowerFollower(1), group.IsSlowerFollower(2), test.isSlower)
		}
	}
}
