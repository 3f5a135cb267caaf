package replica_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds of TestRandomFaults")

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, simcluster.DrawConfig(seed))
			g.startLoad(20 * time.Millisecond)
			g.RunWithFaults(10*time.Second, time.Second>>(seed%5))
			count := len(g.acknowledged)
			g.waitUntil("keys commit after healing", 10*time.Second, func() bool { return len(g.acknowledged) > count+20 })
			g.RunFor(time.Second)
			g.expectConvergence()
			g.waitForLeader(g.nodes[0], 15*time.Second)
		})
	}
}
