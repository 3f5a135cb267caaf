package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRootIsRefusedOnTheFilesOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner")
	}
	const serviceUserID = 65534
	for path, isRefused := range map[string]bool{"data/log": true, RecordDirectoryName: true, "data": false} {
		directory := t.TempDir()
		machine, instance := &Machine{ClusterFilePath: filepath.Join(directory, "cluster.yaml")}, &Instance{Directory: filepath.Join(directory, "data")}
		ownedPath := filepath.Join(directory, path)
		if err := errors.Join(os.MkdirAll(ownedPath, DirectoryMode), machine.CheckPermissions(instance), os.Chown(ownedPath, serviceUserID, serviceUserID)); err != nil {
			t.Fatal(err)
		}
		if err := machine.CheckPermissions(instance); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "the user with ID 65534") {
			t.Errorf("with another owner of %s, CheckPermissions returned %v, expected a refusal: %t", path, err, isRefused)
		}
		if entries, err := os.ReadDir(ownedPath); err != nil || len(entries) > 0 {
			t.Errorf("%s has the entries %v and error %v after the check, expected none", path, entries, err)
		}
	}
}
