package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// openSnapshot returns once every replica can serve the snapshot.
func (f *fixture) openSnapshot() (timestamp uint64) {
	f.commitOperations(0, kv.Put("key", nil))
	f.client.GetSession().OpenSnapshot(session.Options{Timeout: waitTimeout}, func(opened uint64, _ error) { timestamp = opened })
	f.waitUntil("the snapshot is open", func() bool { return timestamp != 0 })
	f.RunFor(200 * time.Millisecond)
	return timestamp
}

func (f *fixture) attemptSnapshotClose(timestamp uint64) (closeErr error) {
	isDone := false
	f.client.GetSession().CloseSnapshot(session.Options{Timeout: waitTimeout / 2}, timestamp, func(err error) { isDone, closeErr = true, err })
	f.waitUntil("the close returns", func() bool { return isDone })
	return closeErr
}

func (f *fixture) closeSnapshot(timestamp uint64) {
	err := f.attemptSnapshotClose(timestamp)
	f.requireTrue(err == nil, "the close of snapshot %d failed: %v", timestamp, err)
}

func (f *fixture) checkSnapshotIsExpired(timestamp uint64) (violation error) {
	isDone, options := false, session.AtSnapshot(session.Options{Timeout: waitTimeout / 2}, timestamp)
	f.client.GetSession().Read(options, []string{"key"}, func(_ session.ReadResult, err error) {
		if isDone = true; !errors.Is(err, session.ErrSnapshotExpired) {
			violation = errors.Join(fmt.Errorf("the read of snapshot %d did not end with ErrSnapshotExpired", timestamp), err)
		}
	})
	f.waitUntil("the read returns", func() bool { return isDone })
	return violation
}

func TestFollowerThatMissedTheCloseServesNoSnapshot(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		for _, follower := range f.GetGroup(0) {
			if follower == f.FindLeader(0) {
				continue
			}
			timestamp := f.openSnapshot()
			address := getAddresses(follower)[0]
			loss := f.DropMessages(func(message *simcluster.Message) bool { return message.To == address })
			f.closeSnapshot(timestamp)
			loss.Remove()
			lag := f.DropMessages(func(message *simcluster.Message) bool { return message.To == address && !message.From.IsClient() })
			violation := f.checkSnapshotIsExpired(timestamp)
			f.requireTrue(violation == nil, "%v", violation)
			lag.Remove()
		}
	})
}

func TestSnapshotCloseFailsUnlessAllShardsConfirmIt(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		timestamp := f.openSnapshot()
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() && message.To.GetShard() == 1 })
		err := f.attemptSnapshotClose(timestamp)
		f.requireTrue(exchange.GetRefusal(err) != kv.RefusalNone, "a close that did not reach shard 1 ended with %v, expected a refusal", err)
		loss.Remove()
		// The session refuses calls until its next probe has reached the shard.
		f.RunFor(2 * time.Second)
		f.closeSnapshot(timestamp)
		violation := f.checkSnapshotIsExpired(timestamp)
		f.requireTrue(violation == nil, "%v", violation)
	})
}

func TestKnownIssueIsolatedReplicaServesAClosedSnapshot(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		timestamp, address := f.openSnapshot(), f.GetGroup(0)[2].Address
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.To == address })
		f.closeSnapshot(timestamp)
		loss.Remove()
		// Only clients reach that replica, and they reach no other.
		partition := f.DropMessages(func(message *simcluster.Message) bool { return (message.To == address) != message.From.IsClient() })
		knownbug.ExpectFailure(f.t, "A closed snapshot can stay readable in an outage", f.checkSnapshotIsUnreadable(timestamp))
		partition.Remove()
	})
}

func (f *fixture) checkSnapshotIsUnreadable(timestamp uint64) (violation error) {
	if f.readWithShortLivedSession(timestamp, "key") == nil {
		return fmt.Errorf("snapshot %d is readable after its close", timestamp)
	}
	return nil
}
