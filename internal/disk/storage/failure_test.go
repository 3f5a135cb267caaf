package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

func listTablePaths(t *testing.T, fs vfs.FS, storeDirectory string) (paths []string) {
	directory := fs.PathJoin(storeDirectory, databaseDirectoryName)
	names, err := fs.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		if tablefile.IsTable(name) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	if len(paths) == 0 {
		t.Fatalf("%s has no table", directory)
	}
	return paths
}

func TestOtherVersionInATableFooterIsCorruption(t *testing.T) {
	const rowCount = 100
	for _, version := range []byte{0, 1, 2, 3, 5, 6, 7} {
		fs := createStore(t, rowCount)
		for _, path := range listTablePaths(t, fs, "store") {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			info, err := file.Stat()
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{version}, info.Size()-tableVersionOffset)
			requireNoError(t, errors.Join(err, file.Close()))
		}
		if err := readAllRows(t, fs, rowCount); !errors.Is(err, ErrCorrupt) {
			t.Errorf("version %d: error is %v, expected ErrCorrupt", version, err)
		}
	}
}

func TestTableTruncatedUnderAnOpenStoreIsCorruption(t *testing.T) {
	const rowCount = 3000
	config := getTestConfig(vfs.Default)
	config.Directory = filepath.Join(t.TempDir(), "store")
	builder, err := NewBuilder(config)
	requireNoError(t, err)
	for index := range rowCount {
		requireNoError(t, builder.WriteRow(getTestKey(index), fmt.Appendf(nil, "%0200d", index)))
	}
	requireNoError(t, errors.Join(builder.Finish(t.Context(), rowstore.Checkpoint{Index: 1}), builder.Close()))
	store := openStore(t, config)
	waitUntil(t, "the warm-up", func() bool { store.Poll(); return store.IsWarm() })
	for _, path := range listTablePaths(t, vfs.Default, config.Directory) {
		requireNoError(t, os.Truncate(path, 0))
	}
	if err := store.VisitCheckpointKeys("", rowstore.KeyLimit, rowCount, func(string) {}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
	requireNoError(t, store.Close())
}

// manifestFaults select the operations of a manifest update.
var manifestFaults = map[string]func(errorfs.Op) bool{
	"write": func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST")
	},
	"sync": func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST")
	},
	"directory sync": func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileSync && filepath.Base(operation.Path) == databaseDirectoryName
	},
}

// manifestFailures cause a manifest update after startFault, and return its error.
var manifestFailures = map[string]func(t *testing.T, config Config, startFault func()) error{
	"open": func(_ *testing.T, config Config, startFault func()) error {
		config.OnFatal = func(error) {}
		startFault()
		_, err := Open(config)
		return err
	},
	"checkpoint": func(t *testing.T, config Config, startFault func()) error {
		var recorder fatalRecorder
		config.OnFatal = recorder.recordError
		store := openStore(t, config)
		startFault()
		putRows(store, 10, "value")
		store.BeginCheckpoint(rowstore.Checkpoint{Index: 2})
		waitUntil(t, "the fatal error", func() bool { return recorder.first.Load() != nil })
		if err := store.Close(); !errors.Is(err, ErrManifestFailure) {
			t.Errorf("error of Close is %v, expected ErrAbandoned", err)
		}
		return *recorder.first.Load()
	},
	"build": func(t *testing.T, config Config, startFault func()) error {
		config.Directory = "built"
		builder, err := NewBuilder(config)
		requireNoError(t, err)
		startFault()
		return errors.Join(builder.Finish(t.Context(), rowstore.Checkpoint{Index: 1}), builder.Close())
	},
}

func TestFailedManifestUpdateIsAnErrorAndKeepsTheRows(t *testing.T) {
	for faultName, isFaulty := range manifestFaults {
		for actionName, causeFailure := range manifestFailures {
			t.Run(faultName+" in "+actionName, func(t *testing.T) {
				var isActive atomic.Bool
				fs := createStore(t, 10)
				config := getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isActive.Load() && isFaulty(operation) {
						return syscall.EIO
					}
					return nil
				})))
				err := causeFailure(t, config, func() { isActive.Store(true) })
				if !errors.Is(err, ErrManifestFailure) || !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
					t.Errorf("error is %v, expected ErrAbandoned and EIO without ErrCorrupt", err)
				}
				store := openStore(t, getTestConfig(fs.CrashClone(vfs.CrashCloneCfg{})))
				checkValue(t, store, getTestKey(9), "value")
				requireNoError(t, store.Close())
			})
		}
	}
}

func TestCheckpointRecreatesTheStagingDirectory(t *testing.T) {
	fs := createStore(t, 10)
	var recorder fatalRecorder
	config := getTestConfig(fs)
	config.OnFatal = recorder.recordError
	store := openStore(t, config)
	requireNoError(t, fs.Remove(store.getStagingDirectory()))
	putRows(store, 10, "later")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 2})
	waitUntil(t, "the checkpoint or an error", func() bool { store.Poll(); return store.GetCheckpoint().Index == 2 || recorder.first.Load() != nil })
	if err := recorder.first.Load(); err != nil {
		t.Errorf("the checkpoint failed: %v", *err)
	}
	requireNoError(t, store.Close())
}

func TestMissingStagedTableIsNotCorruption(t *testing.T) {
	fs := createStore(t, 10)
	var recorder fatalRecorder
	config := getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && filepath.Base(filepath.Dir(operation.Path)) == "staging" {
			return fs.Remove(operation.Path)
		}
		return nil
	})))
	config.OnFatal = recorder.recordError
	store := openStore(t, config)
	putRows(store, 10, "later")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 2})
	waitUntil(t, "the fatal error", func() bool { return recorder.first.Load() != nil })
	if err := *recorder.first.Load(); !errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected only ErrNotExist", err)
	}
	requireNoError(t, store.Close())
}
