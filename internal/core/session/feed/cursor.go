package feed

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// feedCursor is a checkpoint of one partition of a feed. Applications and backups store its text.
type feedCursor struct {
	name                      string
	partition, partitionCount int
	start                     uint64
	checkpoint                format.FeedCheckpoint
}

// encode returns the fields and a checksum, which covers clusterID too.
func (c *feedCursor) encode(clusterID uint64) string {
	fields := fmt.Sprintf("%s.%d.%d.%x.%x", c.name, c.partition, c.partitionCount, c.start, c.checkpoint.Timestamp)
	if c.checkpoint.TransactionID != "" && !mutation.IsActive("feed-cursor-omits-transaction-id") {
		fields += fmt.Sprintf("-%x", c.checkpoint.TransactionID)
	}
	return fmt.Sprintf("%s.%016x", fields, xxhash.Sum64String(fields)^clusterID)
}

func parseFeedCursor(text string, clusterID uint64, shardCount int) (cursor feedCursor, _ error) {
	name, fields, _ := strings.Cut(text, ".")
	_, encodedID, _ := strings.Cut(fields, "-")
	cursor.name = name
	// Most cursors have no transaction ID. The comparison below detects every other error.
	_, _ = fmt.Sscanf(encodedID, "%x", &cursor.checkpoint.TransactionID)
	_, err := fmt.Sscanf(fields, "%d.%d.%x.%x", &cursor.partition, &cursor.partitionCount, &cursor.start, &cursor.checkpoint.Timestamp)
	isInRange := cursor.partition >= 1 && cursor.partition <= cursor.partitionCount && cursor.partitionCount <= shardCount
	if err != nil || cursor.encode(clusterID) != text || !isInRange {
		return feedCursor{}, fmt.Errorf("%w: cursor %.160q is malformed, or belongs to another cluster", kv.ErrInvalid, text)
	}
	return cursor, kv.ValidateFeedName(name)
}

// parseOwnCursor also accepts a cursor of a source cluster, unless its consumer may have processed a transaction that the restore has lost.
func (c *Client) parseOwnCursor(text string) (feedCursor, error) {
	for _, source := range c.router.GetSources() {
		cursor, err := parseFeedCursor(text, source.ClusterID, c.router.GetShardCount())
		if err != nil {
			continue
		}
		if restored := (format.FeedCheckpoint{Timestamp: source.Timestamp}); restored.IsBefore(cursor.checkpoint) {
			cursor.checkpoint = restored
			return feedCursor{}, fmt.Errorf("%w: the cursor is beyond the restore point of this cluster, which lacks the transactions that the consumer "+
				"has received above timestamp %d; reconcile those, and continue with the cursor %s", kv.ErrInvalid, source.Timestamp, cursor.encode(c.router.GetClusterID()))
		}
		return cursor, nil
	}
	return parseFeedCursor(text, c.router.GetClusterID(), c.router.GetShardCount())
}

// getPartitionCount returns that of a cursor of this cluster, which may have more shards than this client knows, or else 0.
func (c *Client) getPartitionCount(text string) int {
	cursor, _ := parseFeedCursor(text, c.router.GetClusterID(), keyspace.SlotCount)
	return cursor.partitionCount
}

func (c *feedCursor) getFeedID(hasOutcomes bool) wire.FeedID {
	return wire.FeedID{Name: c.name, Start: c.start, HasOutcomes: hasOutcomes}
}
