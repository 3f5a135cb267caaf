package storage

import (
	"os"
	"path/filepath"
)

// ListFiles returns the paths, relative to directory, of the files from which Open recovers the
// store there.
func ListFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Join(directory, databaseDirectoryName))
	for _, entry := range entries {
		// Opening and closing Pebble's lock file would release the lock of an open store.
		if entry.Type().IsRegular() && entry.Name() != "LOCK" {
			paths = append(paths, filepath.Join(databaseDirectoryName, entry.Name()))
		}
	}
	return paths, err
}
