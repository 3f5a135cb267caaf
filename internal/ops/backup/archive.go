package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// Location names a backup.
type Location struct {
	// Path is a local directory or s3://BUCKET/PREFIX.
	Path string
	// Key is nil if the backup is not encrypted.
	Key *Key

	// wrapStore adds faults in tests.
	wrapStore func(objectstore.Store) objectstore.Store
}

// outageRetryDelay separates the requests of a follower whose object storage is unavailable.
const outageRetryDelay = 200 * time.Millisecond

// archive reads and writes the objects of one backup, and encrypts all but its descriptors and marks.
type archive struct {
	Location
	store objectstore.Store
	// descriptor is zero for a backup of a format before 5 that is only read.
	descriptor descriptor
	// lock is nil in a reader.
	lock objectstore.WriterLock
	// onOutage, if set, receives each objectstore.ErrUnavailable, after which the request is repeated without limit.
	onOutage func(cause error)
	// descriptorDamage is the defect of the backup's own descriptor, if descriptor comes from a later backup set.
	descriptorDamage error
	// skipsVerification makes an inspection check only that the parts of a full copy exist. A loaded log
	// then lacks its earlier restore points, and the damage within their segments.
	skipsVerification bool
}

func (a *archive) getPath(name string) string { return a.store.GetPath(name) }

func (a *archive) retryOutages(ctx context.Context, request func() error) error {
	for ctx.Err() == nil {
		err := request()
		if a.onOutage == nil || !errors.Is(err, objectstore.ErrUnavailable) {
			return err
		}
		a.onOutage(err)
		_ = retry.Sleep(ctx, outageRetryDelay) // The loop checks ctx.
	}
	return context.Cause(ctx)
}

// missingError is both ErrDamaged and fs.ErrNotExist.
type missingError struct{ path string }

func (e missingError) Error() string        { return fmt.Sprintf("%v: %s is missing", ErrDamaged, e.path) }
func (e missingError) Is(target error) bool { return target == ErrDamaged || target == fs.ErrNotExist }

func (a *archive) explainAbsence(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return missingError{a.getPath(name)}
	}
	return err
}

// wrapDamage reports err as damage of subject, unless it already is damage or says nothing about the backup's content.
func wrapDamage(subject string, err error) error {
	for _, kind := range []error{nil, ErrDamaged, objectstore.ErrUnavailable, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(err, kind) {
			return err
		}
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, subject, err)
}

func (a *archive) isEncrypted(name string) bool {
	return a.Key != nil && path.Base(name) != descriptorName && path.Base(name) != prunedMarkName
}

// getAssociatedData binds a ciphertext to its backup and its name, so that no other object can substitute for it.
func (a *archive) getAssociatedData(name string) []byte {
	return []byte(path.Join(a.descriptor.BackupID, getSetDirectory(a.descriptor.SetNumber), name))
}

func (a *archive) readObject(ctx context.Context, name string) (content []byte, version objectstore.Version, err error) {
	err = a.retryOutages(ctx, func() (err error) {
		content, version, err = a.readStoredObject(ctx, name)
		return err
	})
	if err != nil || !a.isEncrypted(name) {
		return content, version, a.explainAbsence(name, err)
	}
	if content, err = a.Key.decrypt(content, a.getAssociatedData(name)); err != nil {
		return nil, version, fmt.Errorf("%w: %s fails authentication: it was changed, truncated or replaced by another object", ErrDamaged, a.getPath(name))
	}
	return content, version, nil
}

// openLargeObject opens an object of a format before 5, which has no size limit and is never encrypted.
func (a *archive) openLargeObject(ctx context.Context, name string) (io.ReadCloser, error) {
	reader, _, err := a.store.Open(ctx, name)
	return reader, a.explainAbsence(name, err)
}

func newMemoryReader(content []byte) io.ReadCloser { return io.NopCloser(bytes.NewReader(content)) }

// writeObject confirms the lock before a conditional write, because expected may have been read from the object of a later writer.
func (a *archive) writeObject(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	if expected != objectstore.AnyVersion {
		if err := a.confirmLock(ctx); err != nil {
			return objectstore.Absent, err
		}
	}
	return a.putObject(ctx, name, content, expected)
}

// putObject is writeObject for an expected version that this writer has stored itself, which fences the write.
func (a *archive) putObject(ctx context.Context, name string, content []byte, expected objectstore.Version) (version objectstore.Version, err error) {
	if a.isEncrypted(name) {
		if content, err = a.Key.encrypt(content, a.getAssociatedData(name)); err != nil {
			return objectstore.Absent, err
		}
	}
	err = a.retryOutages(ctx, func() (err error) {
		version, err = a.store.Put(ctx, name, content, expected)
		return err
	})
	return version, err
}

func (a *archive) listDirectory(ctx context.Context, directory string) (entries []objectstore.Entry, err error) {
	err = a.retryOutages(ctx, func() (err error) {
		entries, err = a.store.List(ctx, directory)
		return err
	})
	return entries, err
}

// confirmLock precedes each action that no version of this writer fences.
func (a *archive) confirmLock(ctx context.Context) error {
	return a.retryOutages(ctx, func() error { return a.lock.Confirm(ctx) })
}

// deleteSelected deletes the objects directly in directory whose names isSelected accepts.
func (a *archive) deleteSelected(ctx context.Context, directory string, isSelected func(name string) bool) error {
	entries, err := a.listDirectory(ctx, directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDirectory && isSelected(entry.Name) {
			names = append(names, path.Join(directory, entry.Name))
		}
	}
	if len(names) == 0 {
		return err
	}
	// The lock was held after the listing, so none of these objects belongs to a later writer.
	if err := a.confirmLock(ctx); err != nil {
		return err
	}
	return a.store.Delete(ctx, names...)
}
