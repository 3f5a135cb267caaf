package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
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

func (f *fixture) closeSnapshot(timestamp uint64) {
	isClosed := false
	f.client.GetSession().CloseSnapshot(timestamp, func() { isClosed = true })
	f.waitUntil("the close returns", func() bool { return isClosed })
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

func TestSnapshotClosedDuringAnOutageIsExpired(t *testing.T) {
	runOnce(t, newDefaultConfig(1), func(f *fixture) {
		timestamp := f.openSnapshot()
		loss := f.DropMessages(func(message *simcluster.Message) bool { return message.From.IsClient() })
		f.closeSnapshot(timestamp)
		loss.Remove()
		knownbug.ExpectFailure(t, "A closed snapshot can stay readable in an outage", f.checkSnapshotIsExpired(timestamp))
	})
}
