package node

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	maxDirectoryErasureInterval = time.Minute
	// directoryErasureConcurrency keeps the nodes of an unreachable host from delaying the other directories.
	directoryErasureConcurrency = 16
	// erasedDirectorySuffix marks a restored copy during its deletion. No node may start on a part of its files.
	erasedDirectorySuffix = ".erased"
	// maxLinkCount is the limit of Linux on the symbolic links in a path.
	maxLinkCount = 40
)

// unusedDirectory has rows of node, which does not run on it. So no rewrite removes their deleted data.
type unusedDirectory struct {
	node wire.Address
	path string
	// move is the zero value for a restored copy.
	move admin.Move
}

// eraseDirectoriesPeriodically calls EraseUnusedDirectories until ctx ends.
func (n *node) eraseDirectoriesPeriodically(ctx context.Context) {
	interval := min(n.tuning.Txn.ErasureTime/erasureStepCount, maxDirectoryErasureInterval)
	if interval == 0 {
		return
	}
	for delay := rand.N(interval); retry.Sleep(ctx, delay) == nil; delay = interval {
		eraseInBackground(ctx, n.configured.Reload(), n.Logger)
	}
}

// EraseUnusedDirectories deletes the rows that an interrupted move or the copy of a restored cluster has left on this
// machine, if their replica has rejoined its shard on other files.
func EraseUnusedDirectories(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger) error {
	return errors.Join(finishDirectoryErasures(cluster), eraseSupersededDirectories(ctx, cluster, logger))
}

// eraseInBackground is EraseUnusedDirectories for a node. It does nothing without erasure_time, and logs its errors.
func eraseInBackground(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger) {
	if tuning, err := ParseTuning(cluster.Tuning, nil); err != nil || tuning.Txn.ErasureTime == 0 {
		return
	}
	if err := EraseUnusedDirectories(ctx, cluster, logger); err != nil {
		logger.Warn("cannot erase an unused data directory", "error", err)
	}
}

func finishDirectoryErasures(cluster *clusterfile.Config) (err error) {
	for _, address := range cluster.GetAllNodes() {
		err = errors.Join(err, finishDirectoryErasure(getDefaultDirectory(cluster, &clusterfile.Node{Address: address})))
	}
	return err
}

// finishDirectoryErasure deletes the directory to which path resolved before it got erasedDirectorySuffix, if there is one.
// If path is a symbolic link that no longer resolves, it then deletes that too.
func finishDirectoryErasure(path string) error {
	target := resolveLinks(path)
	if !hasEntry(target+erasedDirectorySuffix, ".") {
		return nil
	}
	if err := os.RemoveAll(target + erasedDirectorySuffix); err != nil || target == path || hasEntry(path, ".") {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// resolveLinks follows path while it is a symbolic link. Unlike with findRealPath, the last target may be absent.
func resolveLinks(path string) string {
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(findRealPath(filepath.Dir(path)), target)
		}
		path = filepath.Clean(target)
	}
	return path
}

func getDefaultDirectory(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return cluster.ResolvePath(filepath.Join(cluster.GetDataPath(), instance.GetName()))
}

func eraseSupersededDirectories(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger) error {
	directories := listUnusedDirectories(cluster)
	if len(directories) == 0 {
		return nil
	}
	credentials, err := cluster.LoadNodeCredentials(nil)
	if err != nil {
		return err
	}
	observer := monitor.New(cluster, &credentials.Credentials)
	defer observer.CloseConnections()
	observer.RefreshPlacement(ctx)
	var group errgroup.Group
	group.SetLimit(directoryErasureConcurrency)
	for _, directory := range directories {
		group.Go(func() error {
			instance := observer.GetConfig().Nodes[directory.node].GetEntry()
			status, err := observer.GetInstanceStatus(ctx, instance)
			observer.CloseConnections() // The descriptor budget of a node has no connection for each other node.
			if err == nil && directory.isSupersededBy(instance.Location, &status) {
				return directory.eraseFiles(cluster, logger)
			}
			return nil
		})
	}
	return group.Wait()
}

