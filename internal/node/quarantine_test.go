package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestQuarantineKeepsEarlierFiles(t *testing.T) {
	directory, err := lockDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.close() })
	targets, names := []string{"corrupt", "corrupt/2", "corrupt/3"}, []string{LogDirectoryName, StoreDirectoryName}
	for _, target := range targets {
		for _, name := range names {
			if err := errors.Join(os.Mkdir(directory.getPath(name), directoryMode), os.WriteFile(filepath.Join(directory.getPath(name), "file"), []byte(target), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if err := directory.quarantineFiles(os.Rename); err != nil {
			t.Fatal(err)
		}
	}
	for _, target := range targets {
		for _, name := range names {
			if content, err := os.ReadFile(filepath.Join(directory.getPath(target), name, "file")); string(content) != target {
				t.Errorf("%s/%s has %q with error %v, expected %q", target, name, content, err, target)
			}
		}
	}
}

func TestQuarantineMovesADirectoryOfALowerOverlayLayer(t *testing.T) {
	directory, err := lockDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.close() })
	logPath := directory.getPath(LogDirectoryName)
	if err := os.Mkdir(logPath, directoryMode); err != nil {
		t.Fatal(err)
	}
	err = directory.quarantineFiles(func(oldPath, newPath string) error {
		if oldPath == logPath {
			return syscall.EXDEV
		}
		return os.Rename(oldPath, newPath)
	})
	if err != nil && !errors.Is(err, syscall.EXDEV) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "A corrupt replica in a lower layer of OverlayFS does not repair itself", err)
}
