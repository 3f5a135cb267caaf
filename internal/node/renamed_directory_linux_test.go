package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/wire"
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
		paths, err := filepath.Glob(filepath.Join(f.GetConfig().GetDirectory(), "directories", "*.record"))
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

// The test exchanges two names, because a mount needs privileges.
func TestNodeWaitsUntilItsReplacedSubdirectoryReturns(t *testing.T) {
	f := startFixture(t)
	const address = 1
	hasExited := func() bool { return len(f.FilterRunning([]wire.Address{address}, true)) == 0 }
	for _, name := range []string{node.LogDirectoryName, node.StoreDirectoryName} {
		f.waitUntilReady(address)
		path := filepath.Join(f.getDataDirectory(address), name)
		exchangeDirectories := func() error {
			return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".other", unix.RENAME_EXCHANGE)
		}
		f.requireSuccess(errors.Join(os.Mkdir(path+".other", 0o700), exchangeDirectories()))
		// The node exits instead if the replacement interrupts Pebble's creation of a manifest.
		f.waitUntil("the node reports the replacement of "+name+", or exits", func() bool {
			status, _ := f.GetStatus(f.ctx, address) // A failed call has no reason.
			return hasExited() || strings.Contains(status.Reason, "a mount or a rename has replaced")
		})
		f.requireSuccess(exchangeDirectories())
		f.waitUntil("the node is ready on the original", func() bool {
			if hasExited() {
				f.requireSuccess(f.Start(address))
			}
			status, err := f.GetStatus(f.ctx, address)
			return err == nil && status.IsReady
		})
		if _, err := os.Stat(filepath.Join(f.getDataDirectory(address), node.CorruptDirectoryName)); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("after the replacement of %s, stat of the quarantine directory returned %v, expected os.ErrNotExist", name, err)
		}
	}
	f.verifyBalances()
}
