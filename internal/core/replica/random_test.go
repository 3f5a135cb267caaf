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
			preferred := g.nodes[config.Options.GetPreferredLeader(0)]
			getBackoffEnd := g.watchBackoff(preferred)
			g.RunWithFaults(10*time.Second, time.Second>>(seed%5))
			count := len(g.acknowledged)
			g.waitUntil("keys commit after healing", 10*time.Second, func() bool { return len(g.acknowledged) > count+20 })
			g.RunFor(time.Second)
			g.expectConvergence()
			g.waitForLeader(preferred, max(15*time.Second, getBackoffEnd()+2*time.Second-g.GetTime()))
		})
	}
}

// watchBackoff returns a function that gives the end of the node's first backoff after a transfer for high latency, or 0.
func (g *group) watchBackoff(node *simcluster.Node) (getBackoffEnd func() time.Duration) {
	var backoffEnd time.Duration
	var pollStatus func()
	pollStatus = func() {
		if !node.IsRunning() || node.GetStatus().TransferCounts[health.ReasonHighLatency] == 0 {
			backoffEnd = 0
		} else if backoffEnd == 0 {
			backoffEnd = g.GetTime() + 20*time.Second
		}
		g.ScheduleAction(100*time.Millisecond, pollStatus)
	}
	pollStatus()
	return func() time.Duration { return backoffEnd }
}
