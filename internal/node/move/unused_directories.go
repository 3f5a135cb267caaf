package move

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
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

// EraseUnusedDirectories deletes the rows that an interrupted move or the copy of a restored cluster has left on this
// machine, if their replica has rejoined its shard on other files, or the logs confirm that its shard is removed.
func EraseUnusedDirectories(ctx context.Context, cluster *clusterfile.Config, machine *datadir.Machine, logger *slog.Logger) error {
	return errors.Join(finishDirectoryErasures(machine), eraseSupersededDirectories(ctx, cluster, machine, logger))
}

func finishDirectoryErasures(machine *datadir.Machine) (err error) {
	for _, instance := range listLatestInstances(machine) {
		err = errors.Join(err, finishDirectoryErasure(machine.GetDefaultDirectory(instance.Address.String())))
	}
	return err
}

// finishDirectoryErasure deletes the directory to which path resolved before it got erasedDirectorySuffix, if there is one.
// If path is a symbolic link that no longer resolves, it then deletes that too.
func finishDirectoryErasure(path string) error {
	target := resolveLinks(path)
	if !datadir.HasEntry(target+erasedDirectorySuffix, ".") {
		return nil
	}
	if err := os.RemoveAll(target + erasedDirectorySuffix); err != nil || target == path || datadir.HasEntry(path, ".") {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// resolveLinks follows path while it is a symbolic link. Unlike with datadir.FindRealPath, the last target may be absent.
func resolveLinks(path string) string {
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(datadir.FindRealPath(filepath.Dir(path)), target)
		}
		path = filepath.Clean(target)
	}
	return path
}

func eraseSupersededDirectories(ctx context.Context, cluster *clusterfile.Config, machine *datadir.Machine, logger *slog.Logger) error {
	directories := listUnusedDirectories(machine)
	if len(directories) == 0 {
		return nil
	}
	credentials, err := cluster.LoadNodeCredentials(nil)
	if err != nil {
		return err
	}
	observer := monitor.New(cluster, &credentials.Credentials)
	observer.MaxConnectionCount = directoryErasureConcurrency
	defer observer.CloseConnections()
	observer.RefreshPlacement(ctx)
	getTopology := sync.OnceValue(func() *monitor.Topology { return observer.QueryTopology(ctx) })
	var group errgroup.Group
	group.SetLimit(directoryErasureConcurrency)
	for _, directory := range directories {
		group.Go(func() error {
			defer observer.CloseConnections() // The descriptor budget of a node has no connection for each other node.
			instance := observer.GetConfig().FindNode(directory.node)
			if instance == nil {
				// A shard that is a member again, which the file lacks, has no successor that could confirm a generation.
				if err := getTopology().ConfirmRemoval(directory.node, replica.MaxGeneration); errors.Is(err, clusterfile.ErrOutdated) {
					return err
				} else if err == nil {
					return directory.eraseFiles(machine, logger)
				}
			} else if status, err := observer.GetInstanceStatus(ctx, instance.GetEntry()); err == nil && directory.isSupersededBy(instance.Location, &status) {
				return directory.eraseFiles(machine, logger)
			}
			return nil
		})
	}
	return group.Wait()
}

// listLatestInstances returns the current instances, and for each node of a removed shard the highest generation of which the machine has files.
func listLatestInstances(machine *datadir.Machine) []datadir.Instance {
	names := machine.ListRecordedNames()
	entries, _ := os.ReadDir(machine.ResolvePath(machine.DataPath)) // An absent directory has no entries.
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), erasedDirectorySuffix))
	}
	generations := map[wire.Address]replica.Generation{}
	for _, name := range names {
		if address, generation, err := clusterfile.ParseInstanceName(name); err == nil && int(address) >= len(machine.Instances) && generation <= replica.MaxGeneration {
			generations[address] = max(generations[address], generation)
		}
	}
	instances := slices.Clone(machine.Instances)
	for address, generation := range generations {
		instances = append(instances, datadir.Instance{Address: address, Generation: generation})
	}
	return instances
}

// listUnusedDirectories examines the default and the recorded directories of each generation, including that of a planned move.
func listUnusedDirectories(machine *datadir.Machine) (directories []unusedDirectory) {
	for _, current := range listLatestInstances(machine) {
		var paths []string
		for instance := (clusterfile.Node{Address: current.Address}); instance.Generation <= current.Generation+1; instance.Generation++ {
			defaultDirectory := machine.GetDefaultDirectory(instance.GetName())
			// The start of that instance reports an unreadable record.
			record, _ := machine.ReadMachineRecord(machine, &datadir.Instance{Address: current.Address, Name: instance.GetName()}, defaultDirectory)
			paths = append(paths, defaultDirectory)
			for _, path := range record.DestinationPaths {
				paths = append(paths, machine.ResolvePath(path))
			}
			for _, location := range record.Locations {
				paths = append(paths, machine.ResolvePath(location.Path))
			}
		}
		slices.Sort(paths)
		for _, path := range slices.Compact(paths) {
			if directory, isUnused := inspectUnusedDirectory(machine, current.Address, path); isUnused {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}

func inspectUnusedDirectory(machine *datadir.Machine, address wire.Address, path string) (_ unusedDirectory, isUnused bool) {
	move, err := ReadRecord(path)
	directory := unusedDirectory{node: address, path: path, move: move}
	if err != nil || move.Phase == admin.MoveReserved || !datadir.HasReplicaFiles(path) {
		return directory, false
	}
	isOwnLog, err := machine.HasLogOf(address, path)
	if move.Phase != "" {
		// A partial copy or deletion can lack the header of the log.
		return directory, isOwnLog || err != nil && move.Phase != admin.MoveSealed
	}
	// A node records its host before it opens a directory, and one of format 1 adds frames.
	entries, _ := os.ReadDir(path) // An unreadable directory has no entries.
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == datadir.ManifestFileName })
	manifest, err := datadir.ReadManifest(path)
	isUnusedCopy := err == nil && !manifest.IsUsed() && len(entries) == len(datadir.ReplicaDirectoryNames) && datadir.HasEntry(path, datadir.StoreDirectoryName)
	return directory, isOwnLog && isUnusedCopy &&
		path == machine.GetDefaultDirectory(address.String()) && datadir.FindLastWrite(address, path).Frame.Number == 0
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
func (u unusedDirectory) eraseFiles(machine *datadir.Machine, logger *slog.Logger) error {
	directory, err := datadir.LockExisting(u.path)
	if errors.Is(err, datadir.ErrInUse) || errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if current, isUnused := inspectUnusedDirectory(machine, u.node, u.path); isUnused && current == u {
		logger.Info("erasing an unused data directory", "directory", u.path)
		err = u.removeFiles(directory)
	}
	return errors.Join(err, directory.Close())
}

func (u unusedDirectory) removeFiles(directory *datadir.Directory) error {
	if u.move.Phase == "" {
		realPath := resolveLinks(u.path)
		if err := errors.Join(os.Rename(realPath, realPath+erasedDirectorySuffix), fileutil.SyncDirectory(filepath.Dir(realPath))); err != nil {
			return err
		}
		return finishDirectoryErasure(u.path)
	}
	if u.move.Phase.IsSource() {
		if err := saveRetirement(directory, u.move); err != nil {
			return err
		}
	}
	return directory.RemoveReplicaFiles(os.RemoveAll)
}
