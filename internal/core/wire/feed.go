package wire

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// IsFeed reports whether the method uses Request.Feed and Response.Feed.
func (m Method) IsFeed() bool { return m >= MethodFeedList && m <= MethodFeedDelete }

// FeedRequest has the arguments of the feed methods.
type FeedRequest struct {
	// Feed is the definition for MethodFeedCreate. The other methods use only its Name and Start.
	format.Feed
	// Timestamp is the checkpoint of the caller's cursor.
	Timestamp uint64
	// Sequence is 0, or the NextSequence of the previous MethodFeedRead.
	Sequence uint64
}

// FeedFailure is the reason for which a shard rejects a request for a feed.
type FeedFailure uint8

// The feed failures.
const (
	FeedFailureNone FeedFailure = iota
	FeedFailureNotFound
	// FeedFailureOtherStart means that the feed with this name is not the one of the request.
	FeedFailureOtherStart
	FeedFailureExpired
	// FeedFailureAcknowledged means that FeedRequest.Timestamp is below the acknowledged one.
	FeedFailureAcknowledged
)

// FeedStatus describes a feed on one shard.
type FeedStatus struct {
	format.Feed
	UnacknowledgedBytes int64
}

// FeedResponse has the results of the feed methods.
type FeedResponse struct {
	Failure   FeedFailure
	Timestamp uint64
	Feeds     []FeedStatus
	// Entries is a sequence of format.FeedEntry, in the order of the shard's log.
	Entries      []byte
	NextSequence uint64
	// HasMore is true if the shard has entries from NextSequence on.
	HasMore bool
}

func (q *FeedRequest) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(format.AppendFeed(buffer, &q.Feed), q.Timestamp), q.Sequence)
}

func readFeedRequest(r *codec.Reader) *FeedRequest {
	return &FeedRequest{Feed: format.ReadFeed(r), Timestamp: r.ReadUint(), Sequence: r.ReadUint()}
}

func (p *FeedResponse) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(p.Failure)), p.Timestamp)
	buffer = codec.AppendList(buffer, p.Feeds, func(buffer []byte, status *FeedStatus) []byte {
		return codec.AppendInt(format.AppendFeed(buffer, &status.Feed), status.UnacknowledgedBytes)
	})
	return codec.AppendFlags(codec.AppendUint(codec.AppendBytes(buffer, p.Entries), p.NextSequence), p.HasMore)
}

func readFeedResponse(r *codec.Reader) *FeedResponse {
	p := &FeedResponse{Failure: FeedFailure(r.ReadBounded(int(FeedFailureAcknowledged))), Timestamp: r.ReadUint()}
	for range r.ReadBounded(kv.MaxFeedCount) {
		p.Feeds = append(p.Feeds, FeedStatus{Feed: format.ReadFeed(r), UnacknowledgedBytes: r.ReadInt()})
	}
	p.Entries, p.NextSequence = r.ReadBytes(), r.ReadUint()
	r.ReadFlags(&p.HasMore)
	return p
}
