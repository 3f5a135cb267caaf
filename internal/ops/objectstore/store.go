// Package objectstore stores named objects in a local directory or below a prefix of an S3 bucket.
//
// An object is written whole and atomically, and is durable when Put returns. It cannot be appended to or renamed.
// A name is a relative path with slashes.
package objectstore

import (
	"context"
	"errors"
	"io"
	"strings"
)

var (
	// ErrConflict means that an object does not have the version that a conditional Put expects.
	ErrConflict = errors.New("another program has created, changed or deleted the object")
	// ErrUnavailable means that a request has failed repeatedly. It says nothing about the object, and a failed Put may have taken effect.
	ErrUnavailable = errors.New("object storage request failed")
	// ErrThrottled accompanies ErrUnavailable if the server has asked for a lower request rate.
	ErrThrottled = errors.New("throttled")
	// ErrLocked means that another process has the writer lock.
	ErrLocked = errors.New("another command is writing it")
	// ErrPinned means that a reader has pinned an object.
	ErrPinned = errors.New("a reader has pinned the object")
)

// Version identifies one content of an object.
type Version string

// The conditions of Put that are not the version of an object.
const (
	Absent     Version = ""
	AnyVersion Version = "*"
)

// Entry is an object or a subdirectory.
type Entry struct {
	// Name is relative to the listed directory.
	Name        string
	IsDirectory bool
	Version     Version
}

// Store is safe for concurrent use.
type Store interface {
	// Open fails with fs.ErrNotExist if the object is absent. The reader returns the bytes of one version, and io.EOF only after all of them.
	Open(ctx context.Context, name string) (io.ReadCloser, Version, error)
	// Put fails with ErrConflict unless the object has the expected version, or may succeed if it already has this content.
	// The caller must have acquired the writer lock. Put fails once the store has detected its loss.
	Put(ctx context.Context, name string, content []byte, expected Version) (Version, error)
	// List returns the entries directly in directory, sorted by name. The root is "". An absent subdirectory is empty.
	List(ctx context.Context, directory string) ([]Entry, error)
	// Delete ignores absent objects. A subdirectory disappears with its last object.
	Delete(ctx context.Context, names ...string) error

	// LockWriter fails with ErrLocked while another live process has the lock.
	LockWriter(ctx context.Context) (WriterLock, error)
	// Pin makes ExcludePins fail for an existing object until unpin is called. It has no effect without the permission for that.
	Pin(ctx context.Context, name string) (unpin func())
	// ExcludePins fails with ErrPinned if the object is pinned. A Pin before release may or may not wait for it.
	ExcludePins(ctx context.Context, name string) (release func(), _ error)

	// GetPath returns the path or URL of name, for messages.
	GetPath(name string) string
}

// WriterLock is the right to modify a store. A paused process can lose it unnoticed, so only a conditional Put excludes other writers.
type WriterLock interface {
	// Confirm fails if the lock is lost.
	Confirm(ctx context.Context) error
	Release()
}

const s3Scheme = "s3://"

// IsRemote reports whether location names object storage.
func IsRemote(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// Open returns the store at location, which is a local path or s3://BUCKET/PREFIX. It sends no request and creates nothing.
func Open(location string) (Store, error) {
	if IsRemote(location) {
		return openBucket(location)
	}
	return &directoryStore{root: location}, nil
}

// ReadObject returns the whole content of an object.
func ReadObject(ctx context.Context, store Store, name string) ([]byte, Version, error) {
	reader, version, err := store.Open(ctx, name)
	if err != nil {
		return nil, Absent, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return content, version, err
}
