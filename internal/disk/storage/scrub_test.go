package storage

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each flipped byte is reported, unless no reader uses it.
func TestScrubFindsEveryFlipThatAffectsARow(t *testing.T) {
	const rowCount = 300
	fs := createStore(t, rowCount)
	store := openStore(t, getTestConfig(fs.CrashClone(vfs.CrashCloneCfg{})))
	files := store.ListScrubFiles()
	if len(files) == 0 {
		t.Fatal("the store has no table")
	}
	for _, file := range files {
		requireNoError(t, file.VerifyFile(fs))
		table, err := fs.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		content, err := io.ReadAll(table)
		requireNoError(t, err)
		ignoredCount := 0
		for offset, value := range content {
			_, err := table.WriteAt([]byte{value ^ 1<<(offset%8)}, int64(offset))
			requireNoError(t, errors.Join(err, table.Sync()))
			if err := file.VerifyFile(fs); err == nil {
				ignoredCount++
				if err := readAllRows(t, fs.CrashClone(vfs.CrashCloneCfg{}), rowCount); err != nil {
					t.Errorf("the scrub missed a flip at offset %d of %d, and a read fails with %v", offset, len(content), err)
				}
			} else if !errors.Is(err, ErrCorrupt) || !file.IsLive() {
				t.Errorf("a flip at offset %d has the error %v, expected %v in a live table", offset, err, ErrCorrupt)
			}
			_, err = table.WriteAt([]byte{value}, int64(offset))
			requireNoError(t, err)
		}
		if requireNoError(t, errors.Join(table.Sync(), table.Close())); ignoredCount > len(content)/10+40 {
			t.Errorf("%d of %d flips were not reported, expected only those of padding", ignoredCount, len(content))
		}
	}
}
