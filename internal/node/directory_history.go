package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
)

// A cluster file that another host has written can lack the data_directory of a holder. The holder would then start
// on an empty or outdated directory, and its shard would count a lost disk. So each holder keeps, beside the cluster
// file, the history of the directories on which it has joined its shard: a JSON array of directoryRecord, the latest last.

type directoryRecord struct {
	// Path is a clusterfile.Node.DataPath.
	Path string `json:"path"`
	// Number rises with each record, and is also in the directory's numberFileName. A copy keeps the number of
	// its original until the holder joins on it. So a lower number identifies outdated files at any path.
	Number int `json:"number"`
	// MountPoint is that of the directory's file system.
	MountPoint string `json:"mount_point"`
	// FileSystemID tells disks at one mount point apart. It only starts a new record, because on XFS a reboot can change it.
	FileSystemID [2]int32 `json:"file_system_id"`
	// RealPath tells the targets of a symbolic link apart. Like FileSystemID, it can change while the files stay current.
	RealPath string `json:"real_path"`
	// IsOnClusterVolume is true if MountPoint has the file system of the cluster directory. The two can move together.
	IsOnClusterVolume bool `json:"is_on_cluster_volume"`
}

// numberFileName is the file of a data directory with its directoryRecord.Number.
const numberFileName = "directory-number"

// historyDirectoryName is the subdirectory of the cluster directory with the history of each holder.
const historyDirectoryName = "directories"

func getHistoryPath(cluster *clusterfile.Config, holder *clusterfile.Node) string {
	return filepath.Join(cluster.GetDirectory(), historyDirectoryName, fmt.Sprintf("%v-%s.json", cluster.ClusterID, holder.GetName()))
}

func readDirectoryHistory(cluster *clusterfile.Config, holder *clusterfile.Node) (records []directoryRecord, err error) {
	path := getHistoryPath(cluster, holder)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; delete it once you have checked the data_directory of node %v", path, err, holder.Address)
	}
	return records, nil
}

func (n *node) hasDirectoryHistory() bool {
	_, err := os.Stat(getHistoryPath(n.Cluster, n.getHolder()))
	return !errors.Is(err, fs.ErrNotExist)
}

// isLocationOf reports whether directory has the path and the file system of r.
func (r directoryRecord) isLocationOf(cluster *clusterfile.Config, directory string) bool {
	mountPoint := findMountPoint(directory)
	return isSameDirectory(cluster.ResolvePath(r.Path), directory) &&
		(mountPoint == r.MountPoint || r.IsOnClusterVolume && mountPoint == findMountPoint(cluster.GetDirectory()))
}

// isTargetOf reports whether directory resolves to the file system and the real path of r.
func (r directoryRecord) isTargetOf(directory string) bool {
	return readFileSystemID(directory) == r.FileSystemID && findRealPath(directory) == r.RealPath
}

// hasLockedLatestDirectory reports whether the locked directory is the target of the latest record.
func (n *node) hasLockedLatestDirectory() bool {
	records, _ := readDirectoryHistory(n.Cluster, n.getHolder()) // An unreadable history has no latest record.
	latest := getLatestRecord(records)
	return n.directory.fileSystemID == latest.FileSystemID && n.directory.realPath == latest.RealPath
}

func findLastFrame(directory string) wal.FrameID {
	return wal.FindLastFrame(filepath.Join(directory, LogDirectoryName))
}

func readDirectoryNumber(directory string) int {
	content, _ := os.ReadFile(filepath.Join(directory, numberFileName)) // A directory without the file has the number 0.
	number, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	return number
}

func raiseDirectoryNumber(directory string, number int) error {
	if readDirectoryNumber(directory) >= number {
		return nil
	}
	return fileutil.WriteFile(filepath.Join(directory, numberFileName), fmt.Appendln(nil, number), 0o600)
}

func getLatestRecord(records []directoryRecord) directoryRecord {
	if len(records) == 0 {
		return directoryRecord{}
	}
	return records[len(records)-1]
}

