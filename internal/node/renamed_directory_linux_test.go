package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/node"
)

func (f *fixture) listTables(dataDirectory string) []string {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, node.StoreDirectoryName, "tables", "*.sst"))
	f.requireSuccess(err)
	return paths
}

// The test uses a rename, because a mount needs privileges.
func TestRunningNodesWriteNothingToReplacementsOfTheirDirectories(t *testing.T) {
	const originalSuffix = ".original"
	f := startFixture(t)
	nodes := f.GetConfig().GetAllNodes()
	// A node exits if its directory is replaced before its join.
	f.waitUntil("all nodes have recorded their joins", func() bool {
		paths, err := filepath.Glob(filepath.Join(f.GetConfig().GetDirectory(), "directories", "*.json"))
		return err == nil && len(paths) == len(nodes)
	})
	for _, address := range nodes {
		path := f.getDataDirectory(address)
		f.requireSuccess(errors.Join(os.Rename(path, path+originalSuffix), os.Mkdir(path, 0o700)))
	}
	for _, address := range nodes {
		originalPath := f.getDataDirectory(address) + originalSuffix
		earlierTables := f.listTables(originalPath)
		f.waitUntil(originalPath+" has a new table", func() bool {
			return slices.ContainsFunc(f.listTables(originalPath), func(path string) bool { return !slices.Contains(earlierTables, path) })
		})
	}
	f.waitForCommits()
	f.requireSuccess(f.Kill(nodes...))
	for _, address := range nodes {
		// The removal fails unless the replacement is still empty.
		path := f.getDataDirectory(address)
		f.requireSuccess(errors.Join(os.Remove(path), os.Rename(path+originalSuffix, path)))
	}
	f.requireSuccess(f.Start(nodes...))
	f.verifyBalances()
	for _, address := range nodes {
		if corruptionCount := f.waitUntilReady(address).Process.Corruptions; corruptionCount != 0 {
			t.Errorf("node %v found %d corruptions, expected 0", address, corruptionCount)
		}
	}
}
