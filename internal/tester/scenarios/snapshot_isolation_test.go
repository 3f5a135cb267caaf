package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// The reads before and after the partition leave little of the idle time.
func TestSnapshotOutlastsTheIsolationOfOneShard(t *testing.T) {
	const longIdleTime = kv.SnapshotIdleTimeout * 5 / 6
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		readKey, isolatedKey := f.createCounter("units/", 0, 1), f.createCounter("units/", 1, 1)
		timestamp := f.openSnapshot()
		f.RunFor(longIdleTime)
		partition := f.IsolateNodes(f.listShardNodes(1)...)
		for _, idleTime := range []time.Duration{0, kv.SnapshotIdleTimeout / 2, kv.SnapshotIdleTimeout / 2, kv.SnapshotIdleTimeout / 2} {
			f.RunFor(idleTime)
			err := f.readWithShortLivedSession(timestamp, readKey)
			f.requireTrue(err == nil, "the read during the partition failed: %v", err)
		}
		partition.Remove()
		f.RunFor(longIdleTime)
		err := f.readWithShortLivedSession(timestamp, isolatedKey)
		f.requireTrue(err == nil, "the read after the partition failed: %v", err)
		f.closeSnapshot(timestamp)
	})
}

// Without any client, the leaders of shards 0 and 1 have only each other's answers.
func TestAbandonedSnapshotExpiresBesideAnIsolatedShard(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		key := f.createCounter("units/", 0, 1)
		timestamp := f.openSnapshot()
		partition := f.IsolateNodes(f.listShardNodes(2)...)
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() })
		f.RunFor(kv.SnapshotIdleTimeout + 6*time.Second)
		loss.Remove()
		partition.Remove()
		err := f.readWithShortLivedSession(timestamp, key)
		f.requireTrue(errors.Is(err, session.ErrSnapshotExpired), "the read has the error %v, expected ErrSnapshotExpired", err)
	})
}
