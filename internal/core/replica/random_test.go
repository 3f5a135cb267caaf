package replica_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds of TestRandomFaults")

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			config := simcluster.DrawConfig(seed)
			g := newGroup(t, config)
			g.startLoad(20 * time.Millisecond)
			g.RunWithFaults(10*time.Second, time.Second>>(seed%5))
			count := len(g.acknowledged)
			g.waitUntil("keys commit after healing", 10*time.Second, func() bool { return len(g.acknowledged) > count+20 })
			g.RunFor(time.Second)
			g.expectConvergence()
			// A slow leader backs off for 20 s. Within the time of the faults that cannot double.
			preferred, timeout := g.nodes[config.Options.GetPreferredLeader(0)], 15*time.Second
			if preferred.GetStatus().TransferCounts[health.ReasonHighLatency] > 0 {
				timeout += 20 * time.Second
			}
			g.waitForLeader(preferred, timeout)
		})
	}
}
