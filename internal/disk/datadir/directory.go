// Package datadir manages a node's data directory, and the evidence from which rejoin.ClassifyDisk decides whether
// that is the right one and current. A directory has a log, a store and a Manifest. Outside it, the machine
// keeps a MachineRecord in the cluster directory, and a Marker in shared memory. See journal/evidence-for-a-start.md.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// The subdirectories of a data directory.
const (
	// LogDirectoryName holds the Raft log.
	LogDirectoryName = "log"
	// StoreDirectoryName holds the rows.
	StoreDirectoryName = "store"
	// CorruptDirectoryName holds each log and store that was found to be corrupt. The node
	// never reads it, and the operator may delete it.
	CorruptDirectoryName = "corrupt"
)

// ReplicaDirectoryNames are the subdirectories with the files of the replica. The log is first, so that an
// interrupted removal leaves a store without a log, which counts as a lost disk.
var ReplicaDirectoryNames = []string{LogDirectoryName, StoreDirectoryName}

// The permissions of all that a node creates.
const (
	DirectoryMode = 0o700
	FileMode      = 0o600
)

// ErrInUse is wrapped by the error for a directory that another process has locked.
var ErrInUse = errors.New("another process is using it")

// Directory is a data directory that this process has locked.
type Directory struct {
	file *os.File
	// pinnedPath stays the locked directory if a mount or a rename changes the target of its path.
	pinnedPath string
	isPinned   bool
	unpin      func() error
	// manifestMutex serializes UpdateManifest.
	manifestMutex sync.Mutex
}

// Lock creates path if it is missing, and locks it until Close or the end of the process. It syncs
// the files, because the node will acknowledge commits that depend on them, and they may be a copy.
func Lock(path string) (*Directory, error) {
	if err := os.MkdirAll(path, DirectoryMode); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	directory, err := LockExisting(path)
	if err != nil {
		return nil, err
	}
	if err := new(fileutil.Syncer).SyncTrees(path); err != nil {
		return nil, errors.Join(fmt.Errorf("sync data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// LockExisting is Lock without the creation and the sync.
func LockExisting(path string) (*Directory, error) {
	file, err := fileutil.OpenLocked(path, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("lock data directory %s: %w", path, ErrInUse)
	} else if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	descriptorPath, unpin, err := fileutil.PinDirectory(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory: %w", err), file.Close())
	}
	return &Directory{file: file, pinnedPath: cmp.Or(descriptorPath, FindRealPath(path), path), isPinned: descriptorPath != "", unpin: unpin}, nil
}

// IsLocked reports whether a process has the result of Lock for path.
func IsLocked(path string) bool {
	unlock, err := fileutil.LockFile(path, os.O_RDONLY, unix.LOCK_SH|unix.LOCK_NB)
	if err == nil {
		unlock()
	}
	return errors.Is(err, unix.EWOULDBLOCK)
}

// IsPinned is false without /proc. A mount or a rename can then change the target of GetPath.
func (d *Directory) IsPinned() bool { return d.isPinned }

// GetPath returns a path in the locked directory, so that no mount, rename or symbolic link can split the files between
// two directories. Text with the result must pass through fileutil.ResolveDescriptorPaths before it leaves the process.
func (d *Directory) GetPath(names ...string) string {
	return filepath.Join(d.pinnedPath, filepath.Join(names...))
}

// CheckNotReplaced fails if path now resolves to another directory than the locked one.
func (d *Directory) CheckNotReplaced(path string) error {
	locked, lockedErr := d.file.Stat()
	if current, err := os.Stat(path); lockedErr == nil && err == nil && !os.SameFile(locked, current) {
		return fmt.Errorf("a mount, a rename or a symbolic link has replaced the data directory %s since the node started", path)
	}
	return nil
}

// IsEmpty reports whether the directory has no log.
func (d *Directory) IsEmpty() bool {
	_, err := os.Stat(d.GetPath(LogDirectoryName))
	return errors.Is(err, fs.ErrNotExist)
}

// Sync makes the entries of the directory durable.
func (d *Directory) Sync() error { return d.file.Sync() }

// RemoveReplicaFiles durably deletes the log and the store with removeAll.
func (d *Directory) RemoveReplicaFiles(removeAll func(path string) error) (err error) {
	for _, name := range ReplicaDirectoryNames {
		err = errors.Join(err, removeAll(d.GetPath(name)))
	}
	return errors.Join(err, d.Sync())
}

// Unlock is Close for a process that is about to exit. The directory stays pinned, because an
// abandoned job of the store could otherwise follow a reused descriptor.
func (d *Directory) Unlock() error { return d.file.Close() }

// Close releases the directory.
func (d *Directory) Close() error { return errors.Join(d.unpin(), d.Unlock()) }

// HasEntry reports whether name exists in directory.
func HasEntry(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// HasReplicaFiles reports whether directory has a log or a store.
func HasReplicaFiles(directory string) bool {
	return HasEntry(directory, LogDirectoryName) || HasEntry(directory, StoreDirectoryName)
}
