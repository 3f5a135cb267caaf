package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// A restore on several hosts begins with a plan, which is a cluster directory without data. Each host fills a copy of it.
// The cluster file gets its name last, so no node starts on a host whose restore is incomplete.
const (
	// PlannedClusterFileName is the name of the cluster file until then.
	PlannedClusterFileName = clusterfile.FileName + ".planned"
	planDirectoryName      = "restore"
	planName               = "plan.json"
	// An empty file with a node's name and one of these suffixes records the progress of its data directory.
	startedSuffix, finishedSuffix = ".started", ".finished"
)

// restorePlan fixes every input of a restore, because the replicas of a shard must be equal although different hosts build them.
type restorePlan struct {
	DataFormat format.Version `json:"data_format"`
	// SetNumbers and Logs describe Backup.chain. The first backup set has the manifest with ManifestChecksum.
	SetNumbers       []int        `json:"generations"`
	Logs             []head       `json:"logs"`
	ManifestChecksum string       `json:"manifest_checksum"`
	Point            RestorePoint `json:"restore_point"`
	State            ClusterState `json:"state"`
	Checksum         string       `json:"checksum"`
}

func (p *restorePlan) getChecksumField() *string { return &p.Checksum }

// PlanRestore is Restore without the data directories, which RestoreHost adds. The result's Path does not exist until then.
func (b *Backup) PlanRestore(directory string, options RestoreOptions) (*clusterfile.Config, error) {
	plan := restorePlan{DataFormat: format.CurrentVersion, Logs: b.logs, ManifestChecksum: b.Manifest.Checksum, Point: b.Point, State: b.State}
	plan.State.Feeds = b.selectFeeds(options)
	for _, g := range b.chain {
		plan.SetNumbers = append(plan.SetNumbers, g.number)
	}
	return cluster.CreateDirectory(directory, b.completeLayout(options.Layout), func(config *clusterfile.Config) error {
		if _, err := b.findFeedShardCount(plan.State.Feeds, config.ShardCount); err != nil {
			return err
		}
		content, err := encodeChecked(&plan)
		if err == nil {
			err = fileutil.MakeDirectory(filepath.Join(directory, planDirectoryName), directoryMode)
		}
		if err == nil {
			err = fileutil.WriteFile(filepath.Join(directory, planDirectoryName, planName), content, fileMode)
		}
		if err != nil {
			return err
		}
		planned := *config
		planned.Path = filepath.Join(config.GetDirectory(), PlannedClusterFileName)
		return planned.Save()
	})
}

func readPlan(directory string) (plan restorePlan, _ error) {
	path := filepath.Join(directory, planDirectoryName, planName)
	content, err := os.ReadFile(path)
	if err != nil {
		return plan, fmt.Errorf("%w; expected a copy of the directory of 'restore --plan'", err)
	}
	if err := decodeChecked(content, &plan); err != nil {
		return plan, fmt.Errorf("%s: %w", path, err)
	}
	if plan.DataFormat != format.CurrentVersion || len(plan.SetNumbers) == 0 {
		return plan, fmt.Errorf("%s is for format %d, expected %d; use the same release on all hosts", path, plan.DataFormat, format.CurrentVersion)
	}
	return plan, nil
}

// openPlanned verifies only the manifest. The restore verifies each other object that it reads.
func openPlanned(ctx context.Context, location Location, plan *restorePlan) (*Backup, error) {
	a, unpin, err := openForReading(ctx, location)
	if err != nil {
		return nil, err
	}
	b := &Backup{Point: plan.Point, State: plan.State, logs: plan.Logs, unpin: unpin}
	for _, number := range plan.SetNumbers {
		b.chain = append(b.chain, a.newBackupSet(number))
	}
	if b.Manifest, err = b.chain[0].readManifest(ctx); errors.Is(err, fs.ErrNotExist) || err == nil && b.Manifest.Checksum != plan.ManifestChecksum {
		err = fmt.Errorf("%s does not have the full copy of the plan: it is another backup, or has been pruned or damaged", location.Path)
	}
	if err != nil {
		unpin()
		return nil, err
	}
	return b, nil
}

// HostOptions configures RestoreHost. Its callbacks may run on any goroutine.
type HostOptions struct {
	// OnStart receives the number of the host's replicas, of which an earlier call has restored finishedCount, and the
	// rows in the full copy for the others. rowCount is -1 if the shard count has changed.
	OnStart func(replicaCount, finishedCount, rowCount int)
	// OnProgress receives the row count of each page that is read.
	OnProgress func(rowCount int)
	// OnReplica receives the name of each restored replica.
	OnReplica func(name string)
}

