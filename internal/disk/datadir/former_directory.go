package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// CheckFormerDirectory fails unless a deletion of the directory of instance, which no longer runs, removes the rows of
// instance and no others. So it fails for the files of another node or program, and for an absent disk.
func (m *Machine) CheckFormerDirectory(instance *Instance) error {
	identity, _, err := wal.ReadIdentity(filepath.Join(instance.Directory, LogDirectoryName))
	switch owner, _, _ := strings.Cut(identity, ","); {
	case err == nil && owner != m.FormatOwner(instance.Address):
		return fmt.Errorf("%s belongs to %s, expected %s; move it away", instance.Directory, owner, m.FormatOwner(instance.Address))
	case err == nil, errors.Is(err, wal.ErrCorrupt):
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case m.FindManifest(instance.Directory).IsUsed():
		return nil // A quarantine, a move or an earlier deletion has removed the log.
	}
	return cmp.Or(m.checkDiskIsPresent(instance), checkNoForeignFiles(instance))
}

// checkDiskIsPresent is for a directory that instance has not used.
func (m *Machine) checkDiskIsPresent(instance *Instance) error {
	if err := checkLinksHaveTargets(instance.Directory); err != nil {
		return err
	}
	record, err := m.ReadMachineRecord(m, instance, instance.Directory)
	if mountPoint := record.GetLatestLocation().MountPoint; err == nil && findMountPoint(mountPoint) != mountPoint && mountPoint != "" {
		return fmt.Errorf("%s was on the file system at %s, which is not mounted; mount it, or delete %s if that disk is gone", instance.Directory, mountPoint, m.GetRecordPath(instance.Name))
	}
	return err
}
