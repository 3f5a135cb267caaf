package diskfault

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCutPowerIgnoresAQuarantinedFile(t *testing.T) {
	injector, path := NewInjector(vfs.Default), filepath.Join(t.TempDir(), "segment")
	created, err := injector.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(created.Close(), os.Rename(path, path+".corrupt")); err != nil {
		t.Fatal(err)
	}
	if _, err := injector.CutPower(); err != nil {
		t.Error(err)
	}
}
