// Package format1 verifies the shard count of a data directory of format 1, which does not record it. Unlike the
// rest of the migration, which is in datadir/migrate, that needs the other nodes.
package format1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// ShardCountVariable is the environment variable with which an operator confirms the shard count of
// directories of format 1, so that they are migrated whatever the evidence.
const ShardCountVariable = "PUCKETT_CONFIRMED_SHARD_COUNT"

const (
	// sampledKeyCount limits the client keys, and the outcome keys, that are read from a checkpoint.
	sampledKeyCount  = 50_000
	peerPollInterval = 100 * time.Millisecond
)

var errOtherShardCount = errors.New("has recorded shard_count")

// Verifier describes the directory of one node.
type Verifier struct {
	Cluster     *clusterfile.Config
	Machine     *datadir.Machine
	Self        wire.Address
	Credentials *pki.Credentials
	Logger      *slog.Logger

	FS                           vfs.FS
	LogDirectory, StoreDirectory string
	LogOptions                   wal.Options
	// SetReason receives the current reason for which the node is not ready.
	SetReason func(reason string)
}

// VerifyShardCount precedes the migration that records the shard count. The cluster file may have
// been edited, and a wrong count would be permanent, so the count first has to agree with the
// directory's rows, its sibling directories and the last shard. Until then the directory remains
// valid for the previous release. See journal/placement-identity.md.
func (v *Verifier) VerifyShardCount(ctx context.Context) error {
	if hasFiles, err := v.hasFormat1Files(); err != nil || !hasFiles {
		return err
	}
	v.SetReason("migrating the data directory from format 1")
	// This also verifies the identity of the store, and creates a missing log.
	slots, err := v.readUsedSlots()
	if err != nil {
		return err
	}
	// The lack of rows on a replacement host or disk is no evidence of the count, because it copies the data from its peers.
	isEmptyReplacement := len(slots) == 0 && (v.Cluster.Nodes[v.Self].Generation > 0 || v.hasEmptyRecreatedLog())
	if os.Getenv(ShardCountVariable) != strconv.Itoa(v.Cluster.ShardCount) {
		err := v.checkSiblingDirectories()
		if !isEmptyReplacement {
			err = cmp.Or(err, checkUsedSlots(slots, v.Self.GetShard(), v.Cluster.ShardCount))
		}
		if err == nil {
			err = v.waitForLastShard(ctx, v.pollLastShard)
		}
		if err == nil && isEmptyReplacement && int(v.Self.GetShard()) == v.Cluster.ShardCount-1 {
			err = v.waitForLastShard(ctx, v.pollPeers)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return fmt.Errorf("%s has shard_count %d, but %w; restore the original file or, if the count is right, start once with %s=%d",
				v.Cluster.Path, v.Cluster.ShardCount, err, ShardCountVariable, v.Cluster.ShardCount)
		}
	}
	v.Logger.Info("verified the shard count of format 1", "shard_count", v.Cluster.ShardCount, "verified_slot_count", len(slots))
	return nil
}

// hasEmptyRecreatedLog reports whether a node created the log on an empty disk, and has received no entry since.
func (v *Verifier) hasEmptyRecreatedLog() bool {
	_, isInitialized, err := wal.ReadIdentity(v.LogDirectory)
	return err == nil && !isInitialized && !wal.HasIndexAbove(v.LogDirectory, 0)
}

// hasFormat1Files reports false for a directory without a log, if its store is empty or has another identity than
// that of format 1. The start then creates a log of the current format, and verifies the identity of the store.
func (v *Verifier) hasFormat1Files() (bool, error) {
	if _, _, err := wal.ReadIdentity(v.LogDirectory); !errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	store, err := v.openStore(v.Machine.FormatOwner(v.Self))
	if errors.Is(err, storage.ErrIncompatible) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	hasCheckpoint := store.GetCheckpoint().Index > 0
	return hasCheckpoint, store.Close()
}

