package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/kv"
)

// requireSnapshotRow requires the empty row that openSnapshot has written.
func (f *fixture) requireSnapshotRow(timestamp uint64) {
	isDone, options := false, session.AtSnapshot(session.Options{Timeout: waitTimeout / 2}, timestamp)
	f.client.GetSession().Read(options, []string{"key"}, func(result session.ReadResult, err error) {
		isDone = true
		f.requireTrue(err == nil && result.Rows[0].Exists() && len(result.Rows[0].Value) == 0, "rows are %+v with error %v, expected an empty value", result.Rows, err)
	})
	f.waitUntil("the read returns", func() bool { return isDone })
}

func TestSnapshotSurvivesAStateTransferToItsLastReplica(t *testing.T) {
	c := newDefaultConfig(1)
	c.Cluster.Options.CheckpointInterval, c.Cluster.Options.RetainedLogBytes = 100*time.Millisecond, 1
	runScenario(t, c, func(f *fixture) {
		timestamp, group := f.openSnapshot(), f.GetGroup(0)
		partition := f.IsolateNodes(group[2].Address)
		for range 10 {
			f.commitOperations(0, kv.Put("key", []byte(f.NewTransactionID(0))))
			f.RunFor(300 * time.Millisecond)
		}
		partition.Remove()
		f.waitUntil("the replica has installed a state transfer", func() bool { return group[2].GetStatus().StateTransferInstallCount > 0 })
		for _, node := range group[:2] {
			node.Crash()
			node.Start()
			f.AwaitReadiness()
			f.waitUntil("the restarted replica 0 leads", func() bool { return f.FindLeader(0) == group[0] })
			f.requireSnapshotRow(timestamp)
		}
		f.closeSnapshot(timestamp)
	})
}
