package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestFailedSnapshotOpeningClosesItsCutAfterALeaderChange(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		captures := f.DeferMessages(simcluster.MatchName("cut-capture-request"), simcluster.MatchTo(getAddresses(f.GetGroup(1)...)...))
		var openErr error
		f.client.GetSession().OpenSnapshot(session.Options{Timeout: 4 * time.Second}, func(_ uint64, err error) { openErr = err })
		f.waitForMessage(captures)
		// Shard 0 logs the cut meanwhile, but not its owner.
		f.RunFor(200 * time.Millisecond)
		f.restartLeader(0)
		f.requireTrue(openErr == nil, "the opening failed with %v before the leader change, expected it to be in progress", openErr)
		f.waitUntil("the opening fails", func() bool { return openErr != nil })
		captures.Remove()
		var timestamps []uint64
		for range cut.MaxCutCount {
			timestamps = append(timestamps, f.openSnapshot())
		}
		for _, timestamp := range timestamps {
			f.closeSnapshot(timestamp)
		}
	})
}
