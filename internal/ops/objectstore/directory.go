package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// Objects hold balances, so only their owner can read them.
const directoryMode, fileMode = 0o700, 0o600

// directoryStore has a file for each object. Its locks are flock, which ends with the process and at no other time.
// A crash during Put can leave a file whose name is that of the object with the suffix ".partial-" and a number.
type directoryStore struct {
	root string
	lock atomic.Pointer[directoryLock]
}

func (d *directoryStore) GetPath(name string) string { return filepath.Join(d.root, name) }

func getFileVersion(info fs.FileInfo) Version {
	return Version(fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino, "-", info.Size(), "-", info.ModTime().UnixNano()))
}

func (d *directoryStore) Open(_ context.Context, name string) (io.ReadCloser, Version, error) {
	file, err := os.Open(d.GetPath(name))
	if err != nil {
		return nil, Absent, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, Absent, errors.Join(err, file.Close())
	}
	return file, getFileVersion(info), nil
}

func (d *directoryStore) readVersion(name string) (Version, error) {
	info, err := os.Stat(d.GetPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return Absent, nil
	} else if err != nil {
		return Absent, err
	}
	return getFileVersion(info), nil
}

func (d *directoryStore) Put(ctx context.Context, name string, content []byte, expected Version) (Version, error) {
	if lock := d.lock.Load(); lock != nil {
		if err := lock.Confirm(ctx); err != nil {
			return Absent, err
		}
	}
	if version, err := d.readVersion(name); err != nil {
		return Absent, err
	} else if expected != AnyVersion && version != expected {
		return Absent, fmt.Errorf("write %s: %w", d.GetPath(name), ErrConflict)
	}
	if err := d.makeSubdirectory(path.Dir(name)); err != nil {
		return Absent, err
	}
	if err := fileutil.WriteFile(d.GetPath(name), content, fileMode); err != nil {
		return Absent, err
	}
	return d.readVersion(name)
}

func (d *directoryStore) makeSubdirectory(name string) error {
	if _, err := os.Stat(d.GetPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileutil.MakeDirectory(d.GetPath(name), directoryMode)
}

func (d *directoryStore) List(_ context.Context, directory string) (entries []Entry, _ error) {
	names, err := fileutil.ListEntries(d.GetPath(directory))
	if err != nil && (directory == "" || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	}
	for _, name := range names {
		switch info, err := os.Stat(d.GetPath(path.Join(directory, name))); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case info.IsDir():
			entries = append(entries, Entry{Name: name, IsDirectory: true})
		default:
			entries = append(entries, Entry{Name: name, Version: getFileVersion(info)})
		}
	}
	return entries, nil
}

func (d *directoryStore) Delete(_ context.Context, names ...string) error {
	directories := map[string]bool{}
	for _, name := range names {
		if err := os.Remove(d.GetPath(name)); err == nil {
			directories[path.Dir(name)] = true
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for directory := range directories {
		if err := fileutil.SyncDirectory(d.GetPath(directory)); err != nil {
			return err
		}
		if directory != "." {
			_ = syscall.Rmdir(d.GetPath(directory)) // It fails unless the directory is empty.
		}
	}
	return nil
}

type directoryLock struct {
	root   string
	info   fs.FileInfo
	unlock func()
	// isNew reports whether LockWriter has created the directory.
	isNew bool
}

func (d *directoryStore) LockWriter(context.Context) (WriterLock, error) {
	_, statErr := os.Lstat(d.root)
	if err := fileutil.MakeDirectory(d.root, directoryMode); err != nil {
		return nil, err
	}
	unlock, err := fileutil.LockFile(d.root, os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("directory %s is locked: %w", d.root, ErrLocked)
	} else if err != nil {
		return nil, err
	}
	lock := &directoryLock{root: d.root, unlock: unlock, isNew: errors.Is(statErr, fs.ErrNotExist)}
	if lock.info, err = os.Stat(d.root); err != nil {
		unlock()
		return nil, err
	}
	d.lock.Store(lock)
	return lock, nil
}

// Confirm detects an unmount too, after which the path names a directory of another volume.
func (l *directoryLock) Confirm(context.Context) error {
	if current, err := os.Stat(l.root); err != nil || !os.SameFile(l.info, current) {
		return fmt.Errorf("directory %s was deleted, replaced or unmounted", l.root)
	}
	return nil
}

func (l *directoryLock) Release() {
	if l.isNew && l.Confirm(context.Background()) == nil {
		_ = syscall.Rmdir(l.root) // It fails unless the directory is empty.
	}
	l.unlock()
}

func (d *directoryStore) Pin(_ context.Context, name string) (unpin func()) {
	unlock, err := fileutil.LockFile(d.GetPath(name), os.O_RDONLY, syscall.LOCK_SH)
	if err != nil {
		// The object is absent, or the file system has no locks and so no writer.
		return func() {}
	}
	return unlock
}

func (d *directoryStore) ExcludePins(_ context.Context, name string) (release func(), _ error) {
	// NFS grants an exclusive lock only to a writer.
	unlock, err := fileutil.LockFile(d.GetPath(name), os.O_WRONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return func() {}, nil
	case errors.Is(err, syscall.EWOULDBLOCK):
		return nil, ErrPinned
	}
	return unlock, err
}
