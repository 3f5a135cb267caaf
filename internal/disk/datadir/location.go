package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// Location is where an instance has joined its shard.
type Location struct {
	// Path is an Instance.DataPath.
	Path string `json:"path"`
	// MountPoint is that of the directory's file system.
	MountPoint string `json:"mount_point"`
	// FileSystemID tells disks at one mount point apart. On XFS, a reboot can change it.
	FileSystemID [2]int32 `json:"file_system_id"`
	// RealPath tells the targets of a symbolic link apart. Like FileSystemID, it can change while the files stay current.
	RealPath string `json:"real_path"`
	// IsOnClusterVolume is true if MountPoint has the file system of the cluster directory. The two can move together.
	IsOnClusterVolume bool `json:"is_on_cluster_volume"`
}

// readLocation describes the data directory of instance.
func (m *Machine) readLocation(instance *Instance) (Location, error) {
	mountPoint, err := readMountPoint(instance.Directory, unix.Stat)
	clusterMountPoint, clusterErr := readMountPoint(m.getClusterDirectory(), unix.Stat)
	return Location{
		Path: instance.DataPath, MountPoint: mountPoint, FileSystemID: readFileSystemID(instance.Directory),
		RealPath: FindRealPath(instance.Directory), IsOnClusterVolume: mountPoint == clusterMountPoint,
	}, errors.Join(err, clusterErr)
}

// compareLocation relates directory to recorded, which is the zero value before the first join.
func (m *Machine) compareLocation(directory string, recorded Location) rejoin.Location {
	if recorded == (Location{}) {
		return rejoin.LocationSame
	}
	mountPoint := findMountPoint(directory)
	hasMountPoint := mountPoint == recorded.MountPoint || recorded.IsOnClusterVolume && mountPoint == findMountPoint(m.getClusterDirectory())
	switch {
	case !hasMountPoint || !isSameDirectory(m.ResolvePath(recorded.Path), directory):
		return rejoin.LocationOther
	case readFileSystemID(directory) != recorded.FileSystemID || FindRealPath(directory) != recorded.RealPath:
		return rejoin.LocationNewTarget
	}
	return rejoin.LocationSame
}

func isSameDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// FindRealPath returns the absolute form of path without symbolic links, or "" if path is absent.
func FindRealPath(path string) string {
	realPath, _ := readRealPath(path) // It is "" after an error.
	return realPath
}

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
