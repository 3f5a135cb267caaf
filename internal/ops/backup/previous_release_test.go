package backup_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// startPreviousCluster returns a cluster of two shards that has the format and the nodes of the previous release.
func startPreviousCluster(t *testing.T) *clusterfile.Config {
	source, err := cluster.CreateTemporary(t.TempDir(), clusterfile.Layout{ShardCount: 2}, cluster.Options{Executable: clustertest.BuildPreviousExecutable(t)})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, source.Close()) })
	for _, node := range source.GetConfig().Nodes {
		requireNoError(t, datadir.WriteManifest(node.DataDirectory, datadir.Manifest{FormatVersion: format.PreviousVersion}))
	}
	nodes := source.GetConfig().GetAllNodes()
	requireNoError(t, source.Start(nodes...))
	requireNoError(t, source.WaitUntilServing(t.Context(), nodes...))
	return source.GetConfig()
}

func copyWithoutLog(t *testing.T, directory string) string {
	copied := copyDirectory(t, directory)
	for _, path := range findFiles(t, copied, "changes*") {
		requireNoError(t, os.Remove(path))
	}
	return copied
}

func TestBackupBeforeFinalizationRecordsItsDetails(t *testing.T) {
	t.Parallel()
	source, directory := startPreviousCluster(t), t.TempDir()
	checkIntactPartitionContinues(t, source)
	killFollower := startFollower(t, source, directory)
	waitForPoint(t, directory)
	killFollower()
	if output, err := exec.CommandContext(t.Context(), clustertest.BuildPreviousExecutable(t), "backup", directory, "--verify").CombinedOutput(); err != nil {
		t.Errorf("the previous release has error %v and output %q, expected it to accept the backup", err, output)
	}
	withoutLog := copyWithoutLog(t, directory)
	requireCommandOutput(t, false, "changes.json", "backup", withoutLog, "--verify")

	path := filepath.Join(withoutLog, "manifest.json")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, field := range []string{"continuous", "intact_partitions", "details_checksum"} {
		requireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte(field), []byte("x"+field), 1), 0o600))
		if _, err := backup.Open(t.Context(), backup.Location{Path: withoutLog}); !errors.Is(err, backup.ErrDamaged) {
			t.Errorf("error %v without the field %s, expected %v", err, field, backup.ErrDamaged)
		}
	}
}

func TestBackupOfThePreviousReleaseNamesWhatItDoesNotRecord(t *testing.T) {
	t.Parallel()
	source, directory := startPreviousCluster(t), t.TempDir()
	expireFirstPartition(t, clienttest.Open(t, source.Path))
	previous := exec.CommandContext(t.Context(), clustertest.BuildPreviousExecutable(t), "backup", directory, "--follow", "--cluster", source.Path)
	requireNoError(t, previous.Start())
	waitForPoint(t, directory)
	requireNoError(t, previous.Process.Kill())
	_ = previous.Wait() // It reports the signal.

	withoutLog := copyWithoutLog(t, directory)
	requireCommandOutput(t, true, "its files changes* are missing", "backup", withoutLog, "--verify")
	requireCommandOutput(t, true, "its files changes* are missing", "restore", withoutLog, t.TempDir())
	requireCommandOutput(t, true, "does not record which", "restore", directory, t.TempDir())
	var violation error
	if _, err := backup.Verify(t.Context(), backup.Location{Path: withoutLog}); err == nil {
		violation = errors.New("the backup without its log passes as a single one")
	}
	knownbug.ExpectFailure(t, "A backup that the previous release wrote lacks two facts", violation)
}
