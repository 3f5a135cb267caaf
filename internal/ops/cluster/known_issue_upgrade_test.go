package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// The cluster file gives no evidence, as on a read-only mount: another volume appears at the same path.
func TestKnownIssueOutdatedDirectoriesOfFormat3PassTheUpgrade(t *testing.T) {
	t.Parallel()
	i, earlierCopy := newInstallation(t, 1, 1), t.TempDir()
	dataDirectory := filepath.Join(i.directory, "data")
	i.runAndStop()
	requireNoError(t, os.CopyFS(earlierCopy, os.DirFS(dataDirectory)))
	i.runAndStop()
	requireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(earlierCopy))))
	// A release of format 3 has no records. Under systemd, the output of a node is not in the cluster directory.
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(i.directory, "directories")), os.RemoveAll(filepath.Join(i.directory, "logs"))))
	i.setFormat3Identities()
	var violation error
	if node.CheckStart(i.config, i.config.GetAllNodes()) == nil {
		i.requireCommand("up")
		i.waitUntilAllReady()
		violation = errors.New("the shard serves from directories that lack a commit, expected a refusal")
	}
	knownbug.ExpectFailure(t, "Outdated directories of formats 1 to 3 can pass", violation)
}
