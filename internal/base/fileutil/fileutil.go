// Package fileutil creates files and directories so that they survive a power loss, and so that a
// failure leaves no partial result. The log and the store do not use it, because all their disk
// access must pass through the file system that injects faults.
package fileutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReplaceFile atomically and durably creates or replaces path with the output of write. If write
// fails, path is unchanged.
func ReplaceFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteFile is ReplaceFile for content in memory.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	err := ReplaceFile(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// lockFileName exists in a directory during FillDirectory, and after a crash in it.
const lockFileName = "INCOMPLETE"

// FillDirectory calls fill once path is an empty, durable directory on which it has the lock of LockDirectory.
// It creates path if it is absent, and refuses one that has entries. If fill fails, path is again
// absent or empty.
func FillDirectory(path string, mode fs.FileMode, fill func() error) error {
	_, statErr := os.Lstat(path)
	unlock, err := LockDirectory(path, mode)
	if err != nil {
		return err
	}
	defer unlock()
	lockPath := filepath.Join(path, lockFileName)
	lockFile, err := os.OpenFile(lockPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("directory %s contains %s: another command is writing it, or was killed, in which case delete the directory", path, lockFileName)
	} else if err != nil {
		return err
	}
	if err = lockFile.Close(); err == nil {
		err = fillLockedDirectory(path, fill)
	}
	if err = errors.Join(err, os.Remove(lockPath)); err == nil {
		return SyncDirectory(path)
	}
	if errors.Is(statErr, fs.ErrNotExist) {
		return errors.Join(err, os.Remove(path))
	}
	return err
}

func fillLockedDirectory(path string, fill func() error) error {
	names, err := listContent(path)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("directory %s is not empty: it contains %q", path, names[0])
	}
	if err := fill(); err != nil {
		return errors.Join(err, removeEntries(path))
	}
	return nil
}

// recoveryDirectoryName is the directory that mkfs creates in the root of an ext4 volume, for fsck.
const recoveryDirectoryName = "lost+found"

// ListEntries returns the names in directory, except for what a new file system has at its mount point.
func ListEntries(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != recoveryDirectoryName || !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// listContent is ListEntries without lockFileName.
func listContent(directory string) ([]string, error) {
	names, err := ListEntries(directory)
	return slices.DeleteFunc(names, func(name string) bool { return name == lockFileName }), err
}

func removeEntries(directory string) error {
	names, err := listContent(directory)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}
