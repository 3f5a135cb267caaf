package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
)

// GuardedFS is the file system of one event loop. It fails the operations on paths once a mount or a rename has replaced the
// directory of the log or the store, whose open files stay in the original. The files would otherwise be split between the two.
type GuardedFS struct {
	vfs.FS

	// mutex guards the fields below.
	mutex sync.Mutex
	// directories stay open, so that their inode numbers cannot be reused.
	directories []*os.File
	// replacementErr is the first error of findReplacement.
	replacementErr error
}

// GuardDirectories requires each of paths, and no other, to resolve to its current directory from now on.
func (g *GuardedFS) GuardDirectories(paths ...string) error {
	g.ReleaseDirectories()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, path := range paths {
		directory, err := os.Open(path)
		if err != nil {
			return err
		}
		g.directories = append(g.directories, directory)
	}
	return nil
}

// ReleaseDirectories ends the effect of GuardDirectories.
func (g *GuardedFS) ReleaseDirectories() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, directory := range g.directories {
		_ = directory.Close() // It was only read.
	}
	g.directories = nil
}

// findReplacement fails if the path of a guarded directory does not resolve to it now. A directory that was only
// deleted is left to the log and the store, which report missing files.
func (g *GuardedFS) findReplacement() error {
	g.mutex.Lock()
	directories := g.directories
	g.mutex.Unlock()
	for _, directory := range directories {
		current, err := os.Stat(directory.Name())
		original, originalErr := directory.Stat()
		if originalErr != nil {
			continue
		}
		status, hasStatus := original.Sys().(*syscall.Stat_t)
		isRenamed := errors.Is(err, fs.ErrNotExist) && hasStatus && status.Nlink > 0
		if isRenamed || err == nil && !os.SameFile(original, current) {
			return fmt.Errorf("a mount or a rename has replaced %s since the node opened it; undo that, or restart the node to run on the replacement",
				fileutil.ResolveDescriptorPaths(directory.Name()))
		}
	}
	return nil
}

// CheckDirectories is findReplacement, but keeps failing after the original has returned.
func (g *GuardedFS) CheckDirectories() error {
	err := g.findReplacement()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replacementErr = cmp.Or(g.replacementErr, err)
	return g.replacementErr
}

// WaitForOriginals returns once each guarded path resolves to its directory again, or ctx ends.
func (g *GuardedFS) WaitForOriginals(ctx context.Context) error {
	return retry.RunUntilSuccess(ctx, shortageRetryInterval, g.findReplacement)
}

// runGuarded also checks after operation, so that no success is reported for a file in a replacement.
func (g *GuardedFS) runGuarded(operation func() error) error {
	if err := g.CheckDirectories(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(g.CheckDirectories(), err)
}

func (g *GuardedFS) openGuarded(openFile func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	err := g.runGuarded(func() error {
		file, err := openFile()
		if err == nil {
			opened = file
		}
		return err
	})
	if err != nil && opened != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, err
}

// Create implements vfs.FS.
func (g *GuardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (g *GuardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

// Open implements vfs.FS.
func (g *GuardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.Open(name, options...) })
}

// Link implements vfs.FS.
func (g *GuardedFS) Link(oldName, newName string) error {
	return g.runGuarded(func() error { return g.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (g *GuardedFS) Rename(oldName, newName string) error {
	return g.runGuarded(func() error { return g.FS.Rename(oldName, newName) })
}

// Remove implements vfs.FS.
func (g *GuardedFS) Remove(name string) error {
	return g.runGuarded(func() error { return g.FS.Remove(name) })
}

// RemoveAll implements vfs.FS.
func (g *GuardedFS) RemoveAll(path string) error {
	return g.runGuarded(func() error { return g.FS.RemoveAll(path) })
}

// MkdirAll implements vfs.FS.
func (g *GuardedFS) MkdirAll(path string, mode os.FileMode) error {
	return g.runGuarded(func() error { return g.FS.MkdirAll(path, mode) })
}

// Unwrap implements vfs.FS.
func (g *GuardedFS) Unwrap() vfs.FS { return g.FS }
