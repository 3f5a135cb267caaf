package backup

import (
	"errors"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestResumedCopyKeepsOnlyTheShardsWithTheSameSlots(t *testing.T) {
	manifest := Manifest{}
	manifest.setSlotMap(keyspace.NewInitialMap(3))
	if manifest.SlotMap != nil || manifest.FormatVersion != formatVersion {
		t.Errorf("manifest %+v, expected one that earlier builds can read", manifest)
	}
	for shard := range manifest.Shards {
		manifest.Shards[shard].addPart(PartResult{RowCount: 1})
	}
	grown, growthErr := keyspace.NewInitialMap(3).WithShardCount(4)
	migrated, err := grown.WithMigration(1, keyspace.NewSlotSet(0), 2)
	if err = errors.Join(growthErr, err); err != nil {
		t.Fatal(err)
	}
	manifest.setSlotMap(migrated)
	var partCounts []int
	for _, shard := range manifest.Shards {
		partCounts = append(partCounts, len(shard.Parts))
	}
	if expected := []int{0, 1, 0, 0}; !slices.Equal(partCounts, expected) || !manifest.getSlotMap().IsEqualTo(migrated) || manifest.FormatVersion != slotMapFormatVersion {
		t.Errorf("manifest %+v has %v parts, expected %v and the new map", manifest, partCounts, expected)
	}
}

func TestFeedsAreRestoredByTheShardCountOfTheRestorePoint(t *testing.T) {
	// The copy has 2 shards. Shard 5 of the later cluster is in partition 2 of 2, so it cannot map to one of 3 shards by a remainder.
	b := &Backup{Manifest: &Manifest{Shards: make([]ShardSummary, 2)}, State: ClusterState{ShardCount: 6}}
	feeds := []FeedState{{Acknowledged: make([]format.FeedCheckpoint, 2)}}
	if divisor, err := b.findFeedShardCount(feeds, 3); divisor != 2 || err != nil {
		t.Errorf("divisor is %d with error %v, expected 2", divisor, err)
	}
	if layout := b.completeLayout(clusterfile.Layout{}); layout.ShardCount != 6 {
		t.Errorf("the restored cluster has %d shards, expected 6", layout.ShardCount)
	}
}
