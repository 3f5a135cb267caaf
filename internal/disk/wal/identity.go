package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadIdentity returns the identity of the log in directory, and whether Initialize created it. The
// log may be open in another process. The error wraps os.ErrNotExist if there is no log.
func ReadIdentity(directory string) (identity string, isInitialized bool, err error) {
	header, err := readHeaderFile(vfs.Default, directory)
	if err != nil {
		return "", false, fmt.Errorf("read the header of log %s: %w", directory, err)
	}
	return header.identity, header.isInitialized, nil
}

// ReplaceIdentity atomically and durably changes the identity of the closed log in directory.
func ReplaceIdentity(fs vfs.FS, directory, identity string) error {
	header, err := readHeaderFile(fs, directory)
	if err == nil {
		header.identity = identity
		err = writeHeaderFile(fs, directory, header)
	}
	if err != nil {
		return fmt.Errorf("replace the identity of log %s: %w", directory, err)
	}
	return nil
}
