package diskfault

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createFile(t *testing.T, injector *Injector, path, syncedText string) vfs.File {
	file, err := injector.Create(path, vfs.WriteCategoryUnspecified)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, file.Close()) })
	_, err = file.Write([]byte(syncedText))
	requireSuccess(t, errors.Join(err, file.Sync()))
	return file
}

func TestCutPowerKeepsExactlyWhatWasSynced(t *testing.T) {
	root, injector := t.TempDir(), NewInjector(vfs.Default)
	createFile(t, injector, filepath.Join(root, "synced"), "kept")
	appended := createFile(t, injector, filepath.Join(root, "temporary"), "kept")
	overwritten := createFile(t, injector, filepath.Join(root, "overwritten"), "kept........")
	createFile(t, injector, filepath.Join(root, "removed"), "")
	directory, err := injector.OpenDir(root)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(directory.Sync(), directory.Close()))

	createFile(t, injector, filepath.Join(root, "new"), "lost with its directory entry")
	_, err = appended.Write([]byte("lost"))
	requireSuccess(t, errors.Join(err, injector.Rename(filepath.Join(root, "temporary"), filepath.Join(root, "appended"))))
	_, err = overwritten.WriteAt([]byte("halflost"), 4)
	requireSuccess(t, err)
	_, err = overwritten.WriteAt([]byte("x"), 12)
	requireSuccess(t, errors.Join(err, injector.Remove(filepath.Join(root, "removed"))))

	loss, err := injector.CutPower()
	if expected := (PowerLoss{LostBytes: 9, LostFiles: 1, IsLogTorn: true}); err != nil || loss != expected {
		t.Errorf("loss %+v and error %v, expected %+v", loss, err, expected)
	}
	expectedFiles := map[string]string{"synced": "kept", "appended": "kept", "overwritten": "kepthalf\x00\x00\x00\x00\x00"}
	entries, err := os.ReadDir(root)
	if err != nil || len(entries) != len(expectedFiles) {
		t.Errorf("files %v and error %v, expected %d files", entries, err, len(expectedFiles))
	}
	for name, expected := range expectedFiles {
		if content, err := os.ReadFile(filepath.Join(root, name)); string(content) != expected {
			t.Errorf("%s has %q (error %v), expected %q", name, content, err, expected)
		}
	}
}

func TestFullDiskFailsWritesUntilHealed(t *testing.T) {
	injector := NewInjector(vfs.NewMem())
	file := createFile(t, injector, "file", "")
	injector.SetFaults(Faults{IsFull: true})
	_, writeError := file.Write([]byte("a"))
	_, overwriteError := file.WriteAt([]byte("a"), 0)
	_, createError := injector.Create("other", vfs.WriteCategoryUnspecified)
	for _, err := range []error{writeError, overwriteError, createError} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error %v, expected %v", err, syscall.ENOSPC)
		}
	}
	injector.SetFaults(Faults{})
	_, err := file.Write([]byte("a"))
	if evidence := injector.GetEvidence(); err != nil || evidence != (Evidence{FailedWrites: 3}) {
		t.Errorf("error %v and evidence %+v after healing, expected 3 failed writes", err, evidence)
	}
}

func TestDelayedSyncResumesWhenHealed(t *testing.T) {
	injector := NewInjector(vfs.NewMem())
	file := createFile(t, injector, "file", "")
	injector.SetFaults(Faults{SyncDelay: time.Hour, SyncDelayInterval: 3})
	requireSuccess(t, errors.Join(file.Sync(), file.SyncData()))
	result := make(chan error, 1)
	go func() { result <- file.SyncData() }()
	for injector.GetEvidence().DelayedSyncs == 0 {
		if len(result) > 0 {
			t.Fatal("the third sync was not delayed")
		}
		time.Sleep(time.Millisecond)
	}
	injector.SetFaults(Faults{})
	requireSuccess(t, <-result)
}
