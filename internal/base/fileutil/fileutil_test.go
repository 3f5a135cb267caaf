package fileutil

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

var errInjected = errors.New("injected failure")

func requireEntryCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != expected {
		t.Fatalf("%s has entries %v and error %v, expected %d entries", directory, entries, err, expected)
	}
}

func TestFailedReplacementKeepsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := WriteFile(path, []byte("old"), 0o640); err != nil {
		t.Fatal(err)
	}
	err := ReplaceFile(path, 0o600, func(output io.Writer) error {
		_, err := io.WriteString(output, "new")
		return errors.Join(err, errInjected)
	})
	if !errors.Is(err, errInjected) {
		t.Errorf("error is %v, expected %v", err, errInjected)
	}
	if content, err := os.ReadFile(path); string(content) != "old" {
		t.Errorf("content is %q with error %v, expected %q", content, err, "old")
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o640 {
		t.Errorf("file is %v with error %v, expected mode 0640", info, err)
	}
	requireEntryCount(t, filepath.Dir(path), 1)
}

func TestFailedFillRestoresTheDirectory(t *testing.T) {
	parentDirectory := t.TempDir()
	for _, directory := range []string{filepath.Join(parentDirectory, "absent"), parentDirectory} {
		err := FillDirectory(directory, 0o700, func() error {
			return errors.Join(WriteFile(filepath.Join(directory, "file"), nil, 0o600), errInjected)
		})
		if !errors.Is(err, errInjected) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: error is %v, expected only %v", directory, err, errInjected)
		}
		requireEntryCount(t, parentDirectory, 0)
	}
}

func TestFillRefusesADirectoryWithEntries(t *testing.T) {
	directory := t.TempDir()
	fill := func() error { return WriteFile(filepath.Join(directory, "file"), nil, 0o600) }
	if err := FillDirectory(directory, 0o700, fill); err != nil {
		t.Fatal(err)
	}
	if err := FillDirectory(directory, 0o700, fill); err == nil {
		t.Error("the second fill succeeded, expected an error")
	}
	requireEntryCount(t, directory, 1)
}

// Two backups into one directory would overwrite each other's files, and the one that failed would
// delete the other.
func TestFillRefusesADirectoryThatIsBeingFilled(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "absent")
	err := FillDirectory(directory, 0o700, func() error {
		if err := FillDirectory(directory, 0o700, func() error { return nil }); err == nil {
			t.Error("the concurrent fill succeeded, expected an error")
		}
		return WriteFile(filepath.Join(directory, "file"), nil, 0o600)
	})
	if err != nil {
		t.Fatal(err)
	}
	requireEntryCount(t, directory, 1)
}

func TestFillAcceptsAMountPointAndKeepsItsRecoveryDirectory(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, recoveryDirectoryName), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []error{errInjected, nil} {
		if err := FillDirectory(directory, 0o700, func() error { return expected }); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
		requireEntryCount(t, directory, 1)
	}
}
