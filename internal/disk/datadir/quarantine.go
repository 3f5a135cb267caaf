package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// Quarantine describes a move of corrupt files to CorruptDirectoryName.
type Quarantine struct {
	// Target is relative to the data directory.
	Target string `json:"target"`
	// KeepsLog is true if only the store moves.
	KeepsLog bool `json:"keeps_log"`
}

// RenameFunc is os.Rename, or a replacement that injects faults.
type RenameFunc func(oldPath, newPath string) error

// QuarantineFiles moves the store, and unless keepsLog the log, to CorruptDirectoryName or, if that has earlier ones, to its
// first unused subdirectory from 2. It deletes nothing, because earlier files may be the only copy of a shard's data.
func (d *Directory) QuarantineFiles(keepsLog bool, rename RenameFunc) error {
	quarantine := Quarantine{Target: CorruptDirectoryName, KeepsLog: keepsLog}
	for number := 2; HasReplicaFiles(d.GetPath(quarantine.Target)); number++ {
		quarantine.Target = filepath.Join(CorruptDirectoryName, strconv.Itoa(number))
	}
	err := d.moveSubdirectories(quarantine, rename)
	if !errors.Is(err, syscall.EXDEV) {
		return err
	}
	// OverlayFS cannot rename a directory of a lower layer, but can rename its files. The manifest keeps a start from opening a part of them.
	if err := d.UpdateManifest(func(manifest *Manifest) { manifest.Quarantine = quarantine }); err != nil {
		return err
	}
	return d.FinishQuarantine(rename)
}

// FinishQuarantine completes the quarantine that the manifest describes, if any. It precedes every use of the log and the store.
func (d *Directory) FinishQuarantine(rename RenameFunc) error {
	manifest, err := ReadManifest(d.GetPath())
	if err != nil || manifest.Quarantine == (Quarantine{}) {
		return err
	}
	if err := d.moveSubdirectories(manifest.Quarantine, func(oldPath, newPath string) error { return moveTree(oldPath, newPath, rename) }); err != nil {
		return err
	}
	return d.UpdateManifest(func(manifest *Manifest) { manifest.Quarantine = Quarantine{} })
}

// moveSubdirectories moves the log first: after a crash in between, the store is an old disk without a log, which is safe.
func (d *Directory) moveSubdirectories(quarantine Quarantine, move RenameFunc) error {
	if err := os.MkdirAll(d.GetPath(quarantine.Target), DirectoryMode); err != nil {
		return err
	}
	for _, name := range ReplicaDirectoryNames {
		if name == LogDirectoryName && quarantine.KeepsLog || !HasEntry(d.GetPath(), name) {
			continue
		}
		if err := move(d.GetPath(name), d.GetPath(quarantine.Target, name)); err != nil {
			return err
		}
		if err := d.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// moveTree moves the directory at oldPath by renaming each of its files. It can continue an interrupted call.
func moveTree(oldPath, newPath string, rename RenameFunc) error {
	entries, err := os.ReadDir(oldPath)
	if err = errors.Join(err, fileutil.MakeDirectory(newPath, DirectoryMode)); err != nil {
		return err
	}
	for _, entry := range entries {
		move := rename
		if entry.Type() == fs.ModeDir {
			move = func(oldPath, newPath string) error { return moveTree(oldPath, newPath, rename) }
		}
		if err := move(filepath.Join(oldPath, entry.Name()), filepath.Join(newPath, entry.Name())); err != nil {
			return err
		}
	}
	if err := fileutil.SyncDirectory(newPath); err != nil {
		return err
	}
	return os.Remove(oldPath)
}
