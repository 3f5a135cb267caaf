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
	"strings"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
)

// A cluster file that another host has written can lack the data_directory of a holder. The holder would then start
// on an empty or outdated directory, and its shard would count a lost disk. So each holder keeps, beside the cluster
// file, the history of the directories that it has used: a JSON array of their clusterfile.Node.DataPath, the latest last.

// historyDirectoryName is the subdirectory of the cluster directory with the history of each holder.
const historyDirectoryName = "directories"

func getHistoryPath(cluster *clusterfile.Config, holder *clusterfile.Node) string {
	return filepath.Join(cluster.GetDirectory(), historyDirectoryName, holder.GetName()+".json")
}

func readDirectoryHistory(cluster *clusterfile.Config, holder *clusterfile.Node) (paths []string, err error) {
	path := getHistoryPath(cluster, holder)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &paths)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; delete it once you have checked the data_directory of node %v", path, err, holder.Address)
	}
	return paths, nil
}

// recordDirectory makes the data directory of holder the latest of its history.
func recordDirectory(cluster *clusterfile.Config, holder *clusterfile.Node) error {
	paths, err := readDirectoryHistory(cluster, holder)
	if err != nil || len(paths) > 0 && paths[len(paths)-1] == holder.DataPath {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return cluster.ResolvePath(path) == holder.DataDirectory })
	content, err := json.Marshal(append(paths, holder.DataPath))
	historyPath := getHistoryPath(cluster, holder)
	if err = errors.Join(err, fileutil.MakeDirectory(filepath.Dir(historyPath), directoryMode)); err != nil {
		return err
	}
	return fileutil.WriteFile(historyPath, append(content, '\n'), 0o600)
}

// listLaterDirectories returns the DataPath of each directory that may have later data of holder than its configured one.
func listLaterDirectories(cluster *clusterfile.Config, holder *clusterfile.Node) ([]string, error) {
	paths, err := readDirectoryHistory(cluster, holder)
	if err != nil {
		return nil, err
	}
	if isUsedDirectory(cluster, holder) {
		index := slices.IndexFunc(paths, func(path string) bool { return cluster.ResolvePath(path) == holder.DataDirectory })
		if index < 0 {
			return listDirectoriesWithLaterLog(cluster, holder, paths), nil
		}
		return paths[index+1:], nil
	}
	// There is no history in a read-only cluster directory, or before the first start of format 4.
	entries, _ := os.ReadDir(cluster.ResolvePath(cluster.GetDataPath())) // An absent directory has no entries.
	for _, entry := range entries {
		if nodeID, _, _ := strings.Cut(entry.Name(), "-g"); nodeID == holder.Address.String() {
			paths = append(paths, filepath.Join(cluster.GetDataPath(), entry.Name()))
		}
	}
	return paths, nil
}

// listDirectoriesWithLaterLog is for a used directory that is not in the history paths. That is either a copy that the
// operator has made, or was last used before the history began. Only a current copy has the last frame of the others.
func listDirectoriesWithLaterLog(cluster *clusterfile.Config, holder *clusterfile.Node, paths []string) (laterPaths []string) {
	if len(paths) == 0 {
		return nil
	}
	own := wal.FindLastFrame(filepath.Join(holder.DataDirectory, LogDirectoryName))
	for index, path := range paths {
		other := wal.FindLastFrame(filepath.Join(cluster.ResolvePath(path), LogDirectoryName))
		// A replica that has copied its data from its peers has a new log, whose frames cannot be compared with earlier ones.
		isLatestWithNewLog := index == len(paths)-1 && other.Number > 0 && other.LogID != own.LogID
		if isLatestWithNewLog || other.LogID == own.LogID && other.Number > own.Number {
			laterPaths = append(laterPaths, path)
		}
	}
	return laterPaths
}

// checkNoOtherDirectory fails if this machine has the data of holder in another directory than the configured one.
// A destination receives its files, so it may start beside those of an earlier generation.
func checkNoOtherDirectory(cluster *clusterfile.Config, holder *clusterfile.Node, isDestination bool) error {
	paths, err := listLaterDirectories(cluster, holder)
	if err != nil {
		return err
	}
	for _, path := range slices.Backward(paths) {
		directory := cluster.ResolvePath(path)
		if !isSameDirectory(directory, holder.DataDirectory) && hasReplicaOf(cluster, holder, directory) && (!isDestination || hasCompletedMove(directory, holder)) {
			return fmt.Errorf("%s gives node %v the data directory %s, but its data is in %s; set 'data_directory: %s' on that node, "+
				"or move that directory, or delete it so that the node copies the data from its peers", cluster.Path, holder.Address, holder.DataDirectory, directory, path)
		}
	}
	return nil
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
	if err := checkNoOtherDirectory(cluster, holder, isDestination); err != nil || isDestination || isUsedDirectory(cluster, holder) {
		return err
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
