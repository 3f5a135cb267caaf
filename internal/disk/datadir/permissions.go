package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// CheckPermissions fails unless this user can write or create the data directory of instance, without locking out its owner.
func (m *Machine) CheckPermissions(instance *Instance) error {
	if err := checkWritable(instance.Directory); err != nil {
		return err
	}
	// A volume's root may belong to anyone, so only what a node or the installation has created counts.
	for _, path := range []string{filepath.Join(instance.Directory, LogDirectoryName), filepath.Dir(m.GetRecordPath(instance.Name))} {
		if err := checkOwner(path); err != nil {
			return err
		}
	}
	return nil
}

// checkOwner fails if the directory at path belongs to a user who could not open the files that this process creates there.
func checkOwner(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return nil //nolint:nilerr // An absent directory has no owner, and the start reports any other error.
	}
	ownerID := getOwnerID(info)
	if ownerID == 0 || ownerID == os.Geteuid() || !createsFileOfAnotherOwner(path, ownerID) {
		return nil
	}
	return fmt.Errorf("%s belongs to the user with ID %d, who could not open the files of a node with user ID %d; "+
		"run the command as that user, or give the cluster and data directories to this one with chown -R", path, ownerID, os.Geteuid())
}

func getOwnerID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// createsFileOfAnotherOwner is false in a read-only directory, and on a file system that maps users, such as NFS with root_squash.
func createsFileOfAnotherOwner(directory string, ownerID int) bool {
	file, err := os.CreateTemp(directory, "owner-probe-")
	if err != nil {
		return false
	}
	info, err := file.Stat()
	_, _ = file.Close(), os.Remove(file.Name()) // An empty file that remains is harmless.
	return err == nil && getOwnerID(info) != ownerID
}

// checkWritable fails unless this user can write to the directory at path, or can create it.
func checkWritable(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if target, linkErr := os.Readlink(path); linkErr == nil {
			return fmt.Errorf("data directory: %s is a symbolic link to %s, which is absent", path, target)
		}
		return checkWritable(filepath.Dir(path))
	case err != nil:
		return fmt.Errorf("data directory: %w", err)
	case !info.IsDir():
		return fmt.Errorf("data directory: %s is not a directory", path)
	}
	if err := unix.Access(path, unix.W_OK|unix.X_OK); err != nil {
		return fmt.Errorf("data directory: %s is not writable: %w", path, err)
	}
	return nil
}
