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

// FillDirectory calls fill once path is an empty, durable directory. It creates path if it is
// absent, and refuses one that has entries. If fill fails, path is again absent or empty.
func FillDirectory(path string, mode fs.FileMode, fill func() error) error {
	undo := removeEntries
	switch entries, err := os.ReadDir(path); {
	case errors.Is(err, fs.ErrNotExist):
		if err := os.MkdirAll(path, mode); err != nil {
			return err
		}
		undo = os.RemoveAll
	case err != nil:
		return err
	case len(entries) > 0:
		return fmt.Errorf("directory %s is not empty: it contains %q", path, entries[0].Name())
	}
	err := SyncDirectory(filepath.Join(path, ".."))
	if err == nil {
		err = fill()
	}
	if err != nil {
		return errors.Join(err, undo(path))
	}
	return nil
}

func removeEntries(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
