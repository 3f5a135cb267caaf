package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

const shortageRetryInterval = 100 * time.Millisecond

// RetryingFS turns a shortage of disk space or descriptors into a stalled disk: an operation that
// fails for either reason is repeated until it succeeds. The replica transfers leadership as for any
// stall, its peers stay available, and it resumes after the shortage. A failed sync is never
// repeated, because the kernel may have dropped the dirty pages.
type RetryingFS struct {
	vfs.FS
	logger *slog.Logger
	// The counts of the operations that wait for each resource.
	spaceWaiterCount, descriptorWaiterCount atomic.Int64
}

// NewRetryingFS wraps inner.
func NewRetryingFS(inner vfs.FS, logger *slog.Logger) *RetryingFS {
	return &RetryingFS{FS: inner, logger: logger}
}

// IsFull reports whether an operation waits for free space.
func (r *RetryingFS) IsFull() bool { return r.spaceWaiterCount.Load() > 0 }

// IsOutOfSpace reports whether err is that of a full disk or quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// RetryOperation returns the first result of operation that does not report a shortage.
func (r *RetryingFS) RetryOperation(operation func() error) error {
	for err := operation(); ; {
		switch {
		case IsOutOfSpace(err):
			err = r.waitForResource(err, operation, IsOutOfSpace, &r.spaceWaiterCount, "disk is full; waiting for free space")
		case isOutOfDescriptors(err):
			err = r.waitForResource(err, operation, isOutOfDescriptors, &r.descriptorWaiterCount, "too many open files; waiting for a free descriptor")
		default:
			return err
		}
	}
}

// waitForResource repeats operation, which has failed with firstErr, while isShortage holds for its error.
func (r *RetryingFS) waitForResource(firstErr error, operation func() error, isShortage func(error) bool, waiterCount *atomic.Int64, message string) (err error) {
	if waiterCount.Add(1) == 1 {
		r.logger.Error(message, "error", firstErr)
	}
	_ = retry.RunUntilSuccess(context.Background(), shortageRetryInterval, func() error { // It fails only when its context ends.
		if err = operation(); isShortage(err) {
			return err
		}
		return nil
	})
	if waiterCount.Add(-1) == 0 {
		r.logger.Info("file operations have resumed", "previous_error", firstErr)
	}
	return err
}

// RetryWithResult is RetryOperation for an operation that has a result.
func RetryWithResult[T any](r *RetryingFS, operation func() (T, error)) (result T, err error) {
	err = r.RetryOperation(func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

func (r *RetryingFS) retryOpenForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := RetryWithResult(r, open)
	if err != nil {
		return nil, err
	}
	return &retryingFile{File: file, fs: r}, nil
}

// Create implements vfs.FS.
func (r *RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.retryOpenForWriting(func() (vfs.File, error) { return r.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (r *RetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return r.retryOpenForWriting(func() (vfs.File, error) { return r.FS.OpenReadWrite(name, category, options...) })
}

// Open implements vfs.FS.
func (r *RetryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return RetryWithResult(r, func() (vfs.File, error) { return r.FS.Open(name, options...) })
}

// OpenDir implements vfs.FS.
func (r *RetryingFS) OpenDir(name string) (vfs.File, error) {
	return RetryWithResult(r, func() (vfs.File, error) { return r.FS.OpenDir(name) })
}

// List implements vfs.FS.
func (r *RetryingFS) List(directory string) ([]string, error) {
	return RetryWithResult(r, func() ([]string, error) { return r.FS.List(directory) })
}

// Lock implements vfs.FS.
func (r *RetryingFS) Lock(name string) (io.Closer, error) {
	return RetryWithResult(r, func() (io.Closer, error) { return r.FS.Lock(name) })
}

// RemoveAll implements vfs.FS.
func (r *RetryingFS) RemoveAll(path string) error {
	return r.RetryOperation(func() error { return r.FS.RemoveAll(path) })
}

// Link implements vfs.FS.
func (r *RetryingFS) Link(oldName, newName string) error {
	return r.RetryOperation(func() error { return r.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (r *RetryingFS) Rename(oldName, newName string) error {
	return r.RetryOperation(func() error { return r.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (r *RetryingFS) MkdirAll(path string, mode os.FileMode) error {
	return r.RetryOperation(func() error { return r.FS.MkdirAll(path, mode) })
}

// Unwrap implements vfs.FS.
func (r *RetryingFS) Unwrap() vfs.FS { return r.FS }

type retryingFile struct {
	vfs.File
	fs *RetryingFS
}

// checkDeleted replaces the shortage err with a final error if the file has been deleted. Until it is closed, such
// a file occupies the space that its write would wait for.
func (f *retryingFile) checkDeleted(err error) error {
	if !IsOutOfSpace(err) {
		return err
	}
	if info, statErr := f.Stat(); statErr == nil {
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && status.Nlink == 0 {
			return fmt.Errorf("write %s: the disk is full, and the file has been deleted", info.Name())
		}
	}
	return err
}

// Write continues after a partial write.
func (f *retryingFile) Write(data []byte) (totalLength int, err error) {
	err = f.fs.RetryOperation(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return f.checkDeleted(err)
	})
	return totalLength, err
}

// WriteAt repeats a partial write whole, which keeps it aligned.
func (f *retryingFile) WriteAt(data []byte, offset int64) (int, error) {
	return RetryWithResult(f.fs, func() (int, error) { return f.File.WriteAt(data, offset) })
}
