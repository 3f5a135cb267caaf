package cluster_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// filterUnsynced returns those of paths that have dirty pages. It skips the test if the kernel cannot tell.
func filterUnsynced(t *testing.T, paths []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		file, err := os.Open(path)
		requireNoError(t, err)
		defer file.Close()
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skipf("cachestat needs Linux 6.5: %v", err)
		}
		return pages.Dirty == 0
	})
}

func TestNodesSyncCopiedFiles(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(newInstallation(t, 1, 1, "--tls").directory)))
	var paths []string
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	if len(filterUnsynced(t, paths)) == 0 {
		t.Skip("the file system has no dirty pages after a copy")
	}
	i := openInstallation(t, directory)
	i.requireCommand("up")
	if unsynced := filterUnsynced(t, paths); len(unsynced) > 0 {
		t.Errorf("the nodes serve, and %q are not synced", unsynced)
	}

	i.editFile("cluster.yaml")
	i.editFile("credentials/node.pem")
	// The kernel writes dirty pages by itself after 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	waitUntil(ctx, t, func() bool { return len(filterUnsynced(t, paths)) == 0 })
}
