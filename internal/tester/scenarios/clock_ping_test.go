package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// No transaction spans the shards after the loss, so shard 1 knows only the leader from before it.
func TestClockOfANewHistoryReachesAShardThatKnowsOnlyADeadLeader(t *testing.T) {
	for name, requireSuccess := range map[string]func(*lossFixture){
		"snapshot": func(f *lossFixture) { f.openSnapshot() },
		"feed": func(f *lossFixture) {
			feed := f.CreateFeed(kv.Feed{Name: "later"}, false, nil)
			f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLossScenario(t, func(f *lossFixture) {
				formerLeader := f.FindLeader(0)
				f.RunAcceptedLoss(0, func() {})
				f.AwaitReadiness()
				f.RunFor(5 * time.Second)
				formerLeader.Crash()
				f.RunFor(5 * time.Second)
				f.commitOperations(0, kv.Add(f.counters[0], 1))
				requireSuccess(f)
			})
		})
	}
}
