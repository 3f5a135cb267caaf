package node

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryInterval = 100 * time.Millisecond

// retryingFS turns a full disk into a stalled one: an operation that fails for lack of space is
// repeated until it succeeds. The replica transfers leadership as for any stall, its peers stay
// available, and it resumes once there is free space. A failed sync is never repeated, because the
// kernel may have dropped the dirty pages.
type retryingFS struct {
	vfs.FS
	logger      *slog.Logger
	waiterCount atomic.Int64
}

func (r *retryingFS) isFull() bool { return r.waiterCount.Load() > 0 }

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (r *retryingFS) retry(operation func() error) error {
	err := operation()
	if !isOutOfSpace(err) {
		return err
	}
	if r.waiterCount.Add(1) == 1 {
		r.logger.Error("disk is full; waiting for free space", "error", err)
	}
	for isOutOfSpace(err) {
		time.Sleep(fullDiskRetryInterval)
		err = operation()
	}
	if r.waiterCount.Add(-1) == 0 {
		r.logger.Info("disk has free space again")
	}
	return err
}

func (r *retryingFS) retryOpen(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := r.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &retryingFile{File: file, fs: r}, nil
}

func (r *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.retryOpen(func() (vfs.File, error) { return r.FS.Create(name, category) })
}

func (r *retryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return r.retryOpen(func() (vfs.File, error) { return r.FS.OpenReadWrite(name, category, options...) })
}

func (r *retryingFS) Link(oldName, newName string) error {
	return r.retry(func() error { return r.FS.Link(oldName, newName) })
}

func (r *retryingFS) Rename(oldName, newName string) error {
	return r.retry(func() error { return r.FS.Rename(oldName, newName) })
}

func (r *retryingFS) MkdirAll(path string, mode os.FileMode) error {
	return r.retry(func() error { return r.FS.MkdirAll(path, mode) })
}

func (r *retryingFS) Unwrap() vfs.FS { return r.FS }

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

// Write continues after a partial write.
func (f *retryingFile) Write(data []byte) (totalLength int, err error) {
	err = f.fs.retry(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return err
	})
	return totalLength, err
}

// WriteAt repeats a partial write whole, which keeps it aligned.
func (f *retryingFile) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.fs.retry(func() (err error) {
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}
