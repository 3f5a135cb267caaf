package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestRetentionCountsPaddingOfSmallEntries(t *testing.T) {
	const retainedCount, blockBytes = 20, 4096
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: retainedCount * blockBytes}})
	g.nodes[2].Crash()
	g.commitKeys(10 * retainedCount)
	g.RunFor(time.Second)
	// LogBytes counts less than 256 bytes for each of these entries.
	if actual, limit := g.nodes[0].GetStatus().LogBytes, 2*retainedCount*256; actual > limit {
		t.Errorf("LogBytes is %d, expected at most %d", actual, limit)
	}
}
