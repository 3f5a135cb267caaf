package fileutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// syncConcurrency lets the file system combine the flushes of several files.
const syncConcurrency = 8

// Syncer makes files durable that another program has written without a sync, as cp and rsync do.
// The zero value is ready for use by one goroutine.
type Syncer struct {
	// synced describes each file and directory as the last successful call found it.
	synced map[string]fs.FileInfo
}

// IsUnchanged reports whether previous and current describe one file with the same size and modification time.
func IsUnchanged(previous, current fs.FileInfo) bool {
	return os.SameFile(previous, current) && previous.Size() == current.Size() && previous.ModTime().Equal(current.ModTime())
}

// SyncTrees syncs each of paths, all that is below it, and the directories above it, except for what
// is unchanged since the last call. It skips what is absent, unreadable or on a read-only file system.
func (s *Syncer) SyncTrees(paths ...string) error {
	current := map[string]fs.FileInfo{}
	for _, path := range paths {
		if err := describeTree(path, current); err != nil && !isSkippable(err) {
			return err
		}
	}
	var changedPaths []string
	for path, info := range current {
		if previous := s.synced[path]; previous == nil || !IsUnchanged(previous, info) {
			changedPaths = append(changedPaths, path)
		}
	}
	if err := syncWithAncestors(changedPaths...); err != nil {
		return err
	}
	s.synced = current
	return nil
}

// describeTree adds root and the regular files and directories below it to infos.
func describeTree(root string, infos map[string]fs.FileInfo) error {
	info, err := os.Stat(root)
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return err
	}
	if infos[root] = info; !info.IsDir() {
		return nil
	}
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		if err := describeTree(filepath.Join(root, entry.Name()), infos); err != nil && !isSkippable(err) {
			return err
		}
	}
	return err
}

// MakeDirectory is os.MkdirAll with a durable result.
func MakeDirectory(path string, mode fs.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncWithAncestors(path)
}

func syncWithAncestors(paths ...string) error {
	uniquePaths := map[string]bool{}
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		for ; !uniquePaths[path]; path = filepath.Dir(path) {
			uniquePaths[path] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for path := range uniquePaths {
		group.Go(func() error { return syncIfPossible(path) })
	}
	return group.Wait()
}

func syncIfPossible(path string) error {
	if err := SyncDirectory(path); err != nil && !isSkippable(err) {
		return fmt.Errorf("make %s durable: %w", path, err)
	}
	return nil
}

// isSkippable is true for EINVAL because a file system without fsync returns it.
func isSkippable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) ||
		errors.Is(err, syscall.ELOOP)
}
