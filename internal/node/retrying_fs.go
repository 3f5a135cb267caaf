package node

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

// retryingFS turns a shortage of disk space or descriptors into a stalled disk: an operation that
// fails for either reason is repeated until it succeeds. The replica transfers leadership as for any
// stall, its peers stay available, and it resumes after the shortage. A failed sync is never
// repeated, because the kernel may have dropped the dirty pages.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
	// The counts of the operations that wait for each resource.
	spaceWaiterCount, descriptorWaiterCount atomic.Int64
}

func (r *retryingFS) isFull() bool { return r.spaceWaiterCount.Load() > 0 }

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// retryOperation returns the first result of operation that does not report a shortage.
func (r *retryingFS) retryOperation(operation func() error) error {
	for err := operation(); ; {
		switch {
		case isOutOfSpace(err):
			err = r.waitForResource(err, operation, isOutOfSpace, &r.spaceWaiterCount, "disk is full; waiting for free space")
		case isOutOfDescriptors(err):
			err = r.waitForResource(err, operation, isOutOfDescriptors, &r.descriptorWaiterCount, "too many open files; waiting for a free descriptor")
		default:
			return err
		}
	}
}

// waitForResource repeats operation, which has failed with firstErr, while isShortage holds for its error.
func (r *retryingFS) waitForResource(firstErr error, operation func() error, isShortage func(error) bool, waiterCount *atomic.Int64, message string) (err error) {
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

// retryWithResult is retryOperation for an operation that has a result.
func retryWithResult[T any](r *retryingFS, operation func() (T, error)) (result T, err error) {
	err = r.retryOperation(func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

func (r *retryingFS) retryOpenForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryWithResult(r, open)
	if err != nil {
		return nil, err
	}
	return &retryingFile{File: file, fs: r}, nil
}

func (r *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.retryOpenForWriting(func() (vfs.File, error) { return r.FS.Create(name, category) })
}

func (r *retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return r.retryOpenForWriting(func() (vfs.File, error) { return r.FS.OpenReadWrite(name, category, options...) })
}

func (r *retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryWithResult(r, func() (vfs.File, error) { return r.FS.Open(name, options...) })
}

func (r *retryingFS) OpenDir(name string) (vfs.File, error) {
	return retryWithResult(r, func() (vfs.File, error) { return r.FS.OpenDir(name) })
}

func (r *retryingFS) List(directory string) ([]string, error) {
	return retryWithResult(r, func() ([]string, error) { return r.FS.List(directory) })
}

func (r *retryingFS) Lock(name string) (io.Closer, error) {
	return retryWithResult(r, func() (io.Closer, error) { return r.FS.Lock(name) })
}

func (r *retryingFS) RemoveAll(path string) error {
	return r.retryOperation(func() error { return r.FS.RemoveAll(path) })
}

func (r *retryingFS) Link(oldName, newName string) error {
	return r.retryOperation(func() error { return r.FS.Link(oldName, newName) })
}

func (r *retryingFS) Rename(oldName, newName string) error {
	return r.retryOperation(func() error { return r.FS.Rename(oldName, newName) })
}

func (r *retryingFS) MkdirAll(path string, mode os.FileMode) error {
	return r.retryOperation(func() error { return r.FS.MkdirAll(path, mode) })
}

func (r *retryingFS) Unwrap() vfs.FS { return r.FS }

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

// checkDeleted replaces the shortage err with a final error if the file has been deleted. Until it is closed, such
// a file occupies the space that its write would wait for.
func (f *retryingFile) checkDeleted(err error) error {
	if !isOutOfSpace(err) {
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
	err = f.fs.retryOperation(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return f.checkDeleted(err)
	})
	return totalLength, err
}

// WriteAt repeats a partial write whole, which keeps it aligned.
func (f *retryingFile) WriteAt(data []byte, offset int64) (int, error) {
	return retryWithResult(f.fs, func() (int, error) { return f.File.WriteAt(data, offset) })
}
