package feed

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// expiryResendInterval is the period of protocol.KindFeedExpiry to a shard that has not acknowledged it.
const expiryResendInterval = time.Second

// expiryNotice tells the other shards of a partition that their feed has expired here. A consumer needs every shard of its
// partition, so none could read their entries any more. The other partitions remain complete, and continue.
// A notice is not logged: each leader sends its own.
//
// A feed whose creation was interrupted has no start to identify it. Its notice has the start 0, and is a query that repeats for as
// long as the feed exists. A shard that records a feed with the name answers with its RecordingStart, and gets a notice with that.
type expiryNotice struct {
	name  string
	start uint64
	// pendingShards have not acknowledged the notice. A query goes to all peers each time.
	pendingShards []keyspace.ShardID
	nextSendTime  time.Duration
}

// ExpireAllFeeds makes every later read and acknowledgement of the existing feeds fail.
func (f *Log) ExpireAllFeeds() {
	for index := range f.feeds {
		f.feeds[index].IsExpired = true
	}
	f.logFeeds()
}

// SendExpiryNotices sends the notices that are due. Only an applied expiry has one, because a later leader may lack another.
func (f *Log) SendExpiryNotices() {
	f.notices = slices.DeleteFunc(f.notices, func(notice expiryNotice) bool {
		return !slices.ContainsFunc(f.store.feeds, func(feed format.Feed) bool {
			return feed.IsExpired && feed.Name == notice.name && feed.Start == notice.start
		})
	})
	for index := range f.store.feeds {
		feed := &f.store.feeds[index]
		if !feed.IsExpired || feed.Start == 0 && mutation.IsActive("unstarted-feed-expires-alone") {
			continue
		}
		if f.findNotice(feed.Name, feed.Start) == nil {
			f.notices = append(f.notices, expiryNotice{name: feed.Name, start: feed.Start, pendingShards: f.listPartitionPeers(feed)})
		}
		if notice := f.findNotice(feed.Name, feed.Start); notice.isPending() && f.Now >= notice.nextSendTime {
			if notice.nextSendTime = f.Now + expiryResendInterval; notice.start == 0 {
				notice.pendingShards = f.listPartitionPeers(feed)
			}
			f.sendNotice(notice)
		}
	}
}

func (n *expiryNotice) isPending() bool { return len(n.pendingShards) > 0 || n.start == 0 }

func (f *Log) findNotice(name string, start uint64) *expiryNotice {
	if index := slices.IndexFunc(f.notices, func(notice expiryNotice) bool { return notice.name == name && notice.start == start }); index >= 0 {
		return &f.notices[index]
	}
	return nil
}

// listPartitionPeers returns the other shards of this shard's partition of feed.
func (f *Log) listPartitionPeers(feed *format.Feed) (shards []keyspace.ShardID) {
	partitionCount := max(feed.PartitionCount, 1)
	if mutation.IsActive("feed-expiry-reaches-other-partitions") {
		partitionCount = 1
	}
	for shard := int(f.Shard) % partitionCount; shard < f.Shards.GetShardCount(); shard += partitionCount {
		if shard != int(f.Shard) {
			shards = append(shards, keyspace.ShardID(shard))
		}
	}
	return shards
}

// sendNotice addresses every replica, because without other work no probe finds the successor of a dead leader.
func (f *Log) sendNotice(notice *expiryNotice) {
	notice.pendingShards = slices.DeleteFunc(notice.pendingShards, func(shard keyspace.ShardID) bool { return !f.Shards.HasShard(shard) })
	message := f.encodeExpiryMessage(protocol.KindFeedExpiry, notice.name, notice.start)
	for _, shard := range notice.pendingShards {
		for replica := range keyspace.ReplicaCount {
			f.Sender.Send(wire.GetNodeAddress(shard, replica), message)
		}
	}
}

func (f *Log) encodeExpiryMessage(kind wire.Kind, name string, start uint64) []byte {
	f.Scratch = codec.AppendUint(codec.AppendBytes(append(f.Scratch[:0], byte(kind)), name), start)
	return f.Scratch
}

// GetNextDeadline returns the time at which SendExpiryNotices or DeleteAbandonedFeeds is due.
func (f *Log) GetNextDeadline() time.Duration {
	next := f.abandonment.getNextDeadline()
	for index := range f.notices {
		if notice := &f.notices[index]; notice.isPending() {
			next = min(next, notice.nextSendTime)
		}
	}
	return next
}

// IsExpiryMessage reports whether HandleExpiryMessage takes a message of kind.
func IsExpiryMessage(kind wire.Kind) bool {
	return kind == protocol.KindFeedExpiry || kind == protocol.KindFeedExpiryAcknowledge
}

// HandleExpiryMessage handles a notice of another shard, or its acknowledgement of one.
func (f *Log) HandleExpiryMessage(from wire.Address, payload []byte) {
	r := codec.NewReader(payload)
	kind, name, start := wire.Kind(r.ReadUint8()), r.ReadString(), r.ReadUint()
	// Only the answer to a query has flags, so the previous release receives none.
	var isAnswer bool
	if kind == protocol.KindFeedExpiryAcknowledge && r.HasMore() {
		r.ReadFlags(&isAnswer)
	}
	switch {
	case r.Finish() != nil:
		f.Counters.MalformedMessages++
	case kind == protocol.KindFeedExpiry && start == 0:
		// A RecordingStart that is not applied may be lost, and then exceed that of a later feed.
		if index := slices.IndexFunc(f.store.feeds, func(feed format.Feed) bool { return feed.Name == name && !feed.IsExpired }); index >= 0 {
			f.Sender.Send(from, codec.AppendFlags(f.encodeExpiryMessage(protocol.KindFeedExpiryAcknowledge, name, f.store.feeds[index].RecordingStart), true))
		}
	case kind == protocol.KindFeedExpiry:
		// As in a deletion, a later feed with the same name has a higher RecordingStart.
		feed := f.findFeed(name)
		if feed != nil && !feed.IsExpired && (feed.RecordingStart <= start || mutation.IsActive("feed-expiry-ignores-identity")) {
			feed.IsExpired = true
			f.logFeeds()
		}
		f.log.SendAfterBatch(from, f.encodeExpiryMessage(protocol.KindFeedExpiryAcknowledge, name, start), batchlog.LazyFlushDelay)
	case isAnswer:
		f.handleQueryAnswer(from, name, start)
	default:
		if notice := f.findNotice(name, start); notice != nil {
			notice.pendingShards = slices.DeleteFunc(notice.pendingShards, func(shard keyspace.ShardID) bool { return shard == from.GetShard() })
		}
	}
}

// handleQueryAnswer expires the feed with recordingStart. The batch proves that this shard still had its expired feed after that one
// existed, so that no deletion and later creation have both succeeded.
func (f *Log) handleQueryAnswer(from wire.Address, name string, recordingStart uint64) {
	if feed := f.findFeed(name); feed != nil && feed.IsExpired && feed.Start == 0 {
		notice := f.encodeExpiryMessage(protocol.KindFeedExpiry, name, recordingStart)
		if mutation.IsActive("deposed-leader-expires-feed") {
			f.Sender.Send(from, notice)
		}
		f.log.SendAfterBatch(from, notice, batchlog.LazyFlushDelay)
	}
}