// readUsedSlots returns, in ascending order, the slots of the rows in the log and of a sample of
// those in the checkpoint.
func (v *Verifier) readUsedSlots() ([]keyspace.Slot, error) {
	slots := map[keyspace.Slot]struct{}{}
	addKey := func(key string) {
		if keyspace.GetKeyClass(key) != keyspace.SystemKey {
			slots[keyspace.GetSlot(key)] = struct{}{}
		}
	}
	if err := v.visitCheckpointKeys(addKey); err != nil {
		return nil, err
	}
	if err := v.visitLogKeys(addKey); err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(slots)), nil
}

func (v *Verifier) openStore(identity string) (*storage.DiskStore, error) {
	return storage.Open(storage.Config{
		FS: v.FS, Directory: v.StoreDirectory, Identity: identity, Logger: v.Logger,
		Options: storage.Options{MemoryBytes: storage.MinMemoryBytes},
		OnFatal: func(error) {}, // Only background work calls it, and that is repeated after the migration.
	})
}

func (v *Verifier) visitCheckpointKeys(visit func(key string)) error {
	store, err := v.openStore(v.Machine.FormatIdentity(v.Self))
	if err != nil {
		return err
	}
	return errors.Join(
		store.VisitCheckpointKeys("", keyspace.OutcomePrefix, sampledKeyCount, visit),
		store.VisitCheckpointKeys(keyspace.OutcomePrefix, rowstore.KeyLimit, sampledKeyCount, visit),
		store.Close(),
	)
}

