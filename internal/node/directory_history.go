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

// A cluster file that another host has written can lack the data_directory of an instance. The instance would then start
// on an empty or outdated directory, and its shard would count a lost disk. So each instance keeps, beside the cluster
// file, the history of the directories on which it has joined its shard: a JSON array of directoryRecord, the latest last.

type directoryRecord struct {
	// Path is a clusterfile.Node.DataPath.
	Path string `json:"path"`
	// Number rises with each record, and is also in the directory's numberFileName. A copy keeps the number of
	// its original until the instance joins on it. So a lower number identifies outdated files at any path.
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

// historyDirectoryName is the subdirectory of the cluster directory with the history of each instance.
const historyDirectoryName = "directories"

func getHistoryPath(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return filepath.Join(cluster.GetDirectory(), historyDirectoryName, fmt.Sprintf("%v-%s.json", cluster.ClusterID, instance.GetName()))
}

func readDirectoryHistory(cluster *clusterfile.Config, instance *clusterfile.Node) (records []directoryRecord, err error) {
	path := getHistoryPath(cluster, instance)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; delete it once you have checked the data_directory of node %v", path, err, instance.Address)
	}
	return records, nil
}

func (n *node) hasDirectoryHistory() bool {
	_, err := os.Stat(getHistoryPath(n.Cluster, n.getInstance()))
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
	records, _ := readDirectoryHistory(n.Cluster, n.getInstance()) // An unreadable history has no latest record.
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
	records, err := readDirectoryHistory(n.Cluster, n.getInstance())
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	if !latest.isLocationOf(n.Cluster, n.directory.getPath()) || contradictsTokenLog(n.Cluster, n.getInstance()) {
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

// saveJoin makes the data directory the instance's only current one. It syncs the directory of the history.
func (n *node) saveJoin() error {
	return n.saveMachineRecord("its data directory", func() error {
		if err := n.directory.checkNotReplaced(n.getInstance().DataDirectory); err != nil {
			return err
		}
		// The record is first, or a crash would leave a current copy without its proof.
		if err := recordDirectory(n.Cluster, n.getInstance()); err != nil {
			return err
		}
		return n.revokeStopToken()
	})
}

// recordDirectory makes the data directory of instance the latest of its history.
func recordDirectory(cluster *clusterfile.Config, instance *clusterfile.Node) error {
	records, err := readDirectoryHistory(cluster, instance)
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	mountPoint, err := readMountPoint(instance.DataDirectory, unix.Stat)
	clusterMountPoint, clusterErr := readMountPoint(cluster.GetDirectory(), unix.Stat)
	if err = errors.Join(err, clusterErr); err != nil {
		return err
	}
	next := directoryRecord{Path: instance.DataPath, MountPoint: mountPoint, FileSystemID: readFileSystemID(instance.DataDirectory)}
	if next.Path == latest.Path && next.MountPoint == latest.MountPoint && latest.isTargetOf(instance.DataDirectory) {
		return nil
	}
	next.RealPath = findRealPath(instance.DataDirectory)
	next.IsOnClusterVolume = next.MountPoint == clusterMountPoint
	next.Number = max(latest.Number+1, readDirectoryNumber(instance.DataDirectory))
	// The directory is first, or a crash would leave it outdated.
	if err := raiseDirectoryNumber(instance.DataDirectory, next.Number); err != nil {
		return err
	}
	content, err := json.Marshal(append(records, next))
	historyPath := getHistoryPath(cluster, instance)
	if err = errors.Join(err, fileutil.MakeDirectory(filepath.Dir(historyPath), directoryMode)); err != nil {
		return err
	}
	return fileutil.WriteFile(historyPath, append(content, '\n'), 0o600)
}

// listLaterDirectories returns the DataPath of each directory that may have later data of instance than its configured one.
func listLaterDirectories(cluster *clusterfile.Config, instance *clusterfile.Node, records []directoryRecord) (paths []string) {
	for _, record := range records {
		paths = append(paths, record.Path)
	}
	if isUsedDirectory(cluster, instance) {
		for index, path := range slices.Backward(paths) {
			if cluster.ResolvePath(path) == instance.DataDirectory {
				return paths[index+1:]
			}
		}
		return listDirectoriesWithLaterLog(cluster, instance, paths)
	}
	// There is no history in a read-only cluster directory, or before the first start of format 4.
	entries, _ := os.ReadDir(cluster.ResolvePath(cluster.GetDataPath())) // An absent directory has no entries.
	for _, entry := range entries {
		if nodeID, _, _ := strings.Cut(entry.Name(), "-g"); nodeID == instance.Address.String() {
			paths = append(paths, filepath.Join(cluster.GetDataPath(), entry.Name()))
		}
	}
	return paths
}

// listDirectoriesWithLaterLog is for a used directory that is not in the history paths. That is either a copy that the
// operator has made, or was last used before the history began. Only a current copy has the last frame of the others.
func listDirectoriesWithLaterLog(cluster *clusterfile.Config, instance *clusterfile.Node, paths []string) (laterPaths []string) {
	if len(paths) == 0 {
		return nil
	}
	own := findLastFrame(instance.DataDirectory)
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

// checkNoOtherDirectory fails if this machine has the data of instance in another directory than the configured one.
// A destination receives its files, so it may start beside those of an earlier generation.
func checkNoOtherDirectory(cluster *clusterfile.Config, instance *clusterfile.Node, isDestination bool) error {
	records, err := readDirectoryHistory(cluster, instance)
	if err != nil {
		return err
	}
	latest := getLatestRecord(records)
	for _, path := range slices.Backward(listLaterDirectories(cluster, instance, records)) {
		directory := cluster.ResolvePath(path)
		if !isSameDirectory(directory, instance.DataDirectory) && hasReplicaOf(cluster, instance, directory) && (!isDestination || hasCompletedMove(directory, instance)) {
			if err := cmp.Or(checkNotSuperseded(cluster, instance, records, directory), checkCopyIsCurrent(cluster, instance, latest, directory)); err != nil {
				return err
			}
			return fmt.Errorf("%s gives node %v the data directory %s, but its data is in %s; set 'data_directory: %s' on that node, "+
				"or move that directory, or delete it so that the node copies the data from its peers", cluster.Path, instance.Address, instance.DataDirectory, directory, path)
		}
	}
	if isDestination {
		return nil
	}
	return cmp.Or(checkNotSuperseded(cluster, instance, records, instance.DataDirectory), checkIsMounted(cluster, instance, latest),
		checkCopyIsCurrent(cluster, instance, latest, instance.DataDirectory), checkDiskIsCurrent(cluster, instance, latest))
}

// checkDiskIsCurrent fails if another file system or link target at the location of latest has outdated files of instance. A changed
// FileSystemID alone proves nothing, and in the same directory one replica may be restored from an older copy.
func checkDiskIsCurrent(cluster *clusterfile.Config, instance *clusterfile.Node, latest directoryRecord) error {
	directory := instance.DataDirectory
	if !latest.isLocationOf(cluster, directory) || latest.isTargetOf(directory) ||
		!contradictsTokenLog(cluster, instance) && !lacksRecordedFrame(cluster, instance) || findLastFrame(directory).Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is an outdated copy: node %v has since run on another file system or link target, in %s; %s",
		directory, instance.Address, latest.RealPath, formatCopyAdvice(cluster, instance))
}

func formatCopyAdvice(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return fmt.Sprintf("mount or restore the original, and use it or copy it again; if it is lost, move the copy away, so that the node copies the data from its peers; "+
		"if the copy is current, or no peer has the data, delete %s to continue on it", getHistoryPath(cluster, instance))
}

// checkCopyIsCurrent fails if directory has a log at another location than latest, unless a stop token or the
// original shows that instance has not run on the original since the copy.
func checkCopyIsCurrent(cluster *clusterfile.Config, instance *clusterfile.Node, latest directoryRecord, directory string) error {
	if latest.Path == "" || latest.isLocationOf(cluster, directory) || hasStopToken(cluster, instance, directory) {
		return nil
	}
	original, lastFrame := cluster.ResolvePath(latest.Path), findLastFrame(directory)
	if lastFrame.Number == 0 || latest.isLocationOf(cluster, original) && findLastFrame(original) == lastFrame {
		return nil
	}
	return fmt.Errorf("%s may be an outdated copy: node %v last ran in %s on the file system at %s, and has not stopped cleanly on the copied files; %s",
		directory, instance.Address, original, latest.MountPoint, formatCopyAdvice(cluster, instance))
}

// checkNotSuperseded fails if directory has files that instance has left for a later directory, which may be absent.
func checkNotSuperseded(cluster *clusterfile.Config, instance *clusterfile.Node, records []directoryRecord, directory string) error {
	latest := getLatestRecord(records)
	latestDirectory := cluster.ResolvePath(latest.Path)
	// The only directory of an instance may be restored from a copy that an earlier release has written.
	isOnlyDirectory := len(records) == 1 && isSameDirectory(latestDirectory, directory)
	if isOnlyDirectory || readDirectoryNumber(directory) >= latest.Number || findLastFrame(directory).Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is outdated, because node %v has since run on later files, in %s on the file system at %s; mount or restore those, and use them; "+
		"if they are lost, move the outdated directory away, so that the node copies the data from its peers; if no peer has the data, delete %s to continue without the later commits",
		directory, instance.Address, latestDirectory, latest.MountPoint, getHistoryPath(cluster, instance))
}

// checkIsMounted fails if instance would start empty at its latest path, because the file system of that path is absent.
func checkIsMounted(cluster *clusterfile.Config, instance *clusterfile.Node, latest directoryRecord) error {
	if latest.MountPoint == "" || latest.Path != instance.DataPath || isUsedDirectory(cluster, instance) || findMountPoint(latest.MountPoint) == latest.MountPoint {
		return nil
	}
	return fmt.Errorf("%s has no data, and node %v last used it on the file system at %s, which is not mounted; mount that disk or an empty replacement, or delete %s",
		instance.DataDirectory, instance.Address, latest.MountPoint, getHistoryPath(cluster, instance))
}

func isSameDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// hasReplicaOf reports whether directory has files on which the replica of instance has run on its host, and could run again.
func hasReplicaOf(cluster *clusterfile.Config, instance *clusterfile.Node, directory string) bool {
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, LogDirectoryName))
	move, moveErr := readMove(directory)
	return err == nil && strings.HasPrefix(identity, format1.FormatIdentity(cluster, instance.Address)) &&
		readRecordedHost(directory) == instance.Host && moveErr == nil && canRunReplica(move.Phase)
}

