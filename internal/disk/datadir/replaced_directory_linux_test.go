package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/storage"
)

// The test uses a rename, because a mount needs privileges.
func TestStoreWritesTablesToTheLockedDirectoryAfterItsReplacement(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	directory, err := Lock(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.Close() })
	store, err := storage.NewBuilder(storage.Config{Directory: directory.GetPath(StoreDirectoryName), Identity: "test"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	originalPath := path + ".original"
	if err := errors.Join(os.Rename(path, originalPath), os.CopyFS(path, os.DirFS(originalPath)),
		store.WriteRow("seat", []byte("sold")), store.Finish(t.Context(), rowstore.Checkpoint{Index: 1, Term: 1})); err != nil {
		t.Fatal(err)
	}
	if !storage.HasTables(filepath.Join(originalPath, StoreDirectoryName)) {
		t.Errorf("the locked directory %s lacks the table of its checkpoint", originalPath)
	}
}
