package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

const bucketURL = "s3://" + s3test.Bucket

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func openStore(t *testing.T, location string) objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(location)
	requireError(t, err, nil)
	return store
}

func openLockedStore(t *testing.T, location string) objectstore.Store {
	t.Helper()
	store := openStore(t, location)
	lock, err := store.LockWriter(t.Context())
	requireError(t, err, nil)
	t.Cleanup(lock.Release)
	return store
}

func putObject(t *testing.T, store objectstore.Store, name string, content []byte, expected objectstore.Version) objectstore.Version {
	t.Helper()
	version, err := store.Put(t.Context(), name, content, expected)
	requireError(t, err, nil)
	return version
}

func requireContent(t *testing.T, store objectstore.Store, name string, expected []byte, expectedVersion objectstore.Version) {
	t.Helper()
	content, version, err := objectstore.ReadObject(t.Context(), store, name)
	if err != nil || !bytes.Equal(content, expected) || version != expectedVersion {
		t.Fatalf("%s has %d bytes, version %q and error %v; expected the %d stored bytes and version %q", name, len(content), version, err, len(expected), expectedVersion)
	}
}

func requireListing(t *testing.T, store objectstore.Store, directory string, expected ...objectstore.Entry) {
	t.Helper()
	if entries, err := store.List(t.Context(), directory); err != nil || !slices.Equal(entries, expected) {
		t.Fatalf("directory %q has %v with error %v, expected %v", directory, entries, err, expected)
	}
}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	return content
}

func TestContract(t *testing.T) {
	t.Run("directory", func(t *testing.T) { testContract(t, t.TempDir()) })
	t.Run("mock", func(t *testing.T) {
		s3test.StartMock(t).SetEnvironment(t)
		testContract(t, bucketURL)
	})
	t.Run("SeaweedFS", func(t *testing.T) {
		s3test.StartSeaweedFS(t).SetEnvironment(t)
		testContract(t, bucketURL)
	})
}

func testContract(t *testing.T, parent string) {
	for name, test := range map[string]func(*testing.T, string){
		"content": testContent, "conditions": testConditions, "listing": testListing, "writer lock": testWriterLock, "pins": testPins,
	} {
		t.Run(name, func(t *testing.T) { test(t, parent+"/Zürich+1/"+name) })
	}
}

func testContent(t *testing.T, location string) {
	store := openLockedStore(t, location)
	for _, byteCount := range []int{0, 1, 9 << 20} {
		content := generateContent(byteCount)
		requireContent(t, store, "a/b", content, putObject(t, store, "a/b", content, objectstore.AnyVersion))
	}
	requireError(t, store.Delete(t.Context(), "a/b", "absent"), nil)
	_, _, err := store.Open(t.Context(), "a/b")
	requireError(t, err, fs.ErrNotExist)
}

func testConditions(t *testing.T, location string) {
	store := openLockedStore(t, location)
	first := putObject(t, store, "head", []byte("first"), objectstore.Absent)
	second := putObject(t, store, "head", []byte("second"), first)
	for _, expected := range []objectstore.Version{objectstore.Absent, first} {
		_, err := store.Put(t.Context(), "head", []byte("third"), expected)
		requireError(t, err, objectstore.ErrConflict)
	}
	requireContent(t, store, "head", []byte("second"), second)
	_, err := store.Put(t.Context(), "absent", []byte("first"), first)
	requireError(t, err, objectstore.ErrConflict)
}

func testListing(t *testing.T, location string) {
	store := openLockedStore(t, location)
	putObject(t, openLockedStore(t, location+"-eu"), "sibling", nil, objectstore.Absent)
	requireListing(t, store, "")
	requireListing(t, store, "absent")
	var entries []objectstore.Entry
	for index := range 20 {
		name := fmt.Sprintf("%02d", index)
		entries = append(entries, objectstore.Entry{Name: name, Version: putObject(t, store, "set/"+name, []byte(name), objectstore.Absent)})
	}
	top := objectstore.Entry{Name: "top", Version: putObject(t, store, "top", []byte("top"), objectstore.Absent)}
	requireListing(t, store, "set", entries...)
	requireListing(t, store, "", objectstore.Entry{Name: "set", IsDirectory: true}, top)
	for _, entry := range entries {
		requireError(t, store.Delete(t.Context(), "set/"+entry.Name), nil)
	}
	requireListing(t, store, "set")
}

func testWriterLock(t *testing.T, location string) {
	lock, err := openStore(t, location).LockWriter(t.Context())
	requireError(t, err, nil)
	_, err = openStore(t, location).LockWriter(t.Context())
	requireError(t, err, objectstore.ErrLocked)
	requireError(t, lock.Confirm(t.Context()), nil)
	lock.Release()
	openLockedStore(t, location)
}

func testPins(t *testing.T, location string) {
	store := openLockedStore(t, location)
	pinned := objectstore.Entry{Name: "pinned", Version: putObject(t, store, "pinned", []byte("pinned"), objectstore.Absent)}
	unpins := []func(){openStore(t, location).Pin(t.Context(), "pinned"), openStore(t, location).Pin(t.Context(), "pinned")}
	requireListing(t, store, "", pinned)
	for _, unpin := range unpins {
		_, err := store.ExcludePins(t.Context(), "pinned")
		requireError(t, err, objectstore.ErrPinned)
		unpin()
	}
	for _, name := range []string{"pinned", "absent"} {
		release, err := store.ExcludePins(t.Context(), name)
		requireError(t, err, nil)
		release()
	}
}
