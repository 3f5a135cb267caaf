package admin

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
)

// GetProgressAge is GetAcknowledgementAge, but for a continuous backup at least the age of its oldest unacknowledged transaction,
// which its last restore point lacks. A backup that is behind, or has no new points, still acknowledges what it has stored.
func (s *Status) GetProgressAge(feed *txn.FeedStatus) time.Duration {
	age := s.GetAcknowledgementAge(feed)
	if feed.IsBackup && feed.IsStarted {
		return max(age, feed.BacklogAge)
	}
	return age
}
