package backup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/kv"
)

// A cut ends once the replicas of a shard have all restarted, or its writer has. A full copy then keeps its parts, and continues
// at a later cut. Each part is the state of its keys at its own cut, and a restore adds the changes after that. They are in
// the log of a continuous backup, and in Manifest.ChangeParts of a single one.

const (
	progressName     = "copy-progress.json"
	progressInterval = time.Second
)

// copyProgress has the stored parts of an incomplete copy.
type copyProgress struct {
	// RecoveryEpochs are from before the first cut. A later accepted loss may have removed commits that the parts have.
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch `json:"recovery_epochs,omitempty"`
	Shards         []ShardSummary                            `json:"shards"`
	// SlotMap is that of Manifest.
	SlotMap  *keyspace.Map `json:"slot_map,omitempty"`
	Checksum string        `json:"checksum"`
}

func (p *copyProgress) getChecksumField() *string { return &p.Checksum }

// isComplete reports whether the parts reach the end of the shard.
func (s *ShardSummary) isComplete() bool {
	return len(s.Parts) > 0 && len(s.Parts[len(s.Parts)-1].EndKey) == 0
}

func (s *ShardSummary) addPart(result PartResult) {
	s.Parts, s.ByteCount = append(s.Parts, result.Part), s.ByteCount+result.ByteCount
	s.RowCount, s.OutcomeCount = s.RowCount+result.RowCount, s.OutcomeCount+result.OutcomeCount
}

// findFirstTimestamp returns the earliest cut of a part, or lastTimestamp if that is lower.
func findFirstTimestamp(shards []ShardSummary, lastTimestamp uint64) uint64 {
	for _, shard := range shards {
		// The parts of a format before 5 have no timestamp.
		if len(shard.Parts) > 0 && shard.Parts[0].Timestamp != 0 {
			lastTimestamp = min(lastTimestamp, shard.Parts[0].Timestamp)
		}
	}
	return lastTimestamp
}

// getFirstTimestamp returns the timestamp above which a restore needs the log.
func (m *Manifest) getFirstTimestamp() uint64 { return findFirstTimestamp(m.Shards, m.Timestamp) }

// NeedsLog reports whether the copy can be restored only with the changes of a log.
func (m *Manifest) NeedsLog() bool {
	return m.getFirstTimestamp() < m.Timestamp && len(m.ChangeParts) == 0 && !mutation.IsActive("copy-of-several-cuts-is-restored-alone")
}

// getSlotMap returns the map by which the copy's rows are divided among Shards.
func (m *Manifest) getSlotMap() keyspace.Map { return getSlotMap(m.SlotMap, m.Shards) }

func getSlotMap(stored *keyspace.Map, shards []ShardSummary) keyspace.Map {
	if stored == nil {
		return keyspace.NewInitialMap(len(shards))
	}
	return *stored
}

// setSlotMap takes the map of the next cut. The parts of a shard are ranges of its keys, so they remain only if it has the same slots.
func (m *Manifest) setSlotMap(next keyspace.Map) {
	previous, shards := m.getSlotMap(), make([]ShardSummary, next.GetShardCount())
	for shard := range keyspace.ShardID(min(len(shards), len(m.Shards))) {
		if *previous.GetShardSlots(shard) == *next.GetShardSlots(shard) || mutation.IsActive("resumed-copy-ignores-migration") {
			shards[shard] = m.Shards[shard]
		}
	}
	if m.Shards, m.SlotMap, m.FormatVersion = shards, nil, formatVersion; !next.IsInitial() {
		m.SlotMap, m.FormatVersion = &next, slotMapFormatVersion
	}
}

// findCutTimestamp returns the cut at which the copy has key.
func (m *Manifest) findCutTimestamp(key string) uint64 {
	if mutation.IsActive("restore-ignores-cuts-of-parts") {
		return m.Timestamp
	}
	parts := m.Shards[m.getSlotMap().GetShard(key)].Parts
	return parts[sort.Search(len(parts)-1, func(index int) bool { return key < string(parts[index].EndKey) })].Timestamp
}

// hasChangesSince reports whether the feed with name has recorded all changes since the parts of shards.
func hasChangesSince(catalog feed.Catalog, name string, shards []ShardSummary) bool {
	return slices.ContainsFunc(catalog.Feeds, func(summary feed.Summary) bool {
		return summary.Name == name && summary.State == kv.FeedActive && summary.ID <= findFirstTimestamp(shards, summary.ID)
	})
}

// loadProgress returns nil unless g has stored parts of a copy that the backup's feed can complete.
func (f *follower) loadProgress(ctx context.Context, g *backupSet) (*copyProgress, error) {
	progress, err := g.readProgress(ctx)
	if progress == nil {
		return nil, err
	}
	catalog, err := f.describeFeeds(ctx)
	if err != nil || !hasChangesSince(catalog, f.feedName, progress.Shards) && !mutation.IsActive("copy-resumes-without-its-feed") {
		return nil, err
	}
	return progress, nil
}

// readProgress returns nil unless g has an intact progress. It omits each shard of which a part has changed.
func (g *backupSet) readProgress(ctx context.Context) (*copyProgress, error) {
	content, _, err := g.readObject(ctx, g.getObjectName(progressName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	var progress copyProgress
	if err != nil || decodeChecked(content, &progress) != nil || len(progress.Shards) != getSlotMap(progress.SlotMap, progress.Shards).GetShardCount() {
		return nil, nil //nolint:nilerr // The copy can be taken again.
	}
	versions, err := g.listVersions(ctx, map[int]bool{g.number: true})
	if err != nil {
		return nil, err
	}
	for index, shard := range progress.Shards {
		if slices.ContainsFunc(shard.Parts, func(part Part) bool { return versions[g.getObjectName(part.Name)] != part.Version }) {
			progress.Shards[index] = ShardSummary{}
		}
	}
	return &progress, nil
}

// adoptProgress does nothing if progress is nil.
func (c *creation) adoptProgress(progress *copyProgress) {
	if progress != nil {
		c.manifest.Shards, c.manifest.SlotMap, c.recoveryEpochs = progress.Shards, progress.SlotMap, progress.RecoveryEpochs
	}
}

// saveProgress does nothing if no part has been added since its last call.
func (c *creation) saveProgress(ctx context.Context) error {
	c.mutex.Lock()
	content, err := encodeChecked(&copyProgress{RecoveryEpochs: c.recoveryEpochs, Shards: c.manifest.Shards, SlotMap: c.manifest.SlotMap})
	c.mutex.Unlock()
	if err != nil || bytes.Equal(content, c.savedProgress) {
		return err
	}
	if _, err = c.set.writeObject(ctx, c.set.getObjectName(progressName), content, objectstore.AnyVersion); err == nil {
		c.savedProgress = content
	}
	return err
}
