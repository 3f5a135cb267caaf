package datadir_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

func TestFlippedBitGivesNoOtherManifest(t *testing.T) {
	directory, expected := t.TempDir(), datadir.Manifest{FormatVersion: 5, Host: "127.0.1.4"}
	path := filepath.Join(directory, datadir.ManifestFileName)
	if err := datadir.WriteManifest(directory, expected); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if actual, readErr := datadir.ReadManifest(directory); err != nil || readErr != nil || actual != expected {
		t.Fatalf("the manifest is %+v with errors %v and %v, expected %+v", actual, err, readErr, expected)
	}
	for bit := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := datadir.ReadManifest(directory); err != nil || actual != expected && actual != (datadir.Manifest{}) {
			t.Fatalf("%q gives %+v and error %v, expected %+v or the zero value", damaged, actual, err, expected)
		}
	}
}
