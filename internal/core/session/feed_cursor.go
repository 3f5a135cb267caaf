package session

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// feedCursor is a checkpoint of one partition of a feed. Applications and backups store its text.
type feedCursor struct {
	name                      string
	partition, partitionCount int
	start, timestamp          uint64
}

// encode returns the fields and a checksum, which covers clusterID too.
func (c *feedCursor) encode(clusterID uint64) string {
	fields := fmt.Sprintf("%s.%d.%d.%x.%x", c.name, c.partition, c.partitionCount, c.start, c.timestamp)
	return fmt.Sprintf("%s.%016x", fields, xxhash.Sum64String(fields)^clusterID)
}

func parseFeedCursor(text string, clusterID uint64, shardCount int) (cursor feedCursor, _ error) {
	name, fields, _ := strings.Cut(text, ".")
	cursor.name = name
	_, err := fmt.Sscanf(fields, "%d.%d.%x.%x.", &cursor.partition, &cursor.partitionCount, &cursor.start, &cursor.timestamp)
	if err != nil || cursor.encode(clusterID) != text || cursor.partition < 1 || cursor.partition > cursor.partitionCount || cursor.partitionCount > shardCount {
		return feedCursor{}, fmt.Errorf("%w: cursor %.160q is malformed, or belongs to another cluster", kv.ErrInvalid, text)
	}
	return cursor, kv.ValidateFeedName(name)
}

func (c *feedCursor) getRequest() wire.FeedRequest {
	return wire.FeedRequest{Feed: format.Feed{Feed: kv.Feed{Name: c.name}, Start: c.start}, Timestamp: c.timestamp}
}
