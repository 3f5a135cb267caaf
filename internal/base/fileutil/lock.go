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

// LockFile opens path with openFlags, and applies the flock operation to it. If the previous holder of the lock has
// removed the file, the error is fs.ErrNotExist.
func LockFile(path string, openFlags, operation int) (unlock func(), _ error) {
	file, err := os.OpenFile(path, openFlags, 0)
	if err != nil {
		return nil, err
	}
	unlock = func() {
		// A child process shares the lock between its fork and its exec, so closing the file may not release it.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		_ = file.Close() // Nothing was written.
	}
	if err = syscall.Flock(int(file.Fd()), operation); err == nil {
		locked, lockedErr := file.Stat()
		current, currentErr := os.Stat(path)
		if err = errors.Join(lockedErr, currentErr); err == nil && !os.SameFile(locked, current) {
			err = fs.ErrNotExist
		}
	}
	if err != nil {
		unlock()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return unlock, nil
}
