package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// The test of the API repeats a close that exceeds the timeout for a leader, because a busy machine can cause that.
func TestOneCloseExpiresASnapshotForAnotherClientWithoutATimeout(t *testing.T) {
	const maxDuration = 200 * time.Millisecond
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		timestamp, reader := f.openSnapshot(), f.client
		start := f.GetTime()
		f.client = f.AddClient(0)
		// The read would overtake a close that returned before its answers.
		f.DelayMessages(20*time.Millisecond, simcluster.MatchFrom(f.client.Address))
		f.closeSnapshot(timestamp)
		f.client.Kill(false)
		f.client = reader
		violation := f.checkSnapshotIsExpired(timestamp)
		f.requireTrue(violation == nil, "%v", violation)
		f.requireTrue(f.GetTime()-start < maxDuration, "the close and the read took %v, expected less than %v", f.GetTime()-start, maxDuration)
	})
}
