package admin

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// GetProgressAge is GetAcknowledgementAge, but for a continuous backup at least the age of its oldest unacknowledged transaction,
// which its last restore point lacks. A backup that is behind, or has no new points, still acknowledges what it has stored.
func (s *Status) GetProgressAge(feed *txn.FeedStatus) time.Duration {
	// No consumer acknowledges at a retired shard that it has read to its end.
	if s.Shard != nil && s.Shard.Role == protocol.RoleRetired && feed.BacklogAge == 0 {
		return 0
	}
	age := s.GetAcknowledgementAge(feed)
	if feed.IsBackup && feed.IsStarted {
		return max(age, feed.BacklogAge)
	}
	return age
}
