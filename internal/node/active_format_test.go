package node

import (
	"errors"
	"os"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

func TestActiveFormatIsTheHighestAndFollowsTheManifest(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	if err := datadir.WriteManifest(directory.GetPath(), datadir.Manifest{FormatVersion: 6, Host: "a"}); err != nil {
		t.Fatal(err)
	}
	gate := &formatGate{directory: directory, maxVersion: 8}
	for _, step := range []struct{ requested, expected format.Version }{{0, 6}, {7, 7}, {5, 7}, {9, 7}} {
		activationErr := gate.activateFormat(step.requested)
		manifest, err := datadir.ReadManifest(directory.GetPath())
		if err != nil || (activationErr != nil) != (step.requested > gate.maxVersion) ||
			gate.getVersion() != step.expected || manifest != (datadir.Manifest{FormatVersion: step.expected, Host: "a"}) {
			t.Errorf("a request for format %d left format %d, manifest %+v and error %v, expected format %d",
				step.requested, gate.getVersion(), manifest, errors.Join(activationErr, err), step.expected)
		}
	}
	path := directory.GetPath(datadir.ManifestFileName)
	if err := errors.Join(os.Remove(path), os.Mkdir(path, datadir.DirectoryMode)); err != nil {
		t.Fatal(err)
	}
	if err := gate.activateFormat(8); err == nil || gate.getVersion() != 7 {
		t.Errorf("without a writable manifest, the format is %d with error %v, expected 7 and an error", gate.getVersion(), err)
	}
}
