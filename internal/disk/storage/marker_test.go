package storage

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

func TestManifestMarkerIsDurableBeforeItsPredecessorIsRemoved(t *testing.T) {
	var hasUnsyncedMarker, hasRemovedMarker atomic.Bool
	store := openStore(t, getTestConfig(errorfs.Wrap(createStore(t, 10), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch isMarker := strings.Contains(operation.Path, "marker.manifest"); {
		case isMarker && operation.Kind == errorfs.OpCreate:
			hasUnsyncedMarker.Store(true)
		case operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, databaseDirectoryName):
			hasUnsyncedMarker.Store(false)
		case isMarker && operation.Kind == errorfs.OpRemove:
			if hasRemovedMarker.Store(true); hasUnsyncedMarker.Load() {
				t.Errorf("%s was removed before the directory was synced with its successor", operation.Path)
			}
		}
		return nil
	}))))
	if requireNoError(t, store.Close()); !hasRemovedMarker.Load() {
		t.Error("Open removed no manifest marker, expected one")
	}
}

func TestMissingManifestMarkerIsCorruptionAndKeepsTheTables(t *testing.T) {
	fs := createStore(t, 10)
	directory := GetTableDirectory(getTestConfig(fs).Directory)
	names, err := fs.List(directory)
	requireNoError(t, err)
	markerIndex := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest") })
	requireNoError(t, fs.Remove(fs.PathJoin(directory, names[markerIndex])))
	if _, err := Open(getTestConfig(fs)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Open returned %v, expected ErrCorrupt", err)
	}
	_, err = fs.Stat(fs.PathJoin(directory, names[slices.IndexFunc(names, tablefile.IsTable)]))
	requireNoError(t, err)
}
