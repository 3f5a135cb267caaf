package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestBitFlipInTheManifestIsCorruptionOrAnEarlierCheckpoint(t *testing.T) {
	const checkpointCount = 3
	fs := vfs.NewCrashableMem()
	store := openStore(t, getTestConfig(fs))
	values := []string{""}
	for index := uint64(1); index <= checkpointCount; index++ {
		values = append(values, fmt.Sprint("value ", index))
		putRows(store, 10, values[index])
		store.BeginCheckpoint(rowstore.Checkpoint{Index: index})
		waitForCheckpoint(t, store)
	}
	// The compaction deletes the tables that the earlier records of the manifest name.
	requireNoError(t, errors.Join(store.database.Compact(t.Context(), nil, []byte("\xff\xff\xff"), false), store.Close()))
	names, err := fs.List(store.getDatabaseDirectory())
	requireNoError(t, err)
	directory, err := fs.OpenDir(store.getDatabaseDirectory())
	requireNoError(t, err)
	requireNoError(t, errors.Join(directory.Sync(), directory.Close()))
	path := fs.PathJoin(store.getDatabaseDirectory(), slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
	for offset := int64(0); ; offset++ {
		damaged, content := fs.CrashClone(vfs.CrashCloneCfg{}), make([]byte, 1)
		file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		if _, err := file.ReadAt(content, offset); errors.Is(err, io.EOF) && offset > 0 {
			return
		}
		_, err = file.WriteAt([]byte{content[0] ^ 1<<(offset%8)}, offset)
		requireNoError(t, errors.Join(err, file.Close()))
		if store, err := Open(getTestConfig(damaged)); err == nil {
			checkValue(t, store, getTestKey(9), values[store.GetCheckpoint().Index])
			requireNoError(t, store.Close())
		} else if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("offset %d: error is %v, expected ErrCorrupt", offset, err)
		}
	}
}
