package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// checkSnapshotAgeLimit reads a snapshot until kv.MaxSnapshotAge, and calls injectFault at faultAge.
// It returns a violation if the snapshot has not expired after that.
func (f *fixture) checkSnapshotAgeLimit(faultAge time.Duration, injectFault func()) (violation error) {
	const margin = 2 * time.Second
	key := f.createCounter("units/", 0, 1)
	timestamp := f.openSnapshot()
	openTime := f.GetTime()
	readUntilAge := func(age time.Duration) {
		for f.GetTime() < openTime+age {
			f.RunFor(min(kv.SnapshotIdleTimeout/2, openTime+age-f.GetTime()))
			err := f.readWithShortLivedSession(timestamp, key)
			f.requireTrue(err == nil, "the read at the age of %v failed: %v", f.GetTime()-openTime, err)
		}
	}
	readUntilAge(faultAge)
	injectFault()
	readUntilAge(kv.MaxSnapshotAge - margin)
	f.RunFor(2 * margin)
	if err := f.readWithShortLivedSession(timestamp, key); !errors.Is(err, session.ErrSnapshotExpired) {
		f.requireTrue(err == nil, "the last read failed with %v, expected ErrSnapshotExpired", err)
		violation = fmt.Errorf("the snapshot is readable at the age of %v, expected at most %v", f.GetTime()-openTime, kv.MaxSnapshotAge)
	}
	f.closeSnapshot(timestamp)
	return violation
}

// restartPreferredLeader crashes and starts replica 0 of shard 0, and waits until it leads again.
func (f *fixture) restartPreferredLeader() {
	node := f.GetGroup(0)[0]
	node.Crash()
	node.Start()
	f.AwaitReadiness()
	f.waitUntil("the restarted replica 0 leads", func() bool { return f.FindLeader(0) == node })
}

func TestSnapshotAgeLimitSurvivesALeaderChange(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		leader := f.FindLeader(0)
		violation := f.checkSnapshotAgeLimit(kv.MaxSnapshotAge/2, func() { f.crashLeader(0) })
		f.requireTrue(violation == nil, "%v", violation)
		leader.Start()
	})
}

func TestSnapshotAgeLimitHoldsUnderALeaderWithoutAView(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		violation := f.checkSnapshotAgeLimit(kv.MaxSnapshotAge/2, f.restartPreferredLeader)
		f.requireTrue(violation == nil, "%v", violation)
	})
}

func TestSnapshotAgeLimitHoldsUnderALeaderThatReplayedTheOpening(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		violation := f.checkSnapshotAgeLimit(10*time.Second, f.restartPreferredLeader)
		f.requireTrue(violation == nil, "%v", violation)
	})
}

func TestKnownIssueReplayOnAllReplicasRestartsTheSnapshotAge(t *testing.T) {
	runOnce(t, newDefaultConfig(1), func(f *fixture) {
		knownbug.ExpectFailure(f.t, "A snapshot can last longer than an hour", f.checkSnapshotAgeLimit(10*time.Second, func() {
			for _, node := range f.GetGroup(0) {
				node.Crash()
				node.Start()
			}
			f.AwaitReadiness()
		}))
	})
}
