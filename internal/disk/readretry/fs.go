// Package readretry reports a read that keeps failing with EIO as damage, as a failed checksum would.
package readretry

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	attemptCount  = 3
	retryInterval = 10 * time.Millisecond
)

// FS repeats the reads of each file that is opened only for reading. It changes no error of a write or a sync, which is no evidence against stored data.
type FS struct {
	vfs.FS
	// CorruptionErr is wrapped by the error of the last attempt.
	CorruptionErr error
}

func retryRead[T any](corruptionErr error, read func() (T, error)) (result T, err error) {
	for attempt := 1; ; attempt++ {
		if result, err = read(); err == nil || !errors.Is(err, syscall.EIO) {
			return result, err
		}
		if attempt == attemptCount {
			return result, fmt.Errorf("%w: %d reads have failed: %w", corruptionErr, attemptCount, err)
		}
		time.Sleep(retryInterval)
	}
}

// Open implements vfs.FS.
func (f FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := retryRead(f.CorruptionErr, func() (vfs.File, error) { return f.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return &file{File: opened, corruptionErr: f.CorruptionErr}, nil
}

// Unwrap implements vfs.FS.
func (f FS) Unwrap() vfs.FS { return f.FS }

type file struct {
	vfs.File
	corruptionErr error
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return retryRead(f.corruptionErr, func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Read continues after a partial read, which has advanced the offset.
func (f *file) Read(buffer []byte) (totalLength int, err error) {
	return retryRead(f.corruptionErr, func() (int, error) {
		length, err := f.File.Read(buffer[totalLength:])
		totalLength += length
		return totalLength, err
	})
}
