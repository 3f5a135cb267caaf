package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// errFileChanged means that another program, such as a cleanup job, has deleted, replaced or modified a file of the backup.
var errFileChanged = errors.New("a file of the last restore point has changed")

// unknownSize is the expected size of a file that the manifest does not describe.
const unknownSize = -1

// checkRequiredFiles fails with errFileChanged unless all files that the next restore point needs are as the
// follower wrote or verified them. It compares metadata only, so it can precede every restore point.
func (f *follower) checkRequiredFiles() error {
	if err := f.checkOpenLog(); err != nil {
		return fmt.Errorf("%w: %w", errFileChanged, err)
	}
	infos := map[string]fs.FileInfo{}
	for path, expectedSize := range f.listImmutableFiles() {
		info, err := os.Stat(path)
		switch previous := f.immutableFileInfos[path]; {
		case err != nil:
			return fmt.Errorf("%w: %w", errFileChanged, err)
		case expectedSize != unknownSize && info.Size() != expectedSize:
			return fmt.Errorf("%w: %s has %d bytes, expected %d", errFileChanged, path, info.Size(), expectedSize)
		case previous != nil && !fileutil.IsUnchanged(previous, info):
			return fmt.Errorf("%w: %s was replaced or modified", errFileChanged, path)
		}
		infos[path] = info
	}
	f.immutableFileInfos = infos
	return nil
}

// checkOpenLog fails unless the path of the log names the open file, and that has exactly the written bytes.
func (f *follower) checkOpenLog() error {
	opened, openedErr := f.file.Stat()
	current, currentErr := os.Stat(f.file.Name())
	switch err := errors.Join(openedErr, currentErr); {
	case err != nil:
		return err
	case !os.SameFile(opened, current):
		return fmt.Errorf("%s was replaced", f.file.Name())
	case opened.Size() != f.head.ByteCount:
		return fmt.Errorf("%s has %d bytes, expected %d", f.file.Name(), opened.Size(), f.head.ByteCount)
	}
	return nil
}

// listImmutableFiles maps the paths of the last full copy, and of the finished logs that continue it, to their expected sizes.
func (f *follower) listImmutableFiles() map[string]int64 {
	lastCopy := f.lastCopy.Load()
	copyDirectory := newBackupSet(f.directory, lastCopy.number).directory
	sizes := map[string]int64{filepath.Join(copyDirectory, manifestName): unknownSize}
	if lastCopy.BacklogBytes > 0 {
		sizes[filepath.Join(copyDirectory, backlogName)] = lastCopy.BacklogBytes
	}
	for shard, summary := range lastCopy.Shards {
		sizes[getShardPath(copyDirectory, keyspace.ShardID(shard))] = summary.ByteCount
	}
	for number := lastCopy.number; number < f.backupSet.number; number++ {
		for _, name := range []string{headName, changeLogName} {
			sizes[filepath.Join(newBackupSet(f.directory, number).directory, name)] = unknownSize
		}
	}
	return sizes
}

// reopenDirectory verifies the backup as a start does, and so continues its log or begins a new full copy.
// lockedDirectory describes the directory that Follow has locked.
func (f *follower) reopenDirectory(lockedDirectory fs.FileInfo, cause error) error {
	if f.OnFileChange != nil {
		f.OnFileChange(cause)
	}
	// After an unmount, the path names a directory of another volume.
	if current, err := os.Stat(f.directory); err != nil || !os.SameFile(lockedDirectory, current) {
		return fmt.Errorf("directory %s was deleted, replaced or unmounted: %w", f.directory, cause)
	}
	f.immutableFileInfos = nil
	if err := f.openLastBackupSet(); err != nil {
		return err
	}
	f.reportRestorePoint()
	return nil
}
