package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// maxFirstHistoryTimestamp is above what clients can advance a clock to in a scenario.
const maxFirstHistoryTimestamp = 1 << 41

// lossFixture is a cluster of two shards, of which shard 0 loses commits. The checker rejects such a history, so the tests have their own checks.
type lossFixture struct {
	*fixture
	// counters has a key on each shard.
	counters []string
	// earlierCalls began before shard 0 resumed.
	earlierCalls []*call
}

func runLossScenario(t *testing.T, script func(f *lossFixture)) {
	for seed := range uint64(3 * seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newConfig(2)
			c.Cluster.Seed = seed
			f := &lossFixture{fixture: &fixture{Scenario: simulator.NewScenario(c), t: t}}
			f.AwaitReadiness()
			f.client = f.AddClient(0)
			f.counters = []string{f.createCounter("c", 0, 0), f.createCounter("c", 1, 0)}
			// The counters must be on the replica that survives.
			f.RunFor(time.Second)
			script(f)
			if err := f.Err(); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// loseCommits adds to both counters and reads the first, until shard 0 has resumed after an accepted loss.
func (f *lossFixture) loseCommits() {
	hasResumed := false
	var startCalls func()
	startCalls = func() {
		if !hasResumed {
			coordinator := keyspace.ShardID(len(f.earlierCalls) / 2 % 2)
			addition := f.client.Commit(f.NewTransactionID(coordinator), kv.Add(f.counters[0], 1), kv.Add(f.counters[1], 1))
			f.earlierCalls = append(f.earlierCalls, addition, f.client.Read(f.counters[0]))
			f.ScheduleAction(100*time.Millisecond, startCalls)
		}
	}
	startCalls()
	f.RunAcceptedLoss(0, func() { hasResumed = true })
	f.AwaitCalls(f.earlierCalls...)
	f.AwaitReadiness()
	// Shard 1 pings an unreachable shard every 200 ms, and refuses its transactions until the first answer.
	f.RunFor(250 * time.Millisecond)
}

func (f *lossFixture) readCounters() []kv.Row {
	f.t.Helper()
	read := f.client.Read(f.counters...)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil, "read of %v failed: %v", f.counters, read.Err)
	return read.Rows
}

// The client and shard 1 have seen the terms of the abandoned history, and shard 1 may have prepared its attempts.
func TestAcceptedLossLeavesShardsReachableAndRowsUnlocked(t *testing.T) {
	runLossScenario(t, func(f *lossFixture) {
		f.loseCommits()
		for coordinator := range keyspace.ShardID(2) {
			f.commitOperations(coordinator, kv.PutCounter(f.counters[0], 7, 0, 7), kv.PutCounter(f.counters[1], 7, 0, 7))
		}
		rows := f.readCounters()
		f.requireTrue(rows[0].Counter == 7 && rows[1].Counter == 7, "rows are %+v, expected 7 in both", rows)
	})
}

func TestAcceptedLossRepeatsNoVersionOrTimestamp(t *testing.T) {
	runLossScenario(t, func(f *lossFixture) {
		f.loseCommits()
		for range 10 {
			outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(f.counters[0], 1000)), kv.StatusCommitted)
			f.requireTrue(outcome.Timestamp > maxFirstHistoryTimestamp, "timestamp is %d, expected one above %d", outcome.Timestamp, maxFirstHistoryTimestamp)
			row := f.readCounters()[0]
			isRepeated := slices.ContainsFunc(f.earlierCalls, func(c *call) bool { return len(c.Rows) > 0 && c.Rows[0].Version == row.Version })
			f.requireTrue(!isRepeated, "row %+v has a version that was read with another value", row)
			f.commitOperations(0, kv.CheckVersion(f.counters[0], row.Version), kv.Add(f.counters[0], 1000))
		}
	})
}

