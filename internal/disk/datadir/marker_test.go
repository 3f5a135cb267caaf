package datadir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func newMarkerLocation(t *testing.T) MarkerLocation {
	return MarkerLocation{parentDirectory: t.TempDir(), prefix: "puckett-1-0.0-", userID: os.Geteuid()}
}

// exchangeRecord opens the marker, stores next, and returns the record that it had.
func exchangeRecord(t *testing.T, location MarkerLocation, next string) string {
	t.Helper()
	opened, err := OpenMarker(location, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	previous := opened.LoadRecord()
	opened.Store([]byte(next))
	if err := opened.Close(); err != nil {
		t.Fatal(err)
	}
	return string(previous)
}

func TestMappingOfAMarkerDoesNotHoldItsLock(t *testing.T) {
	// A child of another test would share the descriptor until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	path, opened := filepath.Join(t.TempDir(), markerFileName), &Marker{}
	if err := errors.Join(opened.mapFile(path), opened.file.Close()); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), file.Close(), unix.Munmap(opened.memory)); err != nil {
		t.Errorf("lock a marker that is only mapped: %v", err)
	}
}

func TestOnlyOnePrivateMarkerIsTrusted(t *testing.T) {
	// Each case changes the directory of a valid marker.
	cases := map[string]func(t *testing.T, directory string) error{
		"owned by another user": func(t *testing.T, directory string) error {
			if os.Geteuid() != 0 {
				t.Skip("only root can change the owner")
			}
			return os.Chown(directory, 65534, 65534)
		},
		"writable by others": func(_ *testing.T, directory string) error { return os.Chmod(directory, 0o777) },
		"symbolic link": func(t *testing.T, directory string) error {
			target := filepath.Join(t.TempDir(), "target")
			if err := os.Rename(directory, target); err != nil {
				return err
			}
			return os.Symlink(target, directory)
		},
		"restored copy": func(_ *testing.T, directory string) error {
			return errors.Join(os.Mkdir(directory+"0", 0o700), os.CopyFS(directory+"0", os.DirFS(directory)), os.RemoveAll(directory), os.Rename(directory+"0", directory))
		},
		"earlier boot": func(_ *testing.T, directory string) error {
			path := filepath.Join(directory, markerOriginFileName)
			origin, err := os.ReadFile(path)
			_, inodeNumber, _ := strings.Cut(string(origin), " ")
			return errors.Join(err, os.WriteFile(path, []byte("earlier-boot-id "+inodeNumber), 0o600))
		},
		"one of two": func(_ *testing.T, directory string) error { return os.Mkdir(directory+"0", 0o700) },
	}
	for name, changeDirectory := range cases {
		t.Run(name, func(t *testing.T) {
			location := newMarkerLocation(t)
			exchangeRecord(t, location, "untrusted")
			paths, err := location.findDirectories()
			if err != nil || len(paths) != 1 {
				t.Fatalf("found directories %q with error %v, expected one", paths, err)
			}
			if err := changeDirectory(t, paths[0]); err != nil {
				t.Fatal(err)
			}
			if actual := exchangeRecord(t, location, "own"); actual != "" {
				t.Errorf("loaded record %q, expected none", actual)
			}
			if actual := exchangeRecord(t, location, ""); actual != "own" {
				t.Errorf("the next start loaded record %q, expected %q", actual, "own")
			}
		})
	}
}

// Without it, an upgrade while one replica is down would stop the shard.
func TestOnlyPrivateMarkerOfFormat1IsAdopted(t *testing.T) {
	for mode, expected := range map[os.FileMode]string{0o600: "format 1", 0o666: ""} {
		t.Run(mode.String(), func(t *testing.T) {
			location := newMarkerLocation(t)
			path, content := filepath.Join(location.parentDirectory, "puckett-1-0.0"), make([]byte, markerSize)
			location.inheritedPath = path
			content[0] = byte(copy(content[1:], "format 1"))
			if err := errors.Join(os.WriteFile(path, content, mode), os.Chmod(path, mode)); err != nil {
				t.Fatal(err)
			}
			if actual := exchangeRecord(t, location, "own"); actual != expected {
				t.Errorf("loaded record %q, expected %q", actual, expected)
			}
			if actual := exchangeRecord(t, location, ""); actual != "own" {
				t.Errorf("the next start loaded record %q, expected %q", actual, "own")
			}
		})
	}
}

func TestStartContinuesWithoutSharedMemory(t *testing.T) {
	location := newMarkerLocation(t)
	location.parentDirectory = filepath.Join(location.parentDirectory, "absent")
	for range 2 {
		if actual := exchangeRecord(t, location, "record"); actual != "" {
			t.Errorf("loaded record %q, expected none", actual)
		}
	}
}

func TestMarkerOfAnotherVMGenerationIsDiscarded(t *testing.T) {
	location := newMarkerLocation(t)
	exchangeRecord(t, location, "before the snapshot")
	for _, expected := range []string{"", "after the restore"} {
		opened, err := OpenMarker(location, 1, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if actual := string(opened.LoadRecord()); actual != expected {
			t.Errorf("loaded record %q, expected %q", actual, expected)
		}
		opened.Store([]byte("after the restore"))
		if err := opened.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDeletionOfAnOpenMarkerErasesItsRecord(t *testing.T) {
	location := newMarkerLocation(t)
	exchangeRecord(t, location, "before the deletion")
	opened, err := OpenMarker(location, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(location.Remove(), opened.DiscardIfRestored(0)); err != nil {
		t.Fatal(err)
	}
	if actual := opened.LoadRecord(); len(actual) != 0 {
		t.Errorf("loaded record %q, expected none", actual)
	}
	opened.Store([]byte("after the deletion"))
	if err := opened.Close(); err != nil {
		t.Fatal(err)
	}
	if actual := exchangeRecord(t, location, ""); actual != "" {
		t.Errorf("the next start loaded record %q, expected none", actual)
	}
}
