package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func TestFeedOfASingleBackupEndsAfterAnHourWithoutACut(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		options := session.Options{Timeout: 10 * time.Second}
		f.awaitFeedCall(true, func(done func(error)) {
			f.client.GetSession().CreateFeed(options, kv.Feed{Name: format.SingleBackupFeedPrefix + "a"}, true, done)
		})
		f.createCounter("counter/", 0, 5)
		var cut *session.Cut
		f.awaitFeedCall(true, func(done func(error)) {
			f.client.GetSession().OpenCut(options, 0, func(opened *session.Cut, err error) { cut = opened; done(err) })
		})
		f.RunFor(20 * time.Second)
		f.client.Wake()
		f.AwaitStep(cut.Close)
		for _, step := range []struct {
			duration      time.Duration
			expectedCount int
		}{{time.Hour - 10*time.Second, 1}, {20 * time.Second, 0}} {
			f.RunFor(step.duration)
			feeds := simulator.GetEngineStatus(f.FindLeader(0)).Feeds
			f.requireTrue(len(feeds) == step.expectedCount, "the shard has the feeds %v, expected %d", feeds, step.expectedCount)
		}
	})
}
