package scenarios

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

func TestExpiriesAreNotCountedAsCommits(t *testing.T) {
	const holdCount = 200
	runOnce(t, newConfig(2), func(f *fixture) {
		f.commitHolds(f.createCounter("seats/", 1, holdCount), holdCount)
		f.waitUntil("all holds have expired", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).Counters.ExpiredHolds == holdCount })
		var commitCount uint64
		for _, node := range f.GetNodes() {
			commitCount += simulator.GetEngineStatus(node).Counters.Committed
		}
		f.requireTrue(commitCount == holdCount+1, "%d commits were counted, expected %d holds and the creation of their counter", commitCount, holdCount)
	})
}
