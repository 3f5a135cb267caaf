package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// readWithShortLivedSession reads key from a snapshot with a new session, which sends nothing after the read has returned.
func (f *fixture) readWithShortLivedSession(timestamp uint64, key string) (readErr error) {
	isDone, options := false, session.AtSnapshot(session.Options{Timeout: waitTimeout / 2}, timestamp)
	client := f.AddClient(0)
	loss := f.DropMessages(func(message *simcluster.Message) bool { return isDone && message.From.IsClient() })
	client.GetSession().Read(options, []string{key}, func(result session.ReadResult, err error) {
		isDone, readErr = true, err
		f.requireTrue(err != nil || result.Rows[0].Exists(), "snapshot %d lacks the row of %s", timestamp, key)
	})
	f.waitUntil("the read returns", func() bool { return isDone })
	client.GetSession().Close()
	f.RunFor(100 * time.Millisecond)
	loss.Remove()
	return readErr
}

func TestShortLivedSessionRenewsASnapshotOnAllShards(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		readKey, otherKey := f.createCounter("units/", 0, 1), f.createCounter("units/", 1, 1)
		timestamp := f.openSnapshot()
		for _, key := range []string{readKey, otherKey} {
			f.RunFor(kv.SnapshotIdleTimeout * 2 / 3)
			err := f.readWithShortLivedSession(timestamp, key)
			f.requireTrue(err == nil, "the read of %s failed: %v", key, err)
		}
		f.closeSnapshot(timestamp)
	})
}

func TestConcurrentSnapshotReadWaitsForTheRenewalInProgress(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		readKey, otherKey := f.createCounter("units/", 0, 1), f.createCounter("units/", 1, 1)
		timestamp := f.openSnapshot()
		f.RunFor(kv.SnapshotIdleTimeout * 2 / 3)
		// The session reaches shard 1 only from healTime, and sends nothing after its first result.
		client, resultCount, healTime := f.AddClient(0), 0, f.GetTime()+100*time.Millisecond
		loss := f.DropMessages(func(message *simcluster.Message) bool {
			return message.From.IsClient() && (resultCount > 0 || message.To.GetShard() == 1 && f.GetTime() < healTime)
		})
		for range 2 {
			client.GetSession().Read(session.AtSnapshot(session.Options{Timeout: waitTimeout}, timestamp), []string{readKey}, func(_ session.ReadResult, err error) {
				f.requireTrue(err == nil, "the read of %s failed: %v", readKey, err)
				resultCount++
			})
		}
		f.waitUntil("both reads return", func() bool { return resultCount == 2 })
		client.GetSession().Close()
		f.RunFor(kv.SnapshotIdleTimeout * 2 / 3)
		loss.Remove()
		err := f.readWithShortLivedSession(timestamp, otherKey)
		f.requireTrue(err == nil, "the read of %s failed: %v", otherKey, err)
		f.closeSnapshot(timestamp)
	})
}

func TestSnapshotReadKeepsItsTimeoutDuringASlowRenewal(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		key := f.createCounter("units/", 0, 1)
		timestamp, resultCount := f.openSnapshot(), 0
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() && message.To.GetShard() == 1 })
		for _, timeout := range []time.Duration{waitTimeout, 200 * time.Millisecond} {
			startTime := f.GetTime()
			f.client.GetSession().Read(session.AtSnapshot(session.Options{Timeout: timeout}, timestamp), []string{key}, func(_ session.ReadResult, err error) {
				duration := f.GetTime() - startTime
				f.requireTrue(err == nil && duration <= timeout, "the read with timeout %v ended after %v with error %v", timeout, duration, err)
				resultCount++
			})
			f.RunFor(50 * time.Millisecond)
		}
		f.waitUntil("both reads return", func() bool { return resultCount == 2 })
		loss.Remove()
		f.closeSnapshot(timestamp)
	})
}

func TestSnapshotReadSucceedsWhileAnotherShardIsUnreachable(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		key := f.createCounter("units/", 0, 1)
		timestamp := f.openSnapshot()
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() && message.To.GetShard() == 1 })
		err := f.readWithShortLivedSession(timestamp, key)
		f.requireTrue(err == nil, "the read of %s failed: %v", key, err)
		loss.Remove()
		f.closeSnapshot(timestamp)
	})
}

func TestExpiredSnapshotsDoNotCountAsOpen(t *testing.T) {
	c := newDefaultConfig(2)
	c.Cluster.Options.CheckpointInterval = 100 * time.Millisecond
	runScenario(t, c, func(f *fixture) {
		key := f.createCounter("units/", 0, 1)
		var timestamps [cut.MaxCutCount]uint64
		for index := range timestamps {
			timestamps[index] = f.openSnapshot()
		}
		// A restart from a later checkpoint loses the views.
		for range 10 {
			f.commitOperations(0, kv.Add(key, 1))
			f.RunFor(300 * time.Millisecond)
		}
		for _, node := range f.GetGroup(0) {
			node.Crash()
			node.Start()
			f.AwaitReadiness()
		}
		for index, timestamp := range timestamps {
			err := f.readWithShortLivedSession(timestamp, key)
			f.requireTrue(errors.Is(err, session.ErrSnapshotExpired), "the read of snapshot %d ended with %v, expected ErrSnapshotExpired", timestamp, err)
			timestamps[index] = f.openSnapshot()
		}
		for _, timestamp := range timestamps {
			f.closeSnapshot(timestamp)
		}
	})
}

func TestSnapshotOutlastsAPauseOfOneShard(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		readKey, otherKey := f.createCounter("units/", 0, 1), f.createCounter("units/", 1, 1)
		timestamp := f.openSnapshot()
		for _, node := range f.GetGroup(1) {
			node.Pause()
		}
		for range 3 {
			f.RunFor(kv.SnapshotIdleTimeout / 2)
			err := f.readWithShortLivedSession(timestamp, readKey)
			f.requireTrue(err == nil, "the read during the pause failed: %v", err)
		}
		for _, node := range f.GetGroup(1) {
			node.Resume()
		}
		err := f.readWithShortLivedSession(timestamp, otherKey)
		f.requireTrue(err == nil, "the read after the pause failed: %v", err)
		f.closeSnapshot(timestamp)
	})
}

func TestSnapshotReadNeedsNoShard0AfterAMigration(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		key, migratedKey := f.createCounter("counter", 1, 10), f.createCounter("other", 1, 10)
		f.startKeyMigration(2, migratedKey).AwaitGoal()
		snapshot, reader := f.startSnapshot(f.client)(), f.addCurrentClient()
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() && message.To.GetShard() == 0 })
		f.requireSnapshotCounter(reader, snapshot, key, 10)
		loss.Remove()
		f.closeSnapshotOf(snapshot)
	})
}
