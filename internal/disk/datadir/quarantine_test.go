package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestQuarantineKeepsEarlierFiles(t *testing.T) {
	directory, err := Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.Close() })
	targets, names := []string{"corrupt", "corrupt/2", "corrupt/3"}, []string{LogDirectoryName, StoreDirectoryName}
	for _, target := range targets {
		for _, name := range names {
			if err := errors.Join(os.Mkdir(directory.GetPath(name), DirectoryMode), os.WriteFile(filepath.Join(directory.GetPath(name), "file"), []byte(target), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if err := directory.QuarantineFiles(false, os.Rename); err != nil {
			t.Fatal(err)
		}
	}
	for _, target := range targets {
		for _, name := range names {
			if content, err := os.ReadFile(filepath.Join(directory.GetPath(target), name, "file")); string(content) != target {
				t.Errorf("%s/%s has %q with error %v, expected %q", target, name, content, err, target)
			}
		}
	}
}

// lockDirectoryWithFiles returns a directory with the files at paths, each of which contains its path.
func lockDirectoryWithFiles(t *testing.T, paths []string) *Directory {
	directory, err := Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.Close() })
	for _, path := range paths {
		if err := errors.Join(os.MkdirAll(filepath.Dir(directory.GetPath(path)), DirectoryMode), os.WriteFile(directory.GetPath(path), []byte(path), FileMode)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestQuarantineOfTheStoreKeepsTheLog(t *testing.T) {
	directory := lockDirectoryWithFiles(t, []string{"log/header", "store/tables/LOCK"})
	if err := directory.QuarantineFiles(true, os.Rename); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]bool{"log/header": true, "corrupt/store/tables/LOCK": true, "store": false, "corrupt/log": false} {
		if actual := HasEntry(directory.GetPath(), path); actual != expected {
			t.Errorf("the existence of %s is %t, expected %t", path, actual, expected)
		}
	}
}

// As in a lower layer of OverlayFS, only files can be renamed. Each case crashes at another rename.
func TestQuarantineMovesADirectoryOfALowerOverlayLayer(t *testing.T) {
	paths := []string{"log/00000001.log", "log/header", "store/tables/000004.sst", "store/tables/MANIFEST-000001"}
	for crashIndex := range len(paths) + 1 {
		directory, renameCount := lockDirectoryWithFiles(t, paths), 0
		renameFile := func(oldPath, newPath string) error {
			if info, err := os.Stat(oldPath); err == nil && info.IsDir() {
				return syscall.EXDEV
			}
			if renameCount++; renameCount == crashIndex+1 {
				return syscall.EIO
			}
			return os.Rename(oldPath, newPath)
		}
		if err := directory.QuarantineFiles(false, renameFile); errors.Is(err, syscall.EIO) != (crashIndex < len(paths)) {
			t.Fatalf("with a crash at rename %d, QuarantineFiles returned %v", crashIndex, err)
		}
		if err := directory.FinishQuarantine(renameFile); err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			if content, err := os.ReadFile(directory.GetPath(CorruptDirectoryName, path)); string(content) != path {
				t.Errorf("with a crash at rename %d, the quarantined %s has %q and error %v", crashIndex, path, content, err)
			}
		}
		if manifest, err := ReadManifest(directory.GetPath()); err != nil || manifest != (Manifest{}) || HasReplicaFiles(directory.GetPath()) {
			t.Errorf("with a crash at rename %d, the manifest is %+v with error %v, expected no pending quarantine, log or store", crashIndex, manifest, err)
		}
	}
}
