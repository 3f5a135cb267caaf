package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

// CheckUnrecordedDirectory implements datadir.Reader. Formats 1 to 3 kept no record of their directories. Without a marker, only
// a cluster file that is unchanged since the directory's last write shows that it has named no other directory since.
// The times can only add a refusal, so a wrong clock makes no start less safe.
func (Reader) CheckUnrecordedDirectory(machine *datadir.Machine, instance *datadir.Instance) error {
	if version, err := readLogFormat(instance.Directory); err != nil || version >= format.Version4 {
		return nil //nolint:nilerr // The start handles an absent or corrupt log.
	}
	if datadir.IsLocked(instance.Directory) || machine.LocateMarker(instance.Name).HasMarker() {
		return nil
	}
	// Kubernetes writes a mounted ConfigMap anew for each pod, so its time does not show an edit.
	if errors.Is(unix.Access(machine.ClusterFilePath, unix.W_OK), unix.EROFS) {
		return nil
	}
	// Unlike the modification time, the change time also rises when an earlier file is moved or copied back.
	var clusterFile unix.Stat_t
	if err := unix.Stat(machine.ClusterFilePath, &clusterFile); err != nil {
		return fmt.Errorf("read the change time of %s: %w", machine.ClusterFilePath, err)
	}
	changeTime, writeTime := time.Unix(clusterFile.Ctim.Unix()), findLastWriteTime(instance.Directory)
	if !changeTime.After(writeTime) {
		return nil
	}
	return fmt.Errorf("%s may be an outdated copy: it was last written at %s, %s has changed since, and the earlier release kept no record of its directories; "+
		"set the data_directory on which node %v last ran; if it is this one, confirm that with 'touch %s'",
		instance.Directory, writeTime.Format(time.RFC3339), machine.ClusterFilePath, instance.Address, filepath.Join(instance.Directory, datadir.LogDirectoryName))
}

// findLastWriteTime returns the latest modification time in the log and the store of directory. A refused start changes neither.
func findLastWriteTime(directory string) (latest time.Time) {
	for _, name := range []string{datadir.LogDirectoryName, datadir.StoreDirectoryName} {
		// The separator makes the walk follow a symbolic link. An unreadable file is no evidence.
		_ = filepath.Walk(filepath.Join(directory, name)+string(filepath.Separator), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.ModTime().After(latest) {
				latest = info.ModTime()
			}
			return nil
		})
	}
	return latest
}