func (v *Verifier) visitLogKeys(visit func(key string)) (err error) {
	log, err := wal.Open(wal.Config{
		FS: v.FS, Directory: v.LogDirectory, Identity: v.Machine.FormatOwner(v.Self),
		Options: v.LogOptions, Wake: func() {},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	for index, end := log.GetIndexRange(); index < end; index++ {
		data, err := log.ReadData(index)
		if err != nil {
			return err
		}
		// The first entry of a term is empty.
		if len(data) == 0 {
			continue
		}
		if err := visitEntryKeys(data, visit); err != nil {
			return fmt.Errorf("decode log entry %d as format 1: %w", index, err)
		}
	}
	return nil
}

// checkUsedSlots fails if the rows of shard, which are in slots, were placed by another shard count, or may have been.
func checkUsedSlots(slots []keyspace.Slot, shard keyspace.ShardID, shardCount int) error {
	fitsCount := func(count int) bool {
		placement := keyspace.NewInitialMap(count)
		return len(slots) == 0 || placement.GetSlotShard(slots[0]) == shard && placement.GetSlotShard(slots[len(slots)-1]) == shard
	}
	// Under a lowered count the rows can fit too. Only a row of the last shard that no higher count explains excludes that.
	mayBeLowered := int(shard) == shardCount-1 && shardCount < keyspace.SlotCount && fitsCount(shardCount+1)
	switch {
	case fitsCount(shardCount) && !mayBeLowered:
		return nil
	case len(slots) == 0:
		return fmt.Errorf("shard %d has no row that shows it to be the last one", shard)
	}
	// The highest count that fits is the most likely one, since it leaves the fewest slots unused.
	for count := keyspace.SlotCount; count > int(shard); count-- {
		if fitsCount(count) {
			return fmt.Errorf("the rows of shard %d are in slots %d to %d, which indicates shard_count %d", shard, slots[0], slots[len(slots)-1], count)
		}
	}
	return fmt.Errorf("the rows of shard %d are in slots %d to %d, which no single shard count explains", shard, slots[0], slots[len(slots)-1])
}

// checkSiblingDirectories fails if a directory beside that of v.Self has data of a shard that the
// cluster file omits.
func (v *Verifier) checkSiblingDirectories() error {
	cluster, parentDirectory := v.Cluster, filepath.Dir(v.Cluster.Nodes[v.Self].DataDirectory)
	entries, _ := os.ReadDir(parentDirectory) // An unreadable directory is no evidence.
	var highestShard int
	var evidence string
	for _, entry := range entries {
		directory := filepath.Join(parentDirectory, entry.Name())
		if slices.ContainsFunc(cluster.Nodes, func(node clusterfile.Node) bool { return node.DataDirectory == directory }) {
			continue
		}
		identity, isInitialized, err := wal.ReadIdentity(filepath.Join(directory, filepath.Base(v.LogDirectory)))
		// A node that an earlier edit added has left a directory that is neither initialized nor filled.
		if err != nil || !isInitialized && !storage.HasTables(filepath.Join(directory, filepath.Base(v.StoreDirectory))) {
			continue
		}
		var shard, replica int
		if _, err := fmt.Sscanf(identity, "node %d.%d of cluster "+cluster.ClusterID.String(), &shard, &replica); err == nil && shard > highestShard {
			highestShard, evidence = shard, directory
		}
	}
	if highestShard >= cluster.ShardCount {
		return fmt.Errorf("%s has data of shard %d of this cluster, which indicates a shard_count of at least %d", evidence, highestShard, highestShard+1)
	}
	return nil
}

// waitForLastShard waits until the last shard has confirmed the count by becoming ready. That shard
// is the best evidence: under a raised count it has no data, and under a lowered one few of its rows
// fit. Its replicas that have rows wait only until none of them runs the previous release.
func (v *Verifier) waitForLastShard(ctx context.Context, pollReplicas func(context.Context, *monitor.Monitor) (reason string, err error)) error {
	observer := monitor.New(v.Cluster, v.Credentials)
	defer observer.CloseConnections()
	for isFirstWait := true; ; isFirstWait = false {
		reason, err := pollReplicas(ctx, observer)
		if reason == "" || err != nil {
			return err
		}
		if v.SetReason(reason); isFirstWait {
			v.Logger.Info("waiting to migrate the data directory from format 1", "reason", reason)
		}
		if err := retry.Sleep(ctx, peerPollInterval); err != nil {
			return err
		}
		observer.ReloadConfig()
	}
}

// pollLastShard returns the reason to keep waiting, which is empty if there is none, or an error if
// the last shard contradicts the shard count.
func (v *Verifier) pollLastShard(ctx context.Context, observer *monitor.Monitor) (reason string, err error) {
	lastShard := keyspace.ShardID(v.Cluster.ShardCount - 1)
	if v.Self.GetShard() != lastShard {
		reason = fmt.Sprintf("the data directory is of format 1, and no replica of shard %d is ready to confirm the shard count", lastShard)
	}
	emptyCount := 0
	for _, peer := range v.Cluster.GetLastShardNodes() {
		switch status, err := v.getPeerStatus(ctx, observer, peer); {
		case errors.Is(err, errOtherShardCount):
			return "", err
		case errors.Is(err, monitor.ErrIncompatible):
			reason = err.Error()
		case err == nil && status.IsReady:
			return "", nil
		case err == nil && status.HasOpenedFiles && !status.HasData:
			emptyCount++
		}
	}
	if emptyCount == keyspace.ReplicaCount {
		return "", fmt.Errorf("no replica of shard %d has an initialized data directory, which indicates a shard_count of at most %d", lastShard, lastShard)
	}
	return reason, nil
}

// pollPeers is pollLastShard for a replica of the last shard that has no rows as evidence. It waits
// until a peer with data has recorded the count, unless both peers lack evidence too.
func (v *Verifier) pollPeers(ctx context.Context, observer *monitor.Monitor) (string, error) {
	const reason = "the data directory is of format 1 and has no rows, and no peer with data has recorded the shard count"
	emptyCount := 0
	for _, peer := range v.Self.ListPeers() {
		switch status, err := v.getPeerStatus(ctx, observer, peer); {
		case errors.Is(err, errOtherShardCount):
			return "", err
		case err == nil && status.HasData:
			return "", nil
		case err == nil && (status.HasOpenedFiles || status.Reason == reason):
			emptyCount++
		}
	}
	if emptyCount == keyspace.ReplicaCount-1 {
		return "", nil
	}
	return reason, nil
}

// getPeerStatus fails with errOtherShardCount if the data of peer contradicts the shard count.
func (v *Verifier) getPeerStatus(ctx context.Context, observer *monitor.Monitor, peer wire.Address) (admin.Status, error) {
	status, err := observer.GetStatus(ctx, peer)
	if errors.Is(err, monitor.ErrIncompatible) && status.HasData && status.ShardCount != v.Cluster.ShardCount {
		err = fmt.Errorf("node %v %w %d", peer, errOtherShardCount, status.ShardCount)
	}
	return status, err
}
