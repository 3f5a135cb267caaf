package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// HasTables reports whether the store in directory has any checkpoint. It does not open the store.
func HasTables(directory string) bool {
	entries, _ := os.ReadDir(GetTableDirectory(directory)) // An absent store has no tables.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return tablefile.IsTable(entry.Name()) })
}

// GetTableDirectory returns the subdirectory with the tables and the manifest of the store in directory.
func GetTableDirectory(directory string) string {
	return filepath.Join(directory, databaseDirectoryName)
}

// HasDatabase reports whether a store has been created in directory.
func HasDatabase(directory string) bool {
	paths, _ := os.ReadDir(GetTableDirectory(directory)) // An absent store has no files.
	return slices.ContainsFunc(paths, func(entry os.DirEntry) bool { return entry.Name() == "LOCK" })
}

// VisitCheckpointKeys visits the first keyCount keys from startKey up to endKey in the latest
// checkpoint. Unlike other reads it returns its error, which may wrap ErrCorrupt.
func (s *DiskStore) VisitCheckpointKeys(startKey, endKey string, keyCount int, visit func(key string)) error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(max(startKey, minKey)), UpperBound: []byte(endKey)})
	if err == nil {
		for isValid := iterator.First(); isValid && keyCount > 0; isValid = iterator.Next() {
			visit(string(iterator.Key()))
			keyCount--
		}
		err = errors.Join(iterator.Error(), iterator.Close())
	}
	if err != nil {
		return s.describeError("read keys", err)
	}
	return nil
}
