package storage

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

var shouldWriteFixture = flag.Bool("write-fixture", false, "write the test fixture of the current format version")

// TestFixtureOpens reads a store that an earlier build wrote. If it fails, the stored format has
// changed: raise FormatVersion and run the test with -write-fixture.
func TestFixtureOpens(t *testing.T) {
	fixtureDirectory := fmt.Sprint("testdata/format-", FormatVersion)
	expected := NewMemoryStore(1)
	writeFixtureRows(expected, expected.CompleteCheckpoint)
	if *shouldWriteFixture {
		store := openStore(t, Config{Directory: fixtureDirectory, Identity: "fixture"})
		writeFixtureRows(store, func() { waitForCheckpoint(t, store) })
		requireNoError(t, store.Close())
	}

	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	store := openStore(t, Config{Directory: directory, Identity: "fixture"})
	defer func() { requireNoError(t, store.Close()) }()
	if actual := store.GetCheckpoint(); !reflect.DeepEqual(actual, expected.GetCheckpoint()) {
		t.Errorf("checkpoint is %+v, expected %+v", actual, expected.GetCheckpoint())
	}
	if actual := computeDigest(t, store, 2); actual != computeDigest(t, expected, 2) {
		t.Errorf("digest is %+v, expected %+v", actual, computeDigest(t, expected, 2))
	}
}

func writeFixtureRows(store rowstore.Store, completeCheckpoint func()) {
	putRows(store, 100, "first")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1, Term: 1})
	completeCheckpoint()
	putRows(store, 10, "second")
	store.Delete(getTestKey(50))
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 2, Term: 1, Metadata: []byte("metadata")})
	completeCheckpoint()
}
