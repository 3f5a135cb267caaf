package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// runWithShortLog runs script on one shard, whose lagging replicas need a state transfer.
func runWithShortLog(t *testing.T, script func(f *fixture)) {
	c := newDefaultConfig(1)
	c.Cluster.Options.CheckpointInterval, c.Cluster.Options.RetainedLogBytes = 100*time.Millisecond, 1
	runScenario(t, c, script)
}

// readAfterStateTransfer lets the isolated replica 2 catch up by a state transfer, restarts its peers, and reads the row of openSnapshot.
func (f *fixture) readAfterStateTransfer(timestamp uint64) (readErr error) {
	for range 10 {
		f.commitOperations(0, kv.Put("key", []byte("later")))
		f.RunFor(300 * time.Millisecond)
	}
	f.HealFaults()
	group := f.GetGroup(0)
	f.waitUntil("the replica has installed a state transfer", func() bool { return group[2].GetStatus().StateTransferInstallCount > 0 })
	for _, node := range group[:2] {
		node.Crash()
		node.Start()
		f.AwaitReadiness()
	}
	f.waitUntil("the restarted replica 0 leads", func() bool { return f.FindLeader(0) == group[0] })
	isDone, options := false, session.AtSnapshot(session.Options{Timeout: waitTimeout / 2}, timestamp)
	f.client.GetSession().Read(options, []string{"key"}, func(result session.ReadResult, err error) {
		isDone, readErr = true, err
		f.requireTrue(errors.Is(err, session.ErrSnapshotExpired) || err == nil && result.Rows[0].Exists() && len(result.Rows[0].Value) == 0,
			"rows are %+v with error %v, expected an empty value or ErrSnapshotExpired", result.Rows, err)
	})
	f.waitUntil("the read returns", func() bool { return isDone })
	return readErr
}

func TestSnapshotSurvivesAStateTransferToItsLastReplica(t *testing.T) {
	runWithShortLog(t, func(f *fixture) {
		timestamp := f.openSnapshot()
		f.IsolateNodes(f.GetGroup(0)[2].Address)
		err := f.readAfterStateTransfer(timestamp)
		f.requireTrue(err == nil, "the read of snapshot %d failed: %v", timestamp, err)
		f.closeSnapshot(timestamp)
	})
}

func TestKnownIssueReplicaThatMissedASnapshotCannotServeIt(t *testing.T) {
	runWithShortLog(t, func(f *fixture) {
		f.IsolateNodes(f.GetGroup(0)[2].Address)
		timestamp := f.openSnapshot()
		knownbug.ExpectFailure(f.t, "A snapshot can expire although one replica has not restarted", f.readAfterStateTransfer(timestamp))
		f.closeSnapshot(timestamp)
	})
}