// adoptLatestNumber is for a directory that has passed checkDirectoryChoice. An empty disk would otherwise look outdated after its first write.
func (n *node) adoptLatestNumber() error {
	records, err := readDirectoryHistory(n.Cluster, n.getHolder())
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	if !latest.isLocationOf(n.Cluster, n.directory.getPath()) || contradictsTokenLog(n.Cluster, n.getHolder()) {
		n.saveStopToken()
		n.syncStopToken()
	}
	return raiseDirectoryNumber(n.directory.getPath(), latest.Number)
}

// saveJoinOnLog is replica.Config.SaveJoin. It blocks the event loop for three syncs, and for two writes if the directory is new to the history.
func (n *node) saveJoinOnLog(log *wal.Log) error {
	// The write record is first, because a new history would make one that the operator has overridden valid again.
	if err := n.saveMachineRecord("its last write", func() error { return n.writeRecorder.recordJoin(log) }); err != nil {
		return err
	}
	return n.saveJoin()
}

// saveJoin makes the data directory the holder's only current one. It syncs the directory of the history.
func (n *node) saveJoin() error {
	return n.saveMachineRecord("its data directory", func() error {
		if err := n.directory.checkNotReplaced(n.getHolder().DataDirectory); err != nil {
			return err
		}
		// The record is first, or a crash would leave a current copy without its proof.
		if err := recordDirectory(n.Cluster, n.getHolder()); err != nil {
			return err
		}
		return n.revokeStopToken()
	})
}

// recordDirectory makes the data directory of holder the latest of its history.
func recordDirectory(cluster *clusterfile.Config, holder *clusterfile.Node) error {
	records, err := readDirectoryHistory(cluster, holder)
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	mountPoint, err := readMountPoint(holder.DataDirectory, unix.Stat)
	clusterMountPoint, clusterErr := readMountPoint(cluster.GetDirectory(), unix.Stat)
	if err = errors.Join(err, clusterErr); err != nil {
		return err
	}
	next := directoryRecord{Path: holder.DataPath, MountPoint: mountPoint, FileSystemID: readFileSystemID(holder.DataDirectory)}
	if next.Path == latest.Path && next.MountPoint == latest.MountPoint && latest.isTargetOf(holder.DataDirectory) {
		return nil
	}
	next.RealPath = findRealPath(holder.DataDirectory)
	next.IsOnClusterVolume = next.MountPoint == clusterMountPoint
	next.Number = max(latest.Number+1, readDirectoryNumber(holder.DataDirectory))
	// The directory is first, or a crash would leave it outdated.
	if err := raiseDirectoryNumber(holder.DataDirectory, next.Number); err != nil {
		return err
	}
	content, err := json.Marshal(append(records, next))
	historyPath := getHistoryPath(cluster, holder)
	if err = errors.Join(err, fileutil.MakeDirectory(filepath.Dir(historyPath), directoryMode)); err != nil {
		return err
	}
	return fileutil.WriteFile(historyPath, append(content, '\n'), 0o600)
}

// listLaterDirectories returns the DataPath of each directory that may have later data of holder than its configured one.
func listLaterDirectories(cluster *clusterfile.Config, holder *clusterfile.Node, records []directoryRecord) (paths []string) {
	for _, record := range records {
		paths = append(paths, record.Path)
	}
	if isUsedDirectory(cluster, holder) {
		for index, path := range slices.Backward(paths) {
			if cluster.ResolvePath(path) == holder.DataDirectory {
				return paths[index+1:]
			}
		}
		return listDirectoriesWithLaterLog(cluster, holder, paths)
	}
	// There is no history in a read-only cluster directory, or before the first start of format 4.
	entries, _ := os.ReadDir(cluster.ResolvePath(cluster.GetDataPath())) // An absent directory has no entries.
	for _, entry := range entries {
		if nodeID, _, _ := strings.Cut(entry.Name(), "-g"); nodeID == holder.Address.String() {
			paths = append(paths, filepath.Join(cluster.GetDataPath(), entry.Name()))
		}
	}
	return paths
}

