package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
)

// guardedFS is the file system of one event loop. It fails the operations on paths once a mount or a rename has replaced the
// directory of the log or the store, whose open files stay in the original. The files would otherwise be split between the two.
type guardedFS struct {
	vfs.FS

	// mutex guards the fields below.
	mutex sync.Mutex
	// directories stay open, so that their inode numbers cannot be reused.
	directories []*os.File
	// replacementErr is the first error of findReplacement.
	replacementErr error
}

// guardDirectories requires each of paths, and no other, to resolve to its current directory from now on.
func (g *guardedFS) guardDirectories(paths ...string) error {
	g.releaseDirectories()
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

func (g *guardedFS) releaseDirectories() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, directory := range g.directories {
		_ = directory.Close() // It was only read.
	}
	g.directories = nil
}

// findReplacement fails if the path of a guarded directory does not resolve to it now. A directory that was only
// deleted is left to the log and the store, which report missing files.
func (g *guardedFS) findReplacement() error {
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

// checkDirectories is findReplacement, but keeps failing after the original has returned.
func (g *guardedFS) checkDirectories() error {
	err := g.findReplacement()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replacementErr = cmp.Or(g.replacementErr, err)
	return g.replacementErr
}

// runGuarded also checks after operation, so that no success is reported for a file in a replacement.
func (g *guardedFS) runGuarded(operation func() error) error {
	if err := g.checkDirectories(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(g.checkDirectories(), err)
}

func (g *guardedFS) openGuarded(openFile func() (vfs.File, error)) (vfs.File, error) {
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

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g *guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.Open(name, options...) })
}

func (g *guardedFS) Link(oldName, newName string) error {
	return g.runGuarded(func() error { return g.FS.Link(oldName, newName) })
}

func (g *guardedFS) Rename(oldName, newName string) error {
	return g.runGuarded(func() error { return g.FS.Rename(oldName, newName) })
}

func (g *guardedFS) Remove(name string) error {
	return g.runGuarded(func() error { return g.FS.Remove(name) })
}

func (g *guardedFS) RemoveAll(path string) error {
	return g.runGuarded(func() error { return g.FS.RemoveAll(path) })
}

func (g *guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return g.runGuarded(func() error { return g.FS.MkdirAll(path, mode) })
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

// stopLoopOnReplacement detects a replacement while loop only writes to open files. It returns when loop has stopped.
func (g *guardedFS) stopLoopOnReplacement(loop *eventLoop) {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-loop.stopped:
			return
		case <-ticks:
			if err := g.checkDirectories(); err != nil {
				loop.requestStop(err)
			}
		}
	}
}

// runGuardedLoop is runLoop, which it repeats once a replaced directory has returned. An exit would let a service manager
// restart the node on the replacement, which counts as a lost disk if it is outdated.
func (n *node) runGuardedLoop(ctx context.Context) error {
	for {
		guard := &guardedFS{FS: n.fs}
		err := n.runLoop(ctx, guard)
		// After a replacement, err may report corruption although the original is intact.
		replacementErr := guard.checkDirectories()
		if replacementErr != nil {
			n.Logger.Error("the replica has stopped until its directory returns", "error", replacementErr)
			n.replacementReason.Store(new(replacementErr.Error()))
			err = retry.RunUntilSuccess(ctx, shortageRetryInterval, guard.findReplacement)
			n.replacementReason.Store(nil)
		}
		guard.releaseDirectories()
		if replacementErr == nil || err != nil {
			return err
		}
	}
}
