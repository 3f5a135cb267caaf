package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGuardedFSChangesNothingInAReplacement(t *testing.T) {
	directory, guard := filepath.Join(t.TempDir(), "log"), &GuardedFS{FS: vfs.Default}
	existingPath, newPath := filepath.Join(directory, "existing"), filepath.Join(directory, "new")
	t.Cleanup(guard.ReleaseDirectories)
	if err := errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(existingPath, nil, 0o600), guard.GuardDirectories(directory), guard.CheckDirectories()); err != nil {
		t.Fatal(err)
	}
	concurrentErr := guard.runGuarded(func() error {
		return errors.Join(os.Rename(directory, directory+".original"), os.CopyFS(directory, os.DirFS(directory+".original")))
	})
	getError := func(_ vfs.File, err error) error { return err }
	for name, err := range map[string]error{
		"concurrent operation": concurrentErr,
		"Create":               getError(guard.Create(newPath, vfs.WriteCategoryUnspecified)),
		"OpenReadWrite":        getError(guard.OpenReadWrite(newPath, vfs.WriteCategoryUnspecified)),
		"Open":                 getError(guard.Open(existingPath)),
		"Link":                 guard.Link(existingPath, newPath),
		"Rename":               guard.Rename(existingPath, newPath),
		"Remove":               guard.Remove(existingPath),
		"RemoveAll":            guard.RemoveAll(existingPath),
		"MkdirAll":             guard.MkdirAll(newPath, 0o700),
	} {
		if err == nil || !strings.Contains(err.Error(), "has replaced "+directory) {
			t.Errorf("%s returned %v, expected an error that names the replaced directory", name, err)
		}
	}
	if names, err := guard.List(directory); err != nil || len(names) != 1 || names[0] != "existing" {
		t.Errorf("the replacement has the files %v (error %v), expected only its own", names, err)
	}
}
