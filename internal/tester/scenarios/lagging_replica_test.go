package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

var cutReaders = map[string]func(*simulator.Client) *call{
	"snapshot": func(client *simulator.Client) *call { return client.AuditSnapshot("") },
	"backup":   (*simulator.Client).Backup,
}

// Rule: a cut is not lost merely because no replica has applied its open record.
//
// The leader restarts before its followers have learned that the record is committed.
func TestRuleOpenCutSurvivesReplicasThatLag(t *testing.T) {
	for name, startRead := range cutReaders {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(1), func(f *fixture) {
				f.createStock(0, 10)
				leader := f.FindLeader(0)
				captures, pages := f.DeferMessages(simcluster.MatchName("cut-capture-request")), f.DeferMessages(simcluster.MatchName("cut-scan-request"))
				read := startRead(f.AddClient(0))
				f.waitForMessage(captures)
				commitNotices := f.DropMessages(simcluster.MatchFrom(leader.Address), simcluster.MatchName("MsgApp", "MsgHeartbeat"),
					func(message *simcluster.Message) bool {
						return replica.DescribeMessage(message.Payload).EntryCount == 0
					})
				captures.Release()
				f.waitForMessage(pages)
				leader.LosePower()
				leader.Start()
				commitNotices.Remove()
				pages.Release()
				f.AwaitCalls(read)
				f.requireTrue(read.Err == nil, "the read failed: %v", read.Err)
			})
		})
	}
}

// Rule: a client learns that a cut is closed without waiting for its own timeout.
func TestRuleClosedCutEndsItsReads(t *testing.T) {
	runScenario(t, newConfig(1), func(f *fixture) {
		f.createStock(0, 10)
		pages, client := f.DropMessages(simcluster.MatchName("cut-scan-request", "cut-renew-request")), f.AddClient(0)
		client.Timeout = 5 * time.Minute
		backup := client.Backup()
		f.RunFor(cut.OpenCutTimeout + time.Second)
		pages.Remove()
		f.RunUntil(time.Minute, func() bool { return backup.IsDone })
		f.requireTrue(errors.Is(backup.Err, simulator.ErrBackupFailed), "the backup of a closed cut has the error %v, expected ErrBackupFailed", backup.Err)
	})
}
