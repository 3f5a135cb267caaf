package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
