package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestRewriteRemovesTombstonesOfTheLastLevel(t *testing.T) {
	store := openStore(t, getTestConfig(vfs.NewMem()))
	defer func() { requireNoError(t, store.Close()) }()
	store.Put("kept", []byte("value"))
	store.Put("deleted", []byte("value"))
	store.Delete("deleted")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitForCheckpoint(t, store)
	countTombstones := func() (count uint64) {
		levels, err := store.database.SSTables(pebble.WithProperties())
		requireNoError(t, err)
		for _, tables := range levels {
			for _, table := range tables {
				count += table.Properties.NumDeletions
			}
		}
		return count
	}
	countBefore := countTombstones()
	requireNoError(t, store.rewriteTables(t.Context()))
	if countAfter := countTombstones(); countBefore != 1 || countAfter != 0 {
		t.Errorf("%d tombstones before the rewrite and %d after it, expected 1 and 0", countBefore, countAfter)
	}
	checkValue(t, store, "kept", "value")
}
