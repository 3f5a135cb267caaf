package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// FeedState classifies a feed or a continuous backup.
type FeedState string

// The feed states, from the best to the worst.
const (
	FeedActive FeedState = "active"
	// FeedUnknown has no problem on the serving shards, but might have one on the others.
	FeedUnknown FeedState = "unknown"
	// FeedIncomplete is on only some of the serving shards.
	FeedIncomplete FeedState = "incomplete"
	// FeedBehind has used behindPercent of its size limit on some shard, or has an unacknowledged transaction of maxBacklogAge.
	FeedBehind FeedState = "behind"
	// FeedStalled is a backup whose last restore point is older than maxBackupSilence.
	FeedStalled FeedState = "stalled"
	FeedExpired FeedState = "expired"
)

const (
	behindPercent = 50
	maxBacklogAge = 5 * time.Minute
	// maxBackupSilence is ten of the intervals at which a continuous backup acknowledges.
	maxBackupSilence = 10 * time.Second
)

// Feed is the state of a feed on the serving shards.
type Feed struct {
	Name     string    `json:"name"`
	IsBackup bool      `json:"is_backup"`
	State    FeedState `json:"state"`
	// AcknowledgementAgeMillis and UsedPercent are the highest of any shard. Before the first
	// acknowledgement, the age is that of the feed. That of a backup is admin.Status.GetProgressAge.
	AcknowledgementAgeMillis int64 `json:"acknowledgement_age_ms"`
	UsedPercent              int64 `json:"used_percent"`
	UnacknowledgedBytes      int64 `json:"unacknowledged_bytes"`
	// BacklogAgeMillis is the age of the oldest unacknowledged transaction, or 0.
	BacklogAgeMillis int64 `json:"backlog_age_ms"`
	// IsUnacknowledged is true if no serving shard has an acknowledgement after the feed's start.
	IsUnacknowledged bool `json:"is_unacknowledged"`

	startedShardCount int
}

func (o *Overview) addFeeds(leader *admin.Status) {
	// A new shard gets the feeds at its activation.
	if leader.Shard != nil && leader.Shard.Role == protocol.RoleJoining {
		return
	}
	o.feedShardCount++
	for _, status := range leader.Txn.Feeds {
		index, isKnown := slices.BinarySearchFunc(o.Feeds, status.Name, func(feed Feed, name string) int { return cmp.Compare(feed.Name, name) })
		if !isKnown {
			o.Feeds = slices.Insert(o.Feeds, index, Feed{Name: status.Name, IsBackup: status.IsBackup, State: FeedActive, IsUnacknowledged: true})
		}
		feed := &o.Feeds[index]
		feed.AcknowledgementAgeMillis = max(feed.AcknowledgementAgeMillis, leader.GetProgressAge(&status).Milliseconds())
		feed.BacklogAgeMillis = max(feed.BacklogAgeMillis, status.BacklogAge.Milliseconds())
		feed.UsedPercent = max(feed.UsedPercent, 100*status.UnacknowledgedBytes/max(status.MaxBytes, 1))
		feed.UnacknowledgedBytes += status.UnacknowledgedBytes
		feed.IsUnacknowledged = feed.IsUnacknowledged && status.IsUnacknowledged
		if status.IsStarted {
			feed.startedShardCount++
		}
		if status.IsExpired {
			feed.State = FeedExpired
		}
	}
}

// classifyFeeds adds a warning for each feed that is not active.
func (o *Overview) classifyFeeds(isManaged bool) {
	for index := range o.Feeds {
		feed := &o.Feeds[index]
		var problem string
		subject := "feed " + feed.Name
		if feed.IsBackup {
			subject = "the continuous backup with " + subject
		}
		backlogAge := time.Duration(feed.BacklogAgeMillis) * time.Millisecond
		switch age := time.Duration(feed.AcknowledgementAgeMillis) * time.Millisecond; {
		case feed.State == FeedExpired:
			problem = "has expired, and misses all later transactions; delete the feed, and start again from a new copy"
		case feed.IsBackup && age > maxBackupSilence:
			advice := "unless it is taking its first copy, restart 'puckett backup --follow', or delete the feed"
			if o.UnavailableShardCount > 0 {
				advice = "it can save none until every shard serves"
			} else if isManaged {
				advice = "unless it is taking its first copy, look for its writer's error, which 'puckett cluster status' shows for the agents' backup"
			}
			feed.State, problem = FeedStalled, fmt.Sprintf("has saved no restore point for %v; %s", age.Round(time.Second), advice)
		case feed.UsedPercent >= behindPercent:
			feed.State, problem = FeedBehind, fmt.Sprintf("has used %d%% of its size limit, and expires unless its consumer catches up", feed.UsedPercent)
		case backlogAge >= maxBacklogAge:
			feed.State, problem = FeedBehind, fmt.Sprintf("has an unacknowledged transaction from %v ago; start or speed up its consumer", backlogAge.Round(time.Second))
		case feed.startedShardCount < o.feedShardCount:
			feed.State, problem = FeedIncomplete, "is on only some shards; repeat its creation or deletion, and delete it first if a shard has lost commits"
		case o.UnavailableShardCount > 0:
			feed.State = FeedUnknown
			continue
		default:
			continue
		}
		o.Warnings = append(o.Warnings, subject+" "+problem)
	}
}
