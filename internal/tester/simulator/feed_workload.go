package simulator

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// startContinuousBackup creates, in a third of the runs, the feed from which restore points are replayed.
func (r *run) startContinuousBackup() {
	if r.random.IntN(3) == 0 {
		r.backupFeed = r.CreateFeed(kv.Feed{Name: "backup"}, true, r.startConsumers)
		r.RunUntil(recoveryTimeout, func() bool { return r.backupFeed.Consumers != nil })
	}
}

// scheduleFeeds creates feeds and takes restore points during the faults.
func (r *run) scheduleFeeds(duration time.Duration) {
	for index := range simcluster.DrawOne(r.random, 0, 0, 0, 1, 2) {
		definition := kv.Feed{
			Name: fmt.Sprint("feed", index), Prefixes: simcluster.DrawOne(r.random, nil, nil, []string{stockPrefix}, []string{walletPrefix, listPrefix}),
			PartitionCount: 1 + r.random.IntN(r.getMinShardCount()), MaxBytes: simcluster.DrawOne[int64](r.random, 0, 0, 0, 500),
		}
		r.ScheduleAction(r.drawDuration(duration/2), func() {
			if feed := r.addFeed(definition, false); r.random.IntN(2) == 0 {
				feed.startCreation(r.startConsumers)
			} else {
				r.recreateFeed(feed, simcluster.DrawOne(r.random, 30*time.Millisecond, duration/4))
			}
		})
	}
	for remainingCount := 3; r.backupFeed != nil && remainingCount > 0; remainingCount-- {
		r.ScheduleAction(r.drawDuration(duration), func() {
			r.startUnevenBarrier(func(client *Client) *Call { return client.TakeRestorePoint(r.backupFeed) }, (*workload).commitInsert, (*workload).startCall)
		})
	}
}

func (r *run) startConsumers(feed *Feed) {
	maxPause := simcluster.DrawOne(r.random, 5*time.Millisecond, 50*time.Millisecond, time.Second)
	for _, c := range feed.Consumers {
		c.BatchBytes, c.StopsInsideTimestamp = simcluster.DrawOne(r.random, 1, 200, math.MaxInt), r.random.IntN(2) == 0
		feed.runningCount++
		r.continueConsumer(c, maxPause)
	}
}

// continueConsumer takes random steps until the healing, and then quick ones while the removal of a shard may wait for them.
func (r *run) continueConsumer(c *Consumer, maxPause time.Duration) {
	// The other partitions of an expired feed still record, and a retired shard waits for their acknowledgements.
	isNeededByRemoval := r.isResharding && !errors.Is(c.Err, kv.ErrFeedExpired)
	if (r.isHealing || c.feed.IsExpired) && !isNeededByRemoval {
		c.feed.runningCount--
		return
	}
	if r.isHealing {
		maxPause = reshardInterval
	}
	step := c.Poll
	switch r.random.IntN(12) {
	case 0:
		// An acknowledgement that is still in flight would overtake a reader from the acknowledged cursor.
		c.Restart(c.hasUnansweredAcknowledgement || r.random.IntN(2) == 0)
	case 1, 2:
		step = c.Acknowledge
	}
	step(func() { r.ScheduleAction(r.drawDuration(maxPause), func() { r.continueConsumer(c, maxPause) }) })
}
