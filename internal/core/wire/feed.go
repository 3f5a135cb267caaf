package wire

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// IsFeed reports whether the method uses Request.Feed and Response.Feed.
func (m Method) IsFeed() bool { return m >= MethodFeedList && m <= MethodFeedDelete }

// FeedRequest has the arguments of the feed methods.
type FeedRequest struct {
	// Feed is the definition for MethodFeedCreate. The other methods use only the fields that identify a feed.
	// HasOutcomes must match the feed's in a read or an acknowledgement, which then needs RoleAdmin.
	format.Feed
	// Checkpoint is that of the caller's cursor.
	Checkpoint format.FeedCheckpoint
	// Epoch is set for MethodFeedCreate, to that of the preceding MethodFeedList.
	Epoch FeedEpoch
	// Sequence is 0, or the NextSequence of the previous MethodFeedRead.
	Sequence uint64
}

// IsBacklogRead reports whether a MethodFeedRead asks for the entries that any feed but a backup's still needs.
func (q *FeedRequest) IsBacklogRead() bool { return q.Name == "" && q.HasOutcomes }

// FeedEpoch changes on a shard whenever a feed may have been deleted.
type FeedEpoch struct{ Term, DeletionCount uint64 }

// FeedFailure is the reason for which a shard rejects a request for a feed.
type FeedFailure uint8

// The feed failures.
const (
	FeedFailureNone FeedFailure = iota
	FeedFailureNotFound
	// FeedFailureOtherStart means that the feed with this name is not the one of the request.
	FeedFailureOtherStart
	FeedFailureExpired
	// FeedFailureAcknowledged means that FeedRequest.Checkpoint is before the acknowledged one.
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

// FeedResponse has the results of the feed methods.
type FeedResponse struct {
	Failure   FeedFailure
	Timestamp uint64
	Feeds     []FeedStatus
	Epoch     FeedEpoch
	Retention Retention
	// Entries is a sequence of format.FeedEntry, in the order of the shard's log.
	Entries      []byte
	NextSequence uint64
	// HasMore is true if the shard has entries from NextSequence on.
	HasMore bool
}

func (q *FeedRequest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(format.AppendFeed(buffer, &q.Feed), q.Checkpoint.Timestamp), q.Checkpoint.TransactionID)
	return codec.AppendUint(q.Epoch.appendTo(buffer), q.Sequence)
}

func (e FeedEpoch) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, e.Term), e.DeletionCount)
}

func readFeedEpoch(r *codec.Reader) FeedEpoch {
	return FeedEpoch{Term: r.ReadUint(), DeletionCount: r.ReadUint()}
}

func readFeedRequest(r *codec.Reader) *FeedRequest {
	q := &FeedRequest{
		Feed: format.ReadFeed(r), Checkpoint: format.FeedCheckpoint{Timestamp: r.ReadUint(), TransactionID: strings.Clone(r.ReadString())},
		Epoch: readFeedEpoch(r), Sequence: r.ReadUint(),
	}
	// The ID of a hold's expiry is longer than a client's.
	if len(q.Checkpoint.TransactionID) > kv.MaxKeyBytes {
		r.Fail()
	}
	return q
}

func (p *FeedResponse) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(p.Failure)), p.Timestamp)
	buffer = codec.AppendList(buffer, p.Feeds, func(buffer []byte, status *FeedStatus) []byte {
		return codec.AppendInt(format.AppendFeed(buffer, &status.Feed), status.UnacknowledgedBytes)
	})
	buffer = codec.AppendUint(p.Epoch.appendTo(buffer), p.Retention.MinIDTime)
	buffer = codec.AppendInt(codec.AppendInt(buffer, int64(p.Retention.OutcomeRetention)), int64(p.Retention.ErasureTime))
	return codec.AppendFlags(codec.AppendUint(codec.AppendBytes(buffer, p.Entries), p.NextSequence), p.HasMore)
}

func readFeedResponse(r *codec.Reader) *FeedResponse {
	p := &FeedResponse{Failure: FeedFailure(r.ReadBounded(int(FeedFailureSuperseded))), Timestamp: r.ReadUint()}
	for range r.ReadBounded(kv.MaxFeedCount) {
		p.Feeds = append(p.Feeds, FeedStatus{Feed: format.ReadFeed(r), UnacknowledgedBytes: r.ReadInt()})
	}
	p.Epoch = readFeedEpoch(r)
	p.Retention = Retention{MinIDTime: r.ReadUint(), OutcomeRetention: time.Duration(r.ReadInt()), ErasureTime: time.Duration(r.ReadInt())}
	p.Entries, p.NextSequence = r.ReadBytes(), r.ReadUint()
	r.ReadFlags(&p.HasMore)
	return p
}
