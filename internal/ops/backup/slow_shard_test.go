package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// setShardDelay delays each message to or from a node of shard 1.
func setShardDelay(t *testing.T, source *cluster.Temporary, delay time.Duration) {
	for replica := range 3 {
		requireNoError(t, source.GetClient(wire.GetNodeAddress(1, replica)).SetFaults(t.Context(), admin.Faults{Network: transport.Faults{Delay: delay}}))
	}
}

// A barrier then takes 2 s, and the reading of the state over 1 s.
func TestSlowShardLeavesSelectableRestorePoints(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 2), t.TempDir()
	startFollower(t, source.GetConfig(), directory)
	waitForPoint(t, directory)
	setShardDelay(t, source, 200*time.Millisecond)
	start := time.Now()
	waitUntil(t, "restore points without a gap cover 3 s of the delay", func() bool {
		report, err := backup.Verify(t.Context(), backup.Location{Path: directory})
		requireNoError(t, err)
		return slices.ContainsFunc(report.Ranges, func(points backup.PointRange) bool {
			return min(points.Last.Sub(points.First), points.Last.Sub(start)) > 3*time.Second
		})
	})
}
