package node_test

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

// requireBackupContinues extends the stored continuous backup of the stored cluster, and restores it. It is in this
// package because two tests that start the same stored cluster would share its markers.
func (f *fixture) requireBackupContinues(name string) {
	location := backup.Location{Path: f.t.TempDir()}
	f.requireSuccess(os.CopyFS(location.Path, os.DirFS("../ops/backup/testdata/"+name)))
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	// A periodic copy would hide a log that cannot be continued.
	const century = 100 * 365 * 24 * time.Hour
	var storedPoint backup.RestorePoint
	err := backup.Follow(ctx, f.GetConfig(), location, backup.FollowOptions{
		CopyInterval: century,
		OnNewCopy:    func(reason string) { f.t.Errorf("a new full copy begins because %s, expected a continued log", reason) },
		OnRestorePoint: func(point backup.RestorePoint) {
			if storedPoint.Timestamp == 0 {
				storedPoint = point
			} else if point.Timestamp > storedPoint.Timestamp {
				cancel()
			}
		},
	})
	if !errors.Is(err, context.Canceled) {
		f.t.Fatalf("the follower ended with %v, expected a restore point", err)
	}
	report, err := backup.Verify(f.ctx, location)
	f.requireSuccess(err)
	opened, err := backup.Open(f.ctx, location)
	f.requireSuccess(errors.Join(err, report.Damage))
	defer opened.Close()
	ports, err := cluster.ReservePorts(3 * clusterfile.PortsPerNode)
	f.requireSuccess(err)
	f.t.Cleanup(ports.Release)
	config, err := opened.Restore(f.ctx, f.t.TempDir(), backup.RestoreOptions{Layout: clusterfile.Layout{ShardCount: 1, BasePort: ports.BasePort}})
	f.requireSuccess(err)
	restored := clienttest.Open(f.t, clustertest.StartExisting(f.t, config.Path).GetConfig().Path)
	clienttest.RequireFormat2Content(f.t, restored)
	clienttest.RequireCounter(f.t, restored, "in-doubt/7", 1000)
}
