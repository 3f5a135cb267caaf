package diskfault

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cutPowerAfterRename renames a directory with one unsynced file, and returns the file's new path and the error of CutPower.
func cutPowerAfterRename(t *testing.T, injector *Injector, renameDirectory func(oldPath, newPath string) error) (string, error) {
	oldPath, newPath := t.TempDir(), filepath.Join(t.TempDir(), "corrupt")
	created, err := injector.Create(filepath.Join(oldPath, "segment"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(created.Close(), renameDirectory(oldPath, newPath)); err != nil {
		t.Fatal(err)
	}
	_, err = injector.CutPower()
	return filepath.Join(newPath, "segment"), err
}

func TestCutPowerFollowsAQuarantinedFile(t *testing.T) {
	injector := NewInjector(vfs.Default)
	path, err := cutPowerAfterRename(t, injector, injector.Rename)
	if _, statErr := os.Stat(path); err != nil || !errors.Is(statErr, os.ErrNotExist) {
		t.Errorf("CutPower returned %v and Stat %v, expected nil and a removed file", err, statErr)
	}
}

func TestCutPowerFailsForAFileThatMovedWithoutTheInjector(t *testing.T) {
	if _, err := cutPowerAfterRename(t, NewInjector(vfs.Default), os.Rename); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("CutPower returned %v, expected %v", err, os.ErrNotExist)
	}
}