// listUnusedDirectories examines the default and the recorded directories of each generation, including that of a planned move.
func listUnusedDirectories(cluster *clusterfile.Config) (directories []unusedDirectory) {
	for _, current := range cluster.Nodes {
		var paths []string
		for instance := (clusterfile.Node{Address: current.Address}); instance.Generation <= current.Generation+1; instance.Generation++ {
			paths = append(paths, getDefaultDirectory(cluster, &instance))
			for _, path := range readDestinationPaths(cluster, &instance) {
				paths = append(paths, cluster.ResolvePath(path))
			}
			records, _ := readDirectoryHistory(cluster, &instance) // The start of that instance reports the error.
			for _, record := range records {
				paths = append(paths, cluster.ResolvePath(record.Path))
			}
		}
		slices.Sort(paths)
		for _, path := range slices.Compact(paths) {
			if directory, isUnused := inspectUnusedDirectory(cluster, current.Address, path); isUnused {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}

// getDestinationListPath returns the file with each data_directory on which a destination with the name of
// instance has started, as a JSON array. A cancellation removes that setting from the cluster file.
func getDestinationListPath(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return getHistoryPath(cluster, instance) + ".destinations"
}

func readDestinationPaths(cluster *clusterfile.Config, instance *clusterfile.Node) (paths []string) {
	if content, err := os.ReadFile(getDestinationListPath(cluster, instance)); err != nil || json.Unmarshal(content, &paths) != nil {
		return nil
	}
	return paths
}

func recordDestinationPath(cluster *clusterfile.Config, instance *clusterfile.Node) error {
	paths, listPath := readDestinationPaths(cluster, instance), getDestinationListPath(cluster, instance)
	if instance.DataDirectory == getDefaultDirectory(cluster, instance) || slices.Contains(paths, instance.DataPath) {
		return nil
	}
	content, err := json.Marshal(append(paths, instance.DataPath))
	if err = errors.Join(err, fileutil.MakeDirectory(filepath.Dir(listPath), directoryMode)); err != nil {
		return err
	}
	return fileutil.WriteFile(listPath, append(content, '\n'), 0o600)
}

func inspectUnusedDirectory(cluster *clusterfile.Config, address wire.Address, path string) (_ unusedDirectory, isUnused bool) {
	move, err := readMove(path)
	directory := unusedDirectory{node: address, path: path, move: move}
	if err != nil || move.Phase == admin.MoveReserved || !hasEntry(path, LogDirectoryName) && !hasEntry(path, StoreDirectoryName) {
		return directory, false
	}
	isOwnLog, err := isLogOfNode(cluster, address, path)
	if move.Phase != "" {
		// A partial copy or deletion can lack the header of the log.
		return directory, isOwnLog || err != nil && move.Phase != admin.MoveSealed
	}
	// A node adds hostFileName before it opens a directory, and one of format 1 adds frames.
	entries, _ := os.ReadDir(path) // An unreadable directory has no entries.
	return directory, isOwnLog && len(entries) == len(replicaDirectoryNames) && hasEntry(path, StoreDirectoryName) &&
		path == getDefaultDirectory(cluster, &clusterfile.Node{Address: address}) && findLastFrame(path).Number == 0
}

// isSupersededBy reports whether the instance at location, which has status, will never need the files.
func (u unusedDirectory) isSupersededBy(location placement.Location, status *admin.Status) bool {
	switch {
	case !status.HasRejoined:
		return false
	case u.move.Phase.IsSource():
		return location.Generation > u.move.Source.Generation
	case u.move.Phase.IsDestination():
		return location != u.move.Destination && status.Move.Destination != u.move.Destination
	}
	return true
}

// eraseFiles repeats the inspection after the status of the instance, which may have started on the directory since the first.
func (u unusedDirectory) eraseFiles(cluster *clusterfile.Config, logger *slog.Logger) error {
	directory, err := lockExistingDirectory(u.path)
	if errors.Is(err, errDirectoryInUse) || errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if current, isUnused := inspectUnusedDirectory(cluster, u.node, u.path); isUnused && current == u {
		logger.Info("erasing an unused data directory", "directory", u.path)
		err = u.removeFiles(directory)
	}
	return errors.Join(err, directory.close())
}

func (u unusedDirectory) removeFiles(directory dataDirectory) error {
	if u.move.Phase == "" {
		realPath := resolveLinks(u.path)
		if err := errors.Join(os.Rename(realPath, realPath+erasedDirectorySuffix), fileutil.SyncDirectory(filepath.Dir(realPath))); err != nil {
			return err
		}
		return finishDirectoryErasure(u.path)
	}
	if u.move.Phase.IsSource() {
		if err := directory.saveRetirement(u.move); err != nil {
			return err
		}
	}
	return directory.removeReplicaFiles(os.RemoveAll)
}
