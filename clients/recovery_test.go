package clients_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// TestRecovery destroys a cluster under the load of each client, and restores it at the same addresses with its credentials.
func TestRecovery(t *testing.T) {
	requireTools(t)
	for name, commandLine := range map[string]string{"node": "node node/dist/test/buyers.js", "python": "python python/tests/buyers.py threads"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
			config, directory := source.GetConfig(), filepath.Join(t.TempDir(), "backup")
			openStore(t, config)
			reports, stopBuyers := startBuyers(t, config, commandLine)
			reports.waitForMore(t, progressCount, "committed")
			_, err := backup.Create(t.Context(), config, backup.Location{Path: directory}, backup.Options{})
			requireSuccess(t, errors.Join(err, source.Kill(config.GetAllNodes()...)))

			opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
			requireSuccess(t, err)
			layout := clusterfile.Layout{BasePort: config.Nodes[0].HTTPPort, SourceCredentials: config.CredentialsDirectory}
			config, err = opened.Restore(t.Context(), t.TempDir(), backup.RestoreOptions{Layout: layout})
			requireSuccess(t, err)
			clustertest.StartExisting(t, config.Path)
			reports.waitForMore(t, progressCount, "committed")
			stopBuyers()
		})
	}
}
