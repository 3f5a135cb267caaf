package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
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

const directoryMode = 0o700

// InitializeDirectory creates the data directory of a replica of a new, empty shard. A directory
// that a node creates for itself indicates lost data instead, which it must copy from a peer.
func InitializeDirectory(cluster *clusterfile.Config, self wire.Address) error {
	directory := cluster.Nodes[self].DataDirectory
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	if err := wal.Initialize(filepath.Join(directory, LogDirectoryName), formatIdentity(cluster, self)); err != nil {
		return fmt.Errorf("initialize data directory %s: %w", directory, err)
	}
	return fileutil.SyncDirectory(filepath.Dir(directory))
}

// initializeUnusedDirectory is InitializeDirectory for a volume that cannot receive the directory of
// 'cluster init'. It skips one that has been used. To the peers, the result is a disk from the
// cluster's creation, so the node still catches up before it votes.
func initializeUnusedDirectory(cluster *clusterfile.Config, self wire.Address, logger *slog.Logger) error {
	instance := &cluster.Nodes[self]
	switch directory := instance.DataDirectory; {
	case hasEntry(directory, LogDirectoryName) || hasEntry(directory, StoreDirectoryName) || hasEntry(directory, CorruptDirectoryName):
		logger.Warn("the data directory is not new; remove --initialize, with which a shard that has lost all three disks would serve without its rows")
		return nil
	case instance.Generation > 0 || cluster.FindIncoming(self) != nil || !cluster.RestorePoint.IsZero():
		return fmt.Errorf("--initialize is only for a new cluster, but in %s node %v has a move or was restored from a backup", cluster.Path, self)
	}
	return InitializeDirectory(cluster, self)
}

// dataDirectory is a data directory that this process has locked.
type dataDirectory struct {
	file *os.File
	// root and descriptorPath stay the locked directory if a mount or a rename changes the target of its path.
	root           *os.Root
	descriptorPath string
	unpin          func() error
	// realPath and fileSystemID identify the target at the time of the lock.
	realPath     string
	fileSystemID [2]int32
}

// lockDirectory creates path if it is missing, and locks it until close or the end of the process.
// It syncs the files, because the node will acknowledge commits that depend on them, and they may be a copy.
func lockDirectory(path string) (dataDirectory, error) {
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return dataDirectory{}, fmt.Errorf("create data directory: %w", err)
	}
	directory, err := lockExistingDirectory(path)
	if err != nil {
		return dataDirectory{}, err
	}
	if err := new(fileutil.Syncer).SyncTrees(path); err != nil {
		return dataDirectory{}, errors.Join(fmt.Errorf("sync data directory %s: %w", path, err), directory.close())
	}
	return directory, nil
}

var errDirectoryInUse = errors.New("another process is using it")

func lockExistingDirectory(path string) (dataDirectory, error) {
	file, err := os.Open(path)
	if err != nil {
		return dataDirectory{}, fmt.Errorf("open data directory: %w", err)
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errDirectoryInUse
	}
	if err != nil {
		return dataDirectory{}, errors.Join(fmt.Errorf("lock data directory %s: %w", path, err), file.Close())
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return dataDirectory{}, errors.Join(fmt.Errorf("open data directory: %w", err), file.Close())
	}
	descriptorPath, unpin, err := fileutil.PinDirectory(file)
	if err != nil {
		return dataDirectory{}, errors.Join(fmt.Errorf("open data directory: %w", err), root.Close(), file.Close())
	}
	return dataDirectory{file: file, root: root, descriptorPath: descriptorPath, unpin: unpin, realPath: findRealPath(path), fileSystemID: readFileSystemID(path)}, nil
}

// getPath uses descriptorPath, so that no mount, rename or symbolic link can split the files between two directories.
// Text with the result must pass through fileutil.ResolveDescriptorPaths before it leaves the process.
func (d dataDirectory) getPath(names ...string) string {
	return filepath.Join(cmp.Or(d.descriptorPath, d.realPath, d.file.Name()), filepath.Join(names...))
}

// checkNotReplaced fails if path now resolves to another directory than the locked one.
func (d dataDirectory) checkNotReplaced(path string) error {
	locked, lockedErr := d.file.Stat()
	if current, err := os.Stat(path); lockedErr == nil && err == nil && !os.SameFile(locked, current) {
		return fmt.Errorf("a mount, a rename or a symbolic link has replaced the data directory %s since the node started", path)
	}
	return nil
}

func (d dataDirectory) isEmpty() bool {
	_, err := os.Stat(d.getPath(LogDirectoryName))
	return errors.Is(err, fs.ErrNotExist)
}

// quarantineFiles moves the log and the store to CorruptDirectoryName or, if that has earlier ones, to its first
// unused subdirectory from 2. It deletes nothing, because earlier files may be the only copy of a shard's data. The
// log moves first: after a crash in between, the store is an old disk without a log, which is safe.
func (d dataDirectory) quarantineFiles(renameDirectory func(oldPath, newPath string) error) error {
	target := d.getPath(CorruptDirectoryName)
	for number := 2; hasEntry(target, LogDirectoryName) || hasEntry(target, StoreDirectoryName); number++ {
		target = filepath.Join(d.getPath(CorruptDirectoryName), strconv.Itoa(number))
	}
	if err := os.MkdirAll(target, directoryMode); err != nil {
		return err
	}
	for _, name := range []string{LogDirectoryName, StoreDirectoryName} {
		if err := renameDirectory(d.getPath(name), filepath.Join(target, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := d.file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (d dataDirectory) close() error { return errors.Join(d.unpin(), d.root.Close(), d.file.Close()) }

// isDirectoryLocked reports whether a node has the result of lockDirectory for path.
func isDirectoryLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	err = unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // A child that is forked meanwhile would keep the lock until its exec.
	return errors.Is(err, unix.EWOULDBLOCK)
}

// isLogOfNode reports whether the log in directory belongs to address, in any format.
func isLogOfNode(cluster *clusterfile.Config, address wire.Address, directory string) (bool, error) {
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, LogDirectoryName))
	return err == nil && strings.HasPrefix(identity, format1.FormatIdentity(cluster, address)), err
}

// findRealPath is readRealPath without its error.
func findRealPath(path string) string {
	realPath, _ := readRealPath(path) // An absent path has the real path "".
	return realPath
}

// readRealPath returns the absolute form of path without symbolic links, or "" and an error.
func readRealPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// findMountPoint is readMountPoint without its error.
func findMountPoint(path string) string {
	mountPoint, _ := readMountPoint(path, unix.Stat) // An unknown mount point is "".
	return mountPoint
}

// readMountPoint returns the highest ancestor of path on the same device, or "" if path is absent or this user cannot resolve it.
func readMountPoint(path string, readStatus func(string, *unix.Stat_t) error) (string, error) {
	mountPoint, err := readRealPath(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return "", nil
	}
	var own, parent unix.Stat_t
	if err == nil {
		err = readStatus(mountPoint, &own)
	}
	for ; err == nil; mountPoint = filepath.Dir(mountPoint) {
		if err = readStatus(filepath.Dir(mountPoint), &parent); err == nil && (parent.Dev != own.Dev || mountPoint == filepath.Dir(mountPoint)) {
			return mountPoint, nil
		}
	}
	return "", fmt.Errorf("find the mount point of %s: %w", path, err)
}

// readFileSystemID returns the f_fsid of path, or the zero value if its file system reports none.
func readFileSystemID(path string) [2]int32 {
	var status unix.Statfs_t
	_ = unix.Statfs(path, &status) // A failure leaves status zero.
	return status.Fsid.Val
}
