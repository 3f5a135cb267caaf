package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestStoreWithoutLogDoesNotWaitForTheLastShard(t *testing.T) {
	t.Parallel()
	f := createStoppedFixture(t, clusterfile.Layout{ShardCount: 2})
	f.requireSuccess(f.Start(0, 1, 2))
	f.requireSuccess(f.WaitUntilServing(f.ctx, 0, 1, 2))
	f.waitForStatus(2, "has applied an entry", func(status admin.Status) bool { return status.AppliedIndex > 0 })
	// SIGKILL leaves the store without a checkpoint, and SIGTERM with one.
	for _, stopNode := range []func() error{func() error { return f.Kill(2) }, func() error { return f.Stop(2) }} {
		f.requireSuccess(stopNode())
		f.requireSuccess(os.RemoveAll(filepath.Join(f.getDataDirectory(2), node.LogDirectoryName)))
		f.requireSuccess(f.Start(2))
		f.waitForStatus(2, "has rejoined", func(status admin.Status) bool { return status.IsReady && status.HasRejoined })
	}
}
