package feed

import "github.com/puckett-rail/puckett/internal/core/format"

// EncodeCursor returns a cursor of a feed with one partition.
func EncodeCursor(clusterID uint64, name string, start, timestamp uint64) string {
	return (&feedCursor{name: name, partition: 1, partitionCount: 1, start: start, checkpoint: format.FeedCheckpoint{Timestamp: timestamp}}).encode(clusterID)
}
