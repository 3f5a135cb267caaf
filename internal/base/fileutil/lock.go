package fileutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// LockDirectory creates the directory at path if it is absent, and refuses one that another call has locked.
func LockDirectory(path string, mode fs.FileMode) (unlock func(), _ error) {
	if err := MakeDirectory(path, mode); err != nil {
		return nil, err
	}
	unlock, err := LockFile(path, os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("directory %s is locked: another command is writing it", path)
	}
	return unlock, err
}

// LockFile is OpenLocked for a caller that needs only the lock.
func LockFile(path string, openFlags, operation int) (unlock func(), _ error) {
	file, err := OpenLocked(path, openFlags, operation)
	if err != nil {
		return nil, err
	}
	return func() { closeLocked(file) }, nil
}

// OpenLocked opens path with openFlags, and applies the flock operation to it. The lock lasts until the file and all
// inherited copies of it are closed. If the previous holder of the lock has removed the file, the error is fs.ErrNotExist.
func OpenLocked(path string, openFlags, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, openFlags, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), operation); err == nil {
		locked, lockedErr := file.Stat()
		current, currentErr := os.Stat(path)
		if err = errors.Join(lockedErr, currentErr); err == nil && !os.SameFile(locked, current) {
			err = fs.ErrNotExist
		}
	}
	if err != nil {
		closeLocked(file)
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

func closeLocked(file *os.File) {
	// A child process shares the lock between its fork and its exec, so closing the file may not release it.
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	_ = file.Close() // Nothing was written.
}