// listDirectoriesWithLaterLog is for a used directory that is not in the history paths. That is either a copy that the
// operator has made, or was last used before the history began. Only a current copy has the last frame of the others.
func listDirectoriesWithLaterLog(cluster *clusterfile.Config, holder *clusterfile.Node, paths []string) (laterPaths []string) {
	if len(paths) == 0 {
		return nil
	}
	own := findLastFrame(holder.DataDirectory)
	for index, path := range paths {
		other := findLastFrame(cluster.ResolvePath(path))
		// A replica that has copied its data from its peers has a new log, whose frames cannot be compared with earlier ones.
		isLatestWithNewLog := index == len(paths)-1 && other.Number > 0 && other.LogID != own.LogID
		// A running node writes further frames when it stops.
		if isLatestWithNewLog || other.LogID == own.LogID && other.Number > own.Number || isDirectoryLocked(cluster.ResolvePath(path)) {
			laterPaths = append(laterPaths, path)
		}
	}
	return laterPaths
}

// checkNoOtherDirectory fails if this machine has the data of holder in another directory than the configured one.
// A destination receives its files, so it may start beside those of an earlier generation.
func checkNoOtherDirectory(cluster *clusterfile.Config, holder *clusterfile.Node, isDestination bool) error {
	records, err := readDirectoryHistory(cluster, holder)
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	for _, path := range slices.Backward(listLaterDirectories(cluster, holder, records)) {
		directory := cluster.ResolvePath(path)
		if !isSameDirectory(directory, holder.DataDirectory) && hasReplicaOf(cluster, holder, directory) && (!isDestination || hasCompletedMove(directory, holder)) {
			if err := cmp.Or(checkNotSuperseded(cluster, holder, records, directory), checkCopyIsCurrent(cluster, holder, latest, directory)); err != nil {
				return err
			}
			return fmt.Errorf("%s gives node %v the data directory %s, but its data is in %s; set 'data_directory: %s' on that node, "+
				"or move that directory, or delete it so that the node copies the data from its peers", cluster.Path, holder.Address, holder.DataDirectory, directory, path)
		}
	}
	if isDestination {
		return nil
	}
	return cmp.Or(checkNotSuperseded(cluster, holder, records, holder.DataDirectory), checkIsMounted(cluster, holder, latest),
		checkCopyIsCurrent(cluster, holder, latest, holder.DataDirectory), checkDiskIsCurrent(cluster, holder, latest))
}

// checkDiskIsCurrent fails if another file system or link target at the location of latest has outdated files of holder. A changed
// FileSystemID alone proves nothing, and in the same directory one replica may be restored from an older copy.
func checkDiskIsCurrent(cluster *clusterfile.Config, holder *clusterfile.Node, latest directoryRecord) error {
	directory := holder.DataDirectory
	if !latest.isLocationOf(cluster, directory) || latest.isTargetOf(directory) ||
		!contradictsTokenLog(cluster, holder) && !lacksRecordedFrame(cluster, holder) || findLastFrame(directory).Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is an outdated copy: node %v has since run on another file system or link target, in %s; %s",
		directory, holder.Address, latest.RealPath, formatCopyAdvice(cluster, holder))
}

func formatCopyAdvice(cluster *clusterfile.Config, holder *clusterfile.Node) string {
	return fmt.Sprintf("mount or restore the original, and use it or copy it again; if it is lost, move the copy away, so that the node copies the data from its peers; "+
		"if the copy is current, or no peer has the data, delete %s to continue on it", getHistoryPath(cluster, holder))
}

// checkCopyIsCurrent fails if directory has a log at another location than latest, unless a stop token or the
// original shows that holder has not run on the original since the copy.
func checkCopyIsCurrent(cluster *clusterfile.Config, holder *clusterfile.Node, latest directoryRecord, directory string) error {
	if latest.Path == "" || latest.isLocationOf(cluster, directory) || hasStopToken(cluster, holder, directory) {
		return nil
	}
	original, lastFrame := cluster.ResolvePath(latest.Path), findLastFrame(directory)
	if lastFrame.Number == 0 || latest.isLocationOf(cluster, original) && findLastFrame(original) == lastFrame {
		return nil
	}
	return fmt.Errorf("%s may be an outdated copy: node %v last ran in %s on the file system at %s, and has not stopped cleanly on the copied files; %s",
		directory, holder.Address, original, latest.MountPoint, formatCopyAdvice(cluster, holder))
}

