package nemesis

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestAPIOutagesNameTheShardsThatNoAPINodeReaches(t *testing.T) {
	for fields, expected := range map[string]string{
		`kind: kill, target: "node:0.1"`:     "[]",
		`kind: kill, target: "shard:2"`:      "[{1s 2s [[2]]}]",
		`kind: kill, target: "shard:0"`:      "[{1s 2s [[0] [1] [2] [3]]}]",
		`kind: partition, target: "shard:0"`: "[{1s 2s [[1] [2] [3]]}]",
	} {
		n := newTestNemesis(t)
		injected := newTestInjection(t, n, fields)
		n.Timeline.addInjection(injected, func() time.Duration { return time.Second })
		n.Timeline.removeInjection(injected, func() time.Duration { return 2 * time.Second })
		if actual := fmt.Sprint(n.Timeline.ListAPIOutages([]wire.Address{1, 2})); actual != expected {
			t.Errorf("%s: outages are %s, expected %s", fields, actual, expected)
		}
	}
}

func TestOutagesNameOnlyShardsWithoutAReachableMajority(t *testing.T) {
	for fields, expected := range map[string]string{
		`kind: reset_connections, target: all`:           "[]",
		`kind: kill, target: "zone:0"`:                   "[]",
		`kind: slow_disk, target: "node:1.0", delay: 1s`: "[]",
		`kind: slow_disk, target: "shard:1", delay: 1s`:  "[{1s 2s [[1]]}]",
		`kind: pause, target: "shard:2"`:                 "[{1s 2s [[2]]}]",
		`kind: partition, target: "shard:0"`:             "[{1s 2s [[0 1] [0 2] [0 3]]}]",
	} {
		n := newTestNemesis(t)
		injected := newTestInjection(t, n, fields)
		n.Timeline.addInjection(injected, func() time.Duration { return time.Second })
		n.Timeline.removeInjection(injected, func() time.Duration { return 2 * time.Second })
		if actual := fmt.Sprint(n.Timeline.ListOutages()); actual != expected {
			t.Errorf("%s: outages are %s, expected %s", fields, actual, expected)
		}
		if isKilled := n.Timeline.WasKilled(0); isKilled != injected.Kind.IsKill() || n.Timeline.WasKilled(1) {
			t.Errorf("%s: WasKilled is %t for node 0.0, and %t for node 0.1", fields, isKilled, n.Timeline.WasKilled(1))
		}
	}
}
