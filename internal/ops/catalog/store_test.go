package catalog_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSavedConfig(t *testing.T) *clusterfile.Config {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	requireNoError(t, err)
	requireNoError(t, config.Save())
	return config
}

func testStoreContract(t *testing.T, store catalog.Store) {
	const writerCount, changeCount = 4, 5
	stale, err := store.Load(t.Context())
	requireNoError(t, err)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for change := range changeCount {
				_, err := catalog.Update(t.Context(), store, func(d *catalog.Document) error { return d.SetValue(strconv.Itoa(writer*changeCount+change), "set") })
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if err := store.CompareAndSwap(t.Context(), stale); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a stale change has the error %v, expected %v", err, catalog.ErrConflict)
	}
	if _, err := catalog.Update(t.Context(), store, func(d *catalog.Document) error { d.Hosts = nil; return nil }); err == nil {
		t.Error("a document without hosts was stored")
	}
	current, err := store.Load(t.Context())
	requireNoError(t, err)
	if len(current.Settings.Tuning) != writerCount*changeCount || current.Version.Revision != writerCount*changeCount {
		t.Errorf("revision %d has the tuning %v, expected %d changes", current.Version.Revision, current.Settings.Tuning, writerCount*changeCount)
	}
}

func TestMemoryStore(t *testing.T) {
	testStoreContract(t, catalog.NewMemoryStore(catalog.NewDocument(newSavedConfig(t))))
}

func TestFileStore(t *testing.T) {
	config := newSavedConfig(t)
	store := catalog.NewFileStore(config, catalog.DefaultSettings)
	testStoreContract(t, store)
	beforeEdit, err := store.Load(t.Context())
	requireNoError(t, errors.Join(err, config.Save()))
	if err := store.CompareAndSwap(t.Context(), beforeEdit); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a change from before an edit of the file has the error %v, expected %v", err, catalog.ErrConflict)
	}
}

func TestFileStoreKeepsTheChangeOfTheLockHolder(t *testing.T) {
	config := newSavedConfig(t)
	store := catalog.NewFileStore(config, catalog.DefaultSettings)
	store.LockFile = func(context.Context) (func(), error) {
		raised, err := config.RaiseRecoveryEpoch(0, 1)
		requireNoError(t, err)
		return func() {}, raised.Save()
	}
	document, err := store.Load(t.Context())
	requireNoError(t, err)
	if err := store.CompareAndSwap(t.Context(), document); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a swap that has waited for another writer has the error %v, expected %v", err, catalog.ErrConflict)
	}
}

func TestClusterStore(t *testing.T) {
	sdk, err := client.Open(clustertest.Start(t, 1).GetConfig().Path, client.Config{})
	requireNoError(t, err)
	defer sdk.Close()
	store, initial := catalog.ClusterStore{Client: sdk}, catalog.NewDocument(newSavedConfig(t))
	if _, err := store.Load(t.Context()); !errors.Is(err, catalog.ErrNotFound) {
		t.Errorf("an empty catalog has the error %v, expected %v", err, catalog.ErrNotFound)
	}
	requireNoError(t, store.Create(t.Context(), initial))
	testStoreContract(t, store)
	if err := store.Create(t.Context(), initial); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("a second creation has the error %v, expected %v", err, catalog.ErrConflict)
	}
}
