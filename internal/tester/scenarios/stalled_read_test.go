package scenarios

import (
	"testing"
	"time"
)

// The only request of a leader waits for its row, so no sync would show that its disk has stalled.
func TestLeaderWithOnlyStalledReadsIsReplaced(t *testing.T) {
	c := newDefaultConfig(1)
	c.Cluster.UncachedPercent = 100
	runScenario(t, c, func(f *fixture) {
		counter := f.createCounter("counter/", 0, 5)
		f.RunFor(5 * time.Second)
		leader := f.FindLeader(0)
		leader.SetDiskStalled(true)
		f.requireCounters(f.client.Read(counter), 5)
		f.requireTrue(f.FindLeader(0) != leader, "%v still leads", leader.Address)
	})
}
