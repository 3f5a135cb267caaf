package nemesis

import (
	"fmt"
	"testing"
	"time"
)

func newFixedClock(seconds int) func() time.Duration {
	return func() time.Duration { return time.Duration(seconds) * time.Second }
}

func TestConfirmedOutagesHaveOnlyShardsWithoutAnyRoute(t *testing.T) {
	for fields, expected := range map[string]string{
		`kind: kill, target: "zone:0"`:                           "[]",
		`kind: kill, target: "shard:1"`:                          "[{2s 5s [[1]]}]",
		`kind: pause, target: "shard:2"`:                         "[{3s 5s [[2]]}]",
		`kind: slow_disk, target: "shard:1", delay: 1s`:          "[]",
		`kind: partition, target: "shard:0", scope: own_shard`:   "[]",
		`kind: partition, target: "shard:0", direction: inbound`: "[{2s 5s [[0 1] [0 2] [0 3]]}]",
	} {
		n := newTestNemesis(t)
		injected := newTestInjection(t, n, fields)
		n.Timeline.addInjection(injected, newFixedClock(1))
		n.Timeline.confirmInjection(injected, 2*time.Second, 5*time.Second)
		n.Timeline.removeInjection(injected, newFixedClock(6))
		if actual := fmt.Sprint(n.Timeline.ListConfirmedOutages()); actual != expected {
			t.Errorf("%s: confirmed outages are %s, expected %s", fields, actual, expected)
		}
	}
}

func TestPartitionOfRestartingNodesIsNotConfirmed(t *testing.T) {
	n := newTestNemesis(t)
	partition, kill := newTestInjection(t, n, `kind: partition, target: "shard:0"`), newTestInjection(t, n, `kind: kill, target: "shard:0"`)
	n.Timeline.addInjection(partition, newFixedClock(1))
	n.Timeline.addInjection(kill, newFixedClock(1))
	n.Timeline.confirmInjection(kill, 2*time.Second, 3*time.Second)
	n.Timeline.removeInjection(kill, newFixedClock(4))
	n.Timeline.confirmInjection(partition, 2*time.Second, 5*time.Second)
	n.Timeline.removeInjection(partition, newFixedClock(6))
	const expected = "[{2s 3s [[0]]} {4s 5s [[0 1] [0 2] [0 3]]}]"
	if actual := fmt.Sprint(n.Timeline.ListConfirmedOutages()); actual != expected {
		t.Errorf("confirmed outages are %s, expected %s", actual, expected)
	}
}
