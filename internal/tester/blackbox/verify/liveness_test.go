package verify

import (
	"slices"
	"testing"
	"time"
)

func TestFaultOnAMinorityExcusesNoLateResolution(t *testing.T) {
	f := newFixture()
	f.addFailedResolutions()
	f.Faults = []Fault{{Interval: Interval{45 * time.Second, 55 * time.Second}, KeepsMajorities: true}}
	if result := CheckRecord(&f.Record); !slices.Contains(result.ListViolated(), PropertyResolution) {
		t.Errorf("expected a violation of %v:\n%v", PropertyResolution, result)
	}
}

func TestOutageOfAnotherShardExcusesNoLateResolution(t *testing.T) {
	// Of 48 shards, the store has the ID on 14, "order" on 36 and "seats" on 0.
	for shard, expectsViolation := range map[int]bool{14: false, 36: false, 0: false, 7: true} {
		f := newFixture()
		f.addFailedResolutions()
		unresolved := f.Transactions[len(f.Transactions)-1]
		f.ShardCount, unresolved.OrderKey, unresolved.Deltas = 48, "order", deltas{"seats": -1}
		f.Faults = []Fault{{Interval: Interval{45 * time.Second, 55 * time.Second}, Shard: &shard}}
		if result := CheckRecord(&f.Record); slices.Contains(result.ListViolated(), PropertyResolution) != expectsViolation {
			t.Errorf("outage of shard %d: a violation of %v is expected: %t\n%v", shard, PropertyResolution, expectsViolation, result)
		}
	}
}
