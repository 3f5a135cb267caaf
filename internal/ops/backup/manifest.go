// Package backup takes a transactionally consistent copy of a running cluster, reads it, and builds
// a new cluster from it.
//
// A backup is a set of objects in a directory or in object storage: the parts of each shard, and a manifest. The manifest
// is written last and holds the SHA-256 of every part and of itself, so a partial or damaged backup is detected.
package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const (
	// Version 2 adds the fingerprints of outcomes, and Manifest.SourceRestorePoint. Version 3 has the encodings of
	// format.Version3, and the feeds and settings of the cluster. Version 4 adds head.RecoveryEpochs.
	// Version 5 divides the shards and the backlog into parts and the log into segments, and adds descriptors and encryption.
	minFormatVersion, formatVersion = 1, 5
	// slotMapFormatVersion is that of a manifest with a SlotMap. Only a resharded cluster has one, so earlier builds read all others.
	slotMapFormatVersion = 6
	// detailsFormatVersion is that of a manifest of a cluster with format.FeatureBackupDetails.
	detailsFormatVersion = 7
	manifestName         = "manifest.json"
	// A restored cluster holds balances, so only its owner can read it.
	directoryMode = 0o700
	fileMode      = 0o600
)

// ErrDamaged is wrapped by every error that reports a partial or altered backup.
var ErrDamaged = errors.New("backup is incomplete or damaged")

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int            `json:"format_version"`
	ClusterID     clusterfile.ID `json:"cluster_id"`
	// CreatedAt precedes the cut, so the backup has every commit that was acknowledged before it.
	CreatedAt time.Time `json:"created_at"`
	// SourceRestorePoint is the restore point of the source cluster, if that was itself restored.
	SourceRestorePoint time.Time `json:"source_restore_point,omitzero"`
	// Timestamp is the cut: the backup holds exactly the transactions at or below it.
	Timestamp uint64 `json:"timestamp"`
	ClusterState
	// IsContinuous says that the backup set has a head, whose absence is then damage.
	IsContinuous bool `json:"continuous,omitzero"`
	// IsSecure reports whether the source cluster uses TLS and tokens, and Sources are its own sources.
	IsSecure bool                 `json:"tls,omitzero"`
	Sources  []clusterfile.Source `json:"restored_from,omitempty"`
	// BacklogBytes is the length of the frames with the transactions that the feeds had not acknowledged.
	BacklogBytes int64  `json:"feed_backlog_bytes,omitzero"`
	BacklogParts []Part `json:"feed_backlog_parts,omitempty"`
	// ChangeParts have the frames from the first cut to Timestamp, in a single backup that was interrupted and continued.
	// The counts of Shards omit their changes.
	ChangeParts []Part    `json:"change_parts,omitempty"`
	CompletedAt time.Time `json:"completed_at,omitzero"`
	// Shards has one element for each shard of the source cluster.
	Shards []ShardSummary `json:"shards"`
	// SlotMap divides the rows among Shards. It is nil for the initial map of that many shards.
	SlotMap *keyspace.Map `json:"slot_map,omitempty"`
	// Checksum is the SHA-256 of the manifest's compact JSON with an empty Checksum.
	// Before detailsFormatVersion it omits IsContinuous, FeedState.IntactPartitions and DetailsChecksum, which earlier builds ignore.
	Checksum string `json:"checksum"`
	// DetailsChecksum covers those details before detailsFormatVersion. It is empty if an earlier build has written the manifest.
	DetailsChecksum string `json:"details_checksum,omitempty"`
}

// HasDetails reports whether the writer of the manifest has recorded IsContinuous.
func (m *Manifest) HasDetails() bool {
	return m.FormatVersion >= detailsFormatVersion || m.DetailsChecksum != ""
}

// ShardSummary describes the rows of one shard.
type ShardSummary struct {
	RowCount     int   `json:"row_count"`
	OutcomeCount int   `json:"outcome_count"`
	ByteCount    int64 `json:"byte_count"`
	// SHA256 is that of the single file of a format before 5.
	SHA256 string `json:"sha256,omitempty"`
	Parts  []Part `json:"parts,omitempty"`
}

// GetTotals returns the sums of the shards' counts.
func (m *Manifest) GetTotals() (totals ShardSummary) {
	for _, shard := range m.Shards {
		totals.RowCount += shard.RowCount
		totals.OutcomeCount += shard.OutcomeCount
		totals.ByteCount += shard.ByteCount
	}
	return totals
}

func computeChecksum(manifest Manifest) (string, error) {
	manifest.Checksum, manifest.DetailsChecksum = "", ""
	content, err := json.Marshal(manifest)
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:]), err
}

// computeChecksums returns the Checksum of manifest, and the checksum of all its fields.
func computeChecksums(manifest Manifest) (checksum, fullChecksum string, err error) {
	if fullChecksum, err = computeChecksum(manifest); err != nil || manifest.FormatVersion >= detailsFormatVersion {
		return fullChecksum, fullChecksum, err
	}
	manifest.IsContinuous, manifest.Feeds = false, slices.Clone(manifest.Feeds)
	for index := range manifest.Feeds {
		manifest.Feeds[index].IntactPartitions = nil
	}
	checksum, err = computeChecksum(manifest)
	return checksum, fullChecksum, err
}

// writeManifest makes the copy complete. Its parts must be stored.
func (g *backupSet) writeManifest(ctx context.Context, manifest *Manifest) (_ objectstore.Version, err error) {
	if manifest.Checksum, manifest.DetailsChecksum, err = computeChecksums(*manifest); err != nil {
		return objectstore.Absent, err
	}
	if manifest.FormatVersion >= detailsFormatVersion {
		manifest.DetailsChecksum = ""
	}
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return objectstore.Absent, err
	}
	return g.writeObject(ctx, g.getObjectName(manifestName), append(content, '\n'), objectstore.Absent)
}

func (g *backupSet) readManifest(ctx context.Context) (*Manifest, error) {
	content, _, err := g.readObject(ctx, g.getObjectName(manifestName))
	if err != nil {
		return nil, err
	}
	path := g.getPath(g.getObjectName(manifestName))
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	if manifest.FormatVersion < minFormatVersion || manifest.FormatVersion > detailsFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d to %d", path, manifest.FormatVersion, minFormatVersion, detailsFormatVersion)
	}
	checksum, fullChecksum, err := computeChecksums(manifest)
	if err != nil || checksum != manifest.Checksum || fullChecksum != cmp.Or(manifest.DetailsChecksum, checksum) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, path)
	}
	if shardCount := manifest.getSlotMap().GetShardCount(); shardCount != len(manifest.Shards) {
		return nil, fmt.Errorf("%w: %s has %d shards, and a slot_map of %d", ErrDamaged, path, len(manifest.Shards), shardCount)
	}
	return &manifest, nil
}