// checkDirectoryChoice fails if this machine has evidence that the data directory of self is the wrong one.
func checkDirectoryChoice(cluster *clusterfile.Config, self wire.Address, isDestination bool) error {
	instance := &cluster.Nodes[self]
	if err := checkNoOtherDirectory(cluster, instance, isDestination); err != nil || isDestination || hasEntry(instance.DataDirectory, hostFileName) {
		return err
	}
	if isUsedFormat1Directory(cluster, instance) {
		return checkMachineIsNotAnotherHost(cluster, self)
	}
	return cmp.Or(checkMachineIsNotAnotherHost(cluster, self), checkNoForeignFiles(instance))
}

// checkNoForeignFiles fails if an unused data directory has a subdirectory that a move or a quarantine would
// delete, but neither a log nor a store.
func checkNoForeignFiles(instance *clusterfile.Node) error {
	_, _, err := wal.ReadIdentity(filepath.Join(instance.DataDirectory, LogDirectoryName))
	if !errors.Is(err, fs.ErrNotExist) || storage.HasDatabase(filepath.Join(instance.DataDirectory, StoreDirectoryName)) {
		return nil
	}
	for _, name := range []string{LogDirectoryName, StoreDirectoryName, CorruptDirectoryName} {
		path := filepath.Join(instance.DataDirectory, name)
		if entries, _ := os.ReadDir(path); len(entries) > 0 { // An absent directory has no entries.
			return fmt.Errorf("%s has files that are not those of node %v, which may delete them; move them, or set another data_directory", path, instance.Address)
		}
	}
	return nil
}