type hostRestoration struct {
	HostOptions
	config *clusterfile.Config
}

// RestoreHost builds the replicas of host in a copy of the directory of PlanRestore, from the log and only the parts
// of their shards. It keeps the finished replicas after an error or a crash, and a later call continues with the others.
func RestoreHost(ctx context.Context, location Location, directory, host string, options HostOptions) error {
	plan, err := readPlan(directory)
	if err != nil {
		return err
	}
	unlock, err := fileutil.LockDirectory(directory, cluster.DirectoryMode)
	if err != nil {
		return err
	}
	defer unlock()
	h, plannedPath := &hostRestoration{HostOptions: options}, filepath.Join(directory, PlannedClusterFileName)
	_, statErr := os.Lstat(filepath.Join(directory, clusterfile.FileName))
	isPlanned := errors.Is(statErr, fs.ErrNotExist)
	if isPlanned {
		h.config, err = clusterfile.Load(plannedPath)
	} else {
		h.config, err = clusterfile.Load(directory)
	}
	if err != nil {
		return err
	}
	nodes, err := h.config.GetHostNodes(host)
	if err != nil {
		return err
	}
	var unfinished []wire.Address
	for _, address := range nodes {
		if !h.hasProgressFile(address, finishedSuffix) {
			unfinished = append(unfinished, address)
		}
	}
	switch {
	case !isPlanned && len(unfinished) > 0:
		if slices.ContainsFunc(h.config.GetAllNodes(), func(address wire.Address) bool { return h.hasProgressFile(address, finishedSuffix) }) {
			return fmt.Errorf("the restore of another host has completed in %s; expected a copy of the directory from before that", directory)
		}
		return fmt.Errorf("%s has %s but no restored replica; if it was copied after the rename of %s, rename that file back and repeat the command", directory, clusterfile.FileName, PlannedClusterFileName)
	case !isPlanned:
		return nil
	}
	if err := h.restoreNodes(ctx, location, &plan, unfinished, len(nodes)); err != nil {
		return err
	}
	return cmp.Or(os.Rename(plannedPath, filepath.Join(directory, clusterfile.FileName)), fileutil.SyncDirectory(directory))
}

func (h *hostRestoration) restoreNodes(ctx context.Context, location Location, plan *restorePlan, nodes []wire.Address, replicaCount int) error {
	if len(nodes) == 0 {
		return nil
	}
	opened, err := openPlanned(ctx, location, plan)
	if err != nil {
		return err
	}
	defer opened.Close()
	for _, address := range nodes {
		if err := h.prepareDataDirectory(address); err != nil {
			return err
		}
	}
	r := newRestoration(opened, h.config, nodes)
	if r.onProgress, r.onNodeBuilt = h.OnProgress, h.finishNode; h.OnStart != nil {
		h.OnStart(replicaCount, replicaCount-len(nodes), r.countRows())
	}
	return r.buildStores(ctx, plan.State.Feeds)
}

func (h *hostRestoration) getProgressPath(address wire.Address, suffix string) string {
	return filepath.Join(h.config.GetDirectory(), planDirectoryName, h.config.Nodes[address].GetName()+suffix)
}

func (h *hostRestoration) hasProgressFile(address wire.Address, suffix string) bool {
	_, err := os.Stat(h.getProgressPath(address, suffix))
	return err == nil
}

// prepareDataDirectory deletes what an interrupted call has written, and refuses any other content.
func (h *hostRestoration) prepareDataDirectory(address wire.Address) error {
	directory := h.config.Nodes[address].DataDirectory
	names, err := fileutil.ListEntries(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(names) > 0 && !h.hasProgressFile(address, startedSuffix) {
		return fmt.Errorf("data directory %s contains %q, expected an empty one", directory, names[0])
	}
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return cmp.Or(fileutil.MakeDirectory(directory, directoryMode), fileutil.WriteFile(h.getProgressPath(address, startedSuffix), nil, fileMode))
}

func (h *hostRestoration) finishNode(address wire.Address) error {
	if err := node.InitializeDirectory(h.config, address); err != nil {
		return err
	}
	if err := os.Rename(h.getProgressPath(address, startedSuffix), h.getProgressPath(address, finishedSuffix)); err != nil {
		return err
	}
	if h.OnReplica != nil {
		h.OnReplica(h.config.Nodes[address].GetName())
	}
	return fileutil.SyncDirectory(filepath.Join(h.config.GetDirectory(), planDirectoryName))
}
