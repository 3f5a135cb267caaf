package backup

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// acknowledgementPolicy selects the cursors that a follower acknowledges. The cluster's status and alerts take the age of the last
// acknowledgement, or that of the oldest unacknowledged entry, for that of the last restore point. So while the follower obtains none, it
// acknowledges only as often as is needed to keep its feed from expiring, and leaves the entries since the previous occasion unacknowledged.
type acknowledgementPolicy struct {
	maxShardBytes int64
	// shardBytes has the size of the entries since retainedCursor, or since the last frame that leads to a point.
	shardBytes     map[keyspace.ShardID]int64
	retainedCursor string
}

func newAcknowledgementPolicy(feedMaxBytes int64) *acknowledgementPolicy {
	const limitDivisor = 8
	return &acknowledgementPolicy{maxShardBytes: feedMaxBytes / limitDivisor, shardBytes: map[keyspace.ShardID]int64{}}
}

// addFrame returns the cursor to acknowledge once the next frame, which ends at cursor, is durable, or an empty string.
// leadsToPoint says that the frame has a restore point, or that one waits for a later frame.
func (p *acknowledgementPolicy) addFrame(entries []format.FeedEntry, cursor string, leadsToPoint bool) (dueCursor string) {
	if leadsToPoint {
		clear(p.shardBytes)
		p.retainedCursor = ""
		return cursor
	}
	for index := range entries {
		entry := &entries[index]
		if p.shardBytes[entry.Shard] += int64(entry.CountBytes()); p.shardBytes[entry.Shard] >= p.maxShardBytes {
			clear(p.shardBytes)
			dueCursor, p.retainedCursor = p.retainedCursor, cursor
			break
		}
	}
	return dueCursor
}
