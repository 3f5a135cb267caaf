package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// Backup sets are deleted oldest first, each under an exclusive lock on its log. So a reader protects all of them
// with a shared lock on the oldest log.

const pruneRetryInterval = time.Second

// lockBackupSets is listBackupSets, and prevents the deletion of the result until unlock is called.
func lockBackupSets(directory string) (_ []*backupSet, unlock func(), _ error) {
	for {
		backupSets, err := listBackupSets(directory)
		if err != nil {
			return nil, nil, err
		}
		unlock = func() {}
		for _, g := range backupSets {
			// A single backup has no log. On a file system without locks no follower runs, since it locks the directory.
			if unlockLog, err := g.lockLog(os.O_RDONLY, syscall.LOCK_SH); err == nil {
				unlock = unlockLog
				break
			}
		}
		if len(backupSets) == 0 || !backupSets[0].isUnused() {
			return backupSets, unlock, nil
		}
		unlock()
	}
}

func (g *backupSet) lockLog(openFlags, operation int) (unlock func(), _ error) {
	return fileutil.LockFile(filepath.Join(g.directory, changeLogName), openFlags, operation)
}

// pruneBackupSets deletes the backup sets that no restore point of the last KeepTime needs. It needs no free space.
func (f *follower) pruneBackupSets() (err error) {
	if f.obsolete, err = findObsoleteBackupSets(f.directory, time.Now().Add(-cmp.Or(f.KeepTime, DefaultKeepTime))); err == nil {
		f.obsolete, err = deleteBackupSets(f.obsolete)
	}
	return err
}

// findObsoleteBackupSets returns those before the last one that can restore a point up to keepTime from its own full copy.
func findObsoleteBackupSets(directory string, keepTime time.Time) ([]*backupSet, error) {
	backupSets, err := listAllBackupSets(directory)
	for index, kept := range slices.Backward(backupSets) {
		if manifest, err := readManifest(kept.directory); err != nil || manifest.CompletedAt.After(keepTime) {
			continue
		}
		if _, err := kept.loadCopy(); err == nil && kept.hasOwnPoint(keepTime) {
			return backupSets[:index], nil
		}
	}
	return nil, err
}

// deleteBackupSets stops at the first backup set that a reader has locked, and returns those from there on.
func deleteBackupSets(backupSets []*backupSet) ([]*backupSet, error) {
	for index, g := range backupSets {
		if err := g.deleteFiles(); errors.Is(err, syscall.EWOULDBLOCK) {
			return backupSets[index:], nil
		} else if err != nil {
			return nil, fmt.Errorf("prune the backup: %w", err)
		}
	}
	return nil, nil
}

// deleteFiles marks the backup set first, and removes the mark last, so that a crash leaves nothing that looks like damage.
func (g *backupSet) deleteFiles() error {
	// NFS grants an exclusive lock only to a writer.
	if unlock, err := g.lockLog(os.O_WRONLY, syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		defer unlock()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !g.isUnused() {
		if err := markPruned(g.directory); err != nil {
			return err
		}
	}
	if err := errors.Join(g.deleteCopy(), os.RemoveAll(filepath.Join(g.directory, changeLogName)), fileutil.SyncDirectory(g.directory)); err != nil {
		return err
	}
	if g.number == 0 {
		return os.RemoveAll(filepath.Join(g.directory, headName))
	}
	return os.RemoveAll(g.directory)
}

func (g *backupSet) deleteCopy() error {
	names, err := fs.Glob(os.DirFS(g.directory), "shard-*.rows.zst")
	for _, name := range append([]string{manifestName, backlogName}, names...) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(g.directory, name)))
	}
	return err
}
