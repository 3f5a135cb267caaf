package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// ClusterState is what a restore keeps besides rows. It is read from the leaders just after a cut or restore point.
type ClusterState struct {
	// DataFormat is the active format of the cluster, whichever build wrote the backup. It is 0 in earlier backups.
	DataFormat format.Version `json:"data_format,omitzero"`
	// MinIDTime, in Unix milliseconds, is 0 unless the backup may lack the outcomes of the UUIDv7 below it.
	MinIDTime uint64 `json:"min_id_time_ms,omitzero"`
	// ShardCount is 0 unless the cluster has changed it. No feed needs an entry of a shard that was removed.
	ShardCount int `json:"shard_count,omitzero"`
	// Tuning has the switches of retention and erasure that are set.
	Tuning map[string]string `json:"tuning,omitempty"`
	// Feeds omits those of backups, and those whose creation was incomplete.
	Feeds []FeedState `json:"feeds,omitempty"`
}

// FeedState has the fields of format.Feed that all shards share.
type FeedState struct {
	Name      string   `json:"name"`
	Prefixes  []string `json:"prefixes,omitempty"`
	MaxBytes  int64    `json:"max_bytes"`
	Start     uint64   `json:"start"`
	IsExpired bool     `json:"expired,omitzero"`
	// IntactPartitions, which count from 1, are exempt from IsExpired. With IsExpired, nil means that the writer has not recorded them.
	IntactPartitions []int `json:"intact_partitions,omitzero"`
	// Acknowledged has an element for each partition.
	Acknowledged []format.FeedCheckpoint `json:"acknowledged"`
}

// readClusterState returns the state for a restore at timestamp.
func readClusterState(ctx context.Context, loop *driver.Loop, options session.Options, timestamp uint64) (ClusterState, error) {
	catalog, err := driver.CallWithOptions(ctx, loop, options, (*session.Session).DescribeFeeds)
	if err != nil {
		return ClusterState{}, err
	}
	return buildClusterState(&catalog, timestamp), nil
}

// buildClusterState requires a catalog that was read after the barrier at timestamp.
func buildClusterState(catalog *feed.Catalog, timestamp uint64) ClusterState {
	state := ClusterState{DataFormat: catalog.Format, MinIDTime: catalog.Retention.MinIDTime, Tuning: map[string]string{}}
	if catalog.ShardMap.GetEpoch() > 0 {
		state.ShardCount = catalog.ShardMap.GetShardCount()
	}
	for name, value := range map[string]time.Duration{"outcome_retention": catalog.Retention.OutcomeRetention, "erasure_time": catalog.Retention.ErasureTime} {
		if value != 0 {
			state.Tuning[name] = value.String()
		}
	}
	end := format.FeedCheckpoint{Timestamp: timestamp}
	for _, feed := range catalog.Feeds {
		if feed.HasOutcomes || feed.State == kv.FeedIncomplete || feed.ID > timestamp {
			continue
		}
		feed.Acknowledged = slices.Clone(feed.Acknowledged)
		for partition, checkpoint := range feed.Acknowledged {
			if end.IsBefore(checkpoint) {
				feed.Acknowledged[partition] = end
			}
		}
		feedState := FeedState{
			Name: feed.Name, Prefixes: feed.Prefixes, MaxBytes: feed.MaxBytes, Start: feed.ID, IsExpired: feed.State == kv.FeedExpired, Acknowledged: feed.Acknowledged,
		}
		if feedState.IsExpired {
			feedState.IntactPartitions = append([]int{}, catalog.ListIntactPartitions(&feed)...)
		}
		state.Feeds = append(state.Feeds, feedState)
	}
	return state
}

// checkDataFormat fails if the rows may have encodings that this build lacks. A restore copies most of them without decoding.
func (s *ClusterState) checkDataFormat() error {
	if s.DataFormat > format.CurrentVersion {
		return fmt.Errorf("the backup has data of format %d, but this build supports at most format %d; use the later build", s.DataFormat, format.CurrentVersion)
	}
	return nil
}

// getShardFeed returns the state of the feed on one shard of a restored cluster.
func (f *FeedState) getShardFeed(shard int) format.Feed {
	index := shard % len(f.Acknowledged)
	return format.Feed{
		Feed:      kv.Feed{Name: f.Name, Prefixes: f.Prefixes, PartitionCount: len(f.Acknowledged), MaxBytes: f.MaxBytes},
		IsExpired: f.IsExpired && !slices.Contains(f.IntactPartitions, index+1), RecordingStart: f.Start, Start: f.Start, Acknowledged: f.Acknowledged[index],
	}
}
