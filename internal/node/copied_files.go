package node

import (
	"context"
	"log/slog"
	"os"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// syncConfiguration makes the files durable that the next start needs: the binary, the cluster file, the
// credentials and otherPaths. Operators copy them without a sync, and a power loss would leave them empty.
// It syncs later copies in the background, until ctx ends.
func syncConfiguration(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger, otherPaths ...string) {
	var syncer fileutil.Syncer
	executable, _ := os.Executable() // An empty path is skipped.
	hasFailed := false
	syncFiles := func() {
		err := syncer.SyncTrees(slices.Concat(cluster.ListConfigurationFiles(), otherPaths, []string{executable})...)
		if err != nil && !hasFailed {
			logger.Warn("cannot sync the configuration; a power loss could damage it", "error", err)
		}
		hasFailed = err != nil
	}
	syncFiles()
	go func() {
		for retry.Sleep(ctx, maintenanceInterval) == nil {
			syncFiles()
		}
	}()
}