func TestAcceptedLossExpiresEarlierFeedsOnly(t *testing.T) {
	runLossScenario(t, func(f *lossFixture) {
		createConsumer := func(name string) *simulator.Consumer {
			feed := f.CreateFeed(kv.Feed{Name: name, MaxBytes: 1 << 30}, false, nil)
			f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
			f.AwaitStep(feed.Consumers[0].Poll)
			return feed.Consumers[0]
		}
		earlier := createConsumer("earlier")
		// The feed must be on the replica that survives.
		f.RunFor(time.Second)
		f.loseCommits()
		f.AwaitStep(earlier.Poll)
		f.requireTrue(errors.Is(earlier.Err, kv.ErrFeedExpired), "the read of the earlier feed has error %v, expected ErrFeedExpired", earlier.Err)

		later := createConsumer("later")
		for _, node := range f.GetGroup(0) {
			node.Replica.RequestCheckpoint()
			node.Wake()
		}
		f.RunFor(time.Second)
		for _, node := range f.GetGroup(0) {
			node.Crash()
			node.Start()
		}
		f.AwaitReadiness()
		outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(f.counters[0], 1)), kv.StatusCommitted)
		for count := 0; count < 10 && later.Checkpoint.Timestamp < outcome.Timestamp; count++ {
			f.AwaitStep(later.Poll)
		}
		f.requireTrue(later.Err == nil && later.Checkpoint.Timestamp >= outcome.Timestamp,
			"the later feed is at %+v with error %v, expected timestamp %d", later.Checkpoint, later.Err, outcome.Timestamp)
	})
}

// loseWholeHistories accepts a loss, and then one more for each of clockOffsets, which applies to wrongClockCount replicas of shard 0.
// Those histories all continue the same log. It fails unless each begins above the timestamps of the previous one.
func (f *lossFixture) loseWholeHistories(wrongClockCount int, clockOffsets ...time.Duration) error {
	f.loseCommits()
	f.RunFor(time.Second)
	group := f.GetGroup(0)
	disk := group[0].CopyDisk()
	// Shard 1 would learn the abandoned timestamps, and pass them on. A query for the slots advances no clock.
	f.DropMessages(func(m *simcluster.Message) bool {
		return !m.From.IsClient() && !m.To.IsClient() && m.From.GetShard() != m.To.GetShard() && m.GetName() != "ownership"
	})
	var abandonedTimestamp uint64
	for _, offset := range clockOffsets {
		group[0].RestoreDisk(disk)
		group[1].ReplaceAcceptingLoss()
		group[2].ReplaceAcceptingLoss()
		for index, node := range group {
			if index < wrongClockCount {
				node.SetWallClockOffset(offset)
			}
			node.Start()
		}
		f.AwaitReadiness()
		outcome := f.requireStatus(f.AddClient(0).Commit(f.NewTransactionID(0), kv.Add(f.counters[0], 1)), kv.StatusCommitted)
		if outcome.Timestamp <= abandonedTimestamp {
			return fmt.Errorf("timestamp is %d, expected one above the abandoned %d", outcome.Timestamp, abandonedTimestamp)
		}
		abandonedTimestamp = outcome.Timestamp
	}
	return nil
}

func TestAcceptedLossOfAWholeHistoryRepeatsNoTimestamp(t *testing.T) {
	for _, clockOffsets := range [][]time.Duration{{0, 0}, {0, -time.Hour, -time.Hour}, {time.Hour, 0}} {
		t.Run(fmt.Sprint(clockOffsets), func(t *testing.T) {
			runLossScenario(t, func(f *lossFixture) {
				if err := f.loseWholeHistories(keyspace.ReplicaCount, clockOffsets...); err != nil {
					f.t.Error(err)
				}
			})
		})
	}
}

// The leader takes the timestamp from its wrong clock, but its peers have numbered the history.
func TestKnownIssueCorrectedClockLowersTimestampsAfterALoss(t *testing.T) {
	runLossScenario(t, func(f *lossFixture) {
		knownbug.ExpectFailure(f.t, "Timestamps can repeat after two accepted losses with a wrong clock", f.loseWholeHistories(1, time.Hour, 0))
	})
}