// checkNotSuperseded fails if directory has files that holder has left for a later directory, which may be absent.
func checkNotSuperseded(cluster *clusterfile.Config, holder *clusterfile.Node, records []directoryRecord, directory string) error {
	latest := getLatestRecord(records)
	latestDirectory := cluster.ResolvePath(latest.Path)
	// The only directory of a holder may be restored from a copy that an earlier release has written.
	isOnlyDirectory := len(records) == 1 && isSameDirectory(latestDirectory, directory)
	if isOnlyDirectory || readDirectoryNumber(directory) >= latest.Number || findLastFrame(directory).Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is outdated, because node %v has since run on later files, in %s on the file system at %s; mount or restore those, and use them; "+
		"if they are lost, move the outdated directory away, so that the node copies the data from its peers; if no peer has the data, delete %s to continue without the later commits",
		directory, holder.Address, latestDirectory, latest.MountPoint, getHistoryPath(cluster, holder))
}

// checkIsMounted fails if holder would start empty at its latest path, because the file system of that path is absent.
func checkIsMounted(cluster *clusterfile.Config, holder *clusterfile.Node, latest directoryRecord) error {
	if latest.MountPoint == "" || latest.Path != holder.DataPath || isUsedDirectory(cluster, holder) || findMountPoint(latest.MountPoint) == latest.MountPoint {
		return nil
	}
	return fmt.Errorf("%s has no data, and node %v last used it on the file system at %s, which is not mounted; mount that disk or an empty replacement, or delete %s",
		holder.DataDirectory, holder.Address, latest.MountPoint, getHistoryPath(cluster, holder))
}

func isSameDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// hasReplicaOf reports whether directory has files on which the replica of holder has run on its host, and could run again.
func hasReplicaOf(cluster *clusterfile.Config, holder *clusterfile.Node, directory string) bool {
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, LogDirectoryName))
	move, moveErr := readMove(directory)
	return err == nil && strings.HasPrefix(identity, format1.FormatIdentity(cluster, holder.Address)) &&
		readRecordedHost(directory) == holder.Host && moveErr == nil && canRunReplica(move.Phase)
}

// checkDirectoryChoice fails if this machine has evidence that the data directory of self is the wrong one.
func checkDirectoryChoice(cluster *clusterfile.Config, self wire.Address, isDestination bool) error {
	holder := &cluster.Nodes[self]
	if err := checkNoOtherDirectory(cluster, holder, isDestination); err != nil || isDestination || hasEntry(holder.DataDirectory, hostFileName) {
		return err
	}
	if isUsedFormat1Directory(cluster, holder) {
		return checkMachineIsNotAnotherHost(cluster, self)
	}
	return cmp.Or(checkMachineIsNotAnotherHost(cluster, self), checkNoForeignFiles(holder))
}

// checkNoForeignFiles fails if an unused data directory has a subdirectory that a move or a quarantine would
// delete, but neither a log nor a store.
func checkNoForeignFiles(holder *clusterfile.Node) error {
	_, _, err := wal.ReadIdentity(filepath.Join(holder.DataDirectory, LogDirectoryName))
	if !errors.Is(err, fs.ErrNotExist) || storage.HasDatabase(filepath.Join(holder.DataDirectory, StoreDirectoryName)) {
		return nil
	}
	for _, name := range []string{LogDirectoryName, StoreDirectoryName, CorruptDirectoryName} {
		path := filepath.Join(holder.DataDirectory, name)
		if entries, _ := os.ReadDir(path); len(entries) > 0 { // An absent directory has no entries.
			return fmt.Errorf("%s has files that are not those of node %v, which may delete them; move them, or set another data_directory", path, holder.Address)
		}
	}
	return nil
}
