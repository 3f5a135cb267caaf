package backup

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// acknowledgementPolicy selects the frames whose cursors a follower acknowledges. The cluster's status and alerts take an acknowledgement
// for a restore point. So while the follower obtains none, it acknowledges only as often as is needed to keep its feed from expiring.
type acknowledgementPolicy struct {
	maxShardBytes int64
	// shardBytes has the size of the entries since the last selected frame.
	shardBytes map[keyspace.ShardID]int64
}

func newAcknowledgementPolicy(feedMaxBytes int64) *acknowledgementPolicy {
	const limitDivisor = 8
	return &acknowledgementPolicy{maxShardBytes: feedMaxBytes / limitDivisor, shardBytes: map[keyspace.ShardID]int64{}}
}

// addFrame reports whether the next frame is selected. leadsToPoint says that it has a restore point, or that one waits for a later frame.
func (p *acknowledgementPolicy) addFrame(entries []format.FeedEntry, leadsToPoint bool) (isSelected bool) {
	isSelected = leadsToPoint
	for index := 0; index < len(entries) && !isSelected; index++ {
		entry := &entries[index]
		p.shardBytes[entry.Shard] += int64(entry.CountBytes())
		isSelected = p.shardBytes[entry.Shard] >= p.maxShardBytes
	}
	if isSelected {
		clear(p.shardBytes)
	}
	return isSelected
}
