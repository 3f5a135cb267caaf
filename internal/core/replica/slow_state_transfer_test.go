package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// A chunk takes long to read if its rows follow a large range of deleted keys.
func TestStateTransferOutlastsSlowChunkRead(t *testing.T) {
	g := startGroup(t, simcluster.Config{ReadLatency: time.Minute, CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	follower := g.nodes[2]
	follower.Crash()
	follower.WipeDisk()
	g.commitKeys(50)
	g.RunFor(5 * time.Second)
	follower.Start()
	g.waitUntil("the state transfer is installed", 5*time.Minute, func() bool { return follower.GetStatus().StateTransferInstallCount > 0 })
	if sendCount := g.nodes[0].GetStatus().StateTransferSendCount; sendCount != 1 {
		t.Errorf("%d state transfers, expected 1", sendCount)
	}
}
