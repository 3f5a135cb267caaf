package wire

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// FeedFailure is the reason for which a shard rejects a request for a feed.
type FeedFailure uint8

// The feed failures.
const (
	FeedFailureNone FeedFailure = iota
	FeedFailureNotFound
	// FeedFailureOtherStart means that the feed with this name is not the one of the request.
	FeedFailureOtherStart
	FeedFailureExpired
	// FeedFailureAcknowledged means that the request's checkpoint is before the acknowledged one.
	FeedFailureAcknowledged
	// FeedFailureBackup means that the feed is a backup's, and the request is not.
	FeedFailureBackup
	// FeedFailureSuperseded means that a deletion may have followed the previous round of a creation.
	FeedFailureSuperseded
)

// FeedStatus describes a feed on one shard.
type FeedStatus struct {
	format.Feed
	UnacknowledgedBytes int64
}

// Retention has the limits on stored data that a restore keeps. Each is 0 unless it is enabled.
type Retention struct {
	// MinIDTime is the time, in Unix milliseconds, below which a UUIDv7 has expired.
	MinIDTime                     uint64
	OutcomeRetention, ErasureTime time.Duration
}

// FeedList is the result of a FeedListRequest.
type FeedList struct {
	// HighestCommit is a timestamp above which the shard has answered no commit.
	HighestCommit uint64
	// Format is the version of the shard, which the rows and entries of a backup may need.
	Format    format.Version
	Feeds     []FeedStatus
	Epoch     FeedEpoch
	Retention Retention
}

// FeedPage is the result of a FeedReadRequest.
type FeedPage struct {
	// Entries is a sequence of format.FeedEntry, in the order of the shard's log.
	Entries      []byte
	NextSequence uint64
	// Resolved is below every entry from NextSequence on. It reaches the request's MinTimestamp once the shard has decided up to that.
	Resolved uint64
	// HasMore is true if the shard has entries from NextSequence on.
	HasMore bool
}

// FeedResponse is the result of a feed method.
type FeedResponse struct {
	Failure FeedFailure
	// RecordingStart is that of the feed that a FeedCreateRequest has created.
	RecordingStart uint64
	List           FeedList
	Page           FeedPage
}

func (p *FeedResponse) codeFields(c *coder) {
	codeBounded(c, &p.Failure, FeedFailureSuperseded)
	c.codeUint(&p.RecordingStart)
	p.List.codeFields(c)
	p.Page.codeFields(c)
}

func (l *FeedList) codeFields(c *coder) {
	c.codeUint(&l.HighestCommit)
	for index := range codeLength(c, &l.Feeds, kv.MaxFeedCount) {
		c.codeFeed(&l.Feeds[index].Feed)
		c.codeInt(&l.Feeds[index].UnacknowledgedBytes)
	}
	l.Epoch.codeFields(c)
	c.codeUint(&l.Retention.MinIDTime)
	c.codeInt((*int64)(&l.Retention.OutcomeRetention))
	c.codeInt((*int64)(&l.Retention.ErasureTime))
	codeBounded(c, &l.Format, math.MaxUint8)
}

func (p *FeedPage) codeFields(c *coder) {
	c.codeBytes(&p.Entries)
	c.codeUint(&p.NextSequence)
	c.codeUint(&p.Resolved)
	c.codeFlags(&p.HasMore)
}
