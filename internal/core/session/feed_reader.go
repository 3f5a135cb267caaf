package session

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxShardBufferBytes is the size of a shard's waiting entries above which it is read only if it delays the checkpoint.
const maxShardBufferBytes = 512 << 10

// FeedPosition selects what a FeedReader reads.
type FeedPosition struct {
	Name string
	// Partition counts from 1. It may be 0 if the feed has one partition, or Cursor is set.
	Partition int
	// Cursor is that of the last processed batch. If it is empty, the acknowledged cursor is used.
	Cursor string
}

// FeedReader merges the entries that the shards of one partition have decided into timestamp order. Each
// shard reports a resolved timestamp, above which all its later entries are. The lowest of them is a checkpoint.
//
// Fetch is a call on its Session. Any goroutine may use the other methods while no Fetch is running.
type FeedReader struct {
	session *Session
	// cursor is that of the last batch.
	cursor feedCursor
	// shards has an element for each shard of the cluster, and shardIDs names those of the partition.
	shards   []feedShard
	shardIDs []keyspace.ShardID
	// ready has the entries from cursor up to readyTimestamp, in order.
	ready          []format.FeedEntry
	readyTimestamp uint64
	// highestTimestamp is the highest that any shard has reported. Each read advances its shard's clock
	// to it, so that an idle shard does not delay the entries of the others.
	highestTimestamp uint64
	present          uint64
}

type feedShard struct {
	nextSequence, resolved uint64
	hasMore                bool
	// entries are above readyTimestamp, and have byteCount bytes.
	entries   []format.FeedEntry
	byteCount int
}

// OpenFeed returns a reader. It needs an answer from every shard.
func (s *Session) OpenFeed(options Options, position FeedPosition, done func(*FeedReader, error)) {
	if err := kv.ValidateFeedName(position.Name); err != nil {
		done(nil, err)
		return
	}
	s.summarizeFeeds(options, func(summaries map[string]*feedSummary, present uint64, err error) {
		var cursor feedCursor
		if err == nil {
			cursor, err = s.findCursor(position, summaries[position.Name])
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(&FeedReader{
			session: s, cursor: cursor, shards: make([]feedShard, len(s.routes)), shardIDs: s.listPartitionShards(cursor.partition, cursor.partitionCount),
			readyTimestamp: cursor.timestamp, highestTimestamp: max(present, cursor.timestamp), present: present,
		}, nil)
	})
}

func (s *Session) findCursor(position FeedPosition, summary *feedSummary) (cursor feedCursor, err error) {
	switch {
	case summary == nil:
		return cursor, getFeedError(position.Name, &wire.FeedResponse{Failure: wire.FeedFailureNotFound})
	case summary.State == kv.FeedIncomplete:
		return cursor, fmt.Errorf("%w: %q is on only some shards; repeat its creation or deletion", kv.ErrFeedNotFound, position.Name)
	case position.Cursor != "":
		cursor, err = parseFeedCursor(position.Cursor, s.config.ClusterID, len(s.routes))
		if err == nil && (cursor.name != position.Name || position.Partition != 0 && cursor.partition != position.Partition) {
			err = fmt.Errorf("%w: the cursor belongs to partition %d of feed %q, not to the requested one", kv.ErrInvalid, cursor.partition, cursor.name)
		}
		return cursor, err
	case position.Partition < 0 || position.Partition > summary.PartitionCount || position.Partition == 0 && summary.PartitionCount > 1:
		return cursor, fmt.Errorf("%w: partition is %d, expected 1 to %d for feed %q", kv.ErrInvalid, position.Partition, summary.PartitionCount, position.Name)
	}
	cursor = feedCursor{name: position.Name, partition: max(position.Partition, 1), partitionCount: summary.PartitionCount, start: summary.start}
	// An acknowledgement covers the whole partition, even if it has reached only one of its shards.
	for _, shard := range s.listPartitionShards(cursor.partition, cursor.partitionCount) {
		cursor.timestamp = max(cursor.timestamp, summary.acknowledged[shard])
	}
	return cursor, nil
}

// GetTimestamp returns the checkpoint of the last batch, or that of the initial cursor.
func (f *FeedReader) GetTimestamp() uint64 { return f.cursor.timestamp }

// GetCursor returns the cursor at GetTimestamp.
func (f *FeedReader) GetCursor() string { return f.cursor.encode(f.session.config.ClusterID) }

// HasReachedPresent reports whether the batches have included every commit acknowledged before OpenFeed.
func (f *FeedReader) HasReachedPresent() bool { return f.cursor.timestamp >= f.present }

// IsBehind reports whether the last Fetch left entries on a shard.
func (f *FeedReader) IsBehind() bool {
	return slices.ContainsFunc(f.shards, func(shard feedShard) bool { return shard.hasMore })
}

// SkipTo discards the entries up to timestamp, which the cluster has returned. It must precede the first Fetch.
func (f *FeedReader) SkipTo(timestamp uint64) {
	f.cursor.timestamp = max(f.cursor.timestamp, timestamp)
	f.readyTimestamp, f.highestTimestamp = f.cursor.timestamp, max(f.highestTimestamp, timestamp)
}

// Fetch reads one page from each shard. After a *RefusedError it may be called again.
func (f *FeedReader) Fetch(options Options, done func(error)) {
	var decodeErr error
	round := feedRound{method: wire.MethodFeedRead, minTimestamp: f.highestTimestamp}
	lowestResolved := f.getLowestResolved()
	for _, id := range f.shardIDs {
		if shard := &f.shards[id]; shard.byteCount < maxShardBufferBytes || shard.resolved == lowestResolved {
			round.shards = append(round.shards, id)
		}
	}
	round.getRequest = func(id keyspace.ShardID) wire.FeedRequest {
		request := f.cursor.getRequest()
		request.Timestamp, request.Sequence = f.readyTimestamp, f.shards[id].nextSequence
		return request
	}
	round.visit = func(id keyspace.ShardID, response *wire.FeedResponse) {
		decodeErr = cmp.Or(decodeErr, f.addPage(id, response))
	}
	f.session.runFeedRound(f.session.newScope(options), round, func(err error) { done(cmp.Or(decodeErr, err)) })
}

func (f *FeedReader) addPage(id keyspace.ShardID, response *wire.FeedResponse) error {
	shard, r := &f.shards[id], codec.NewReader(response.Entries)
	for r.HasMore() {
		entry := format.ReadFeedEntry(&r)
		shard.entries, shard.byteCount = append(shard.entries, entry), shard.byteCount+entry.CountBytes()
		f.highestTimestamp = max(f.highestTimestamp, entry.Timestamp)
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("feed entries of shard %d: %w", id, err)
	}
	shard.nextSequence, shard.resolved, shard.hasMore = response.NextSequence, max(shard.resolved, response.Timestamp), response.HasMore
	f.highestTimestamp = max(f.highestTimestamp, shard.resolved)
	return nil
}

func (f *FeedReader) getLowestResolved() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, id := range f.shardIDs {
		lowest = min(lowest, f.shards[id].resolved)
	}
	return lowest
}

// mergeEntries moves the entries up to the next checkpoint to ready, which must be empty.
func (f *FeedReader) mergeEntries() {
	f.readyTimestamp = max(f.readyTimestamp, f.getLowestResolved())
	entryCount := 0
	for _, id := range f.shardIDs {
		entryCount += len(f.shards[id].entries)
	}
	f.ready = make([]format.FeedEntry, 0, entryCount)
	for _, id := range f.shardIDs {
		shard := &f.shards[id]
		shard.entries = slices.DeleteFunc(shard.entries, func(entry format.FeedEntry) bool {
			if entry.Timestamp <= f.readyTimestamp {
				f.ready, shard.byteCount = append(f.ready, entry), shard.byteCount-entry.CountBytes()
			}
			return entry.Timestamp <= f.readyTimestamp
		})
	}
	slices.SortFunc(f.ready, func(a, b format.FeedEntry) int {
		if a.Timestamp != b.Timestamp {
			return cmp.Compare(a.Timestamp, b.Timestamp)
		}
		return strings.Compare(a.TransactionID, b.TransactionID)
	})
}

// TakeEntries advances the cursor to a later checkpoint, and returns the entries up to it. It exceeds
// byteLimit only to complete a timestamp. If hasAdvanced is false, the next checkpoint needs a Fetch.
func (f *FeedReader) TakeEntries(byteLimit int) (entries []format.FeedEntry, hasAdvanced bool) {
	if len(f.ready) == 0 {
		f.mergeEntries()
	}
	count, checkpoint := 0, f.readyTimestamp
	for byteCount := 0; count < len(f.ready); count++ {
		if count > 0 && byteCount >= byteLimit && f.ready[count].Timestamp > f.ready[count-1].Timestamp {
			checkpoint = f.ready[count-1].Timestamp
			break
		}
		byteCount += f.ready[count].CountBytes()
	}
	entries, f.ready = f.ready[:count], f.ready[count:]
	hasAdvanced, f.cursor.timestamp = checkpoint > f.cursor.timestamp, checkpoint
	return entries, hasAdvanced
}

// DecodeBatch converts the last result of TakeEntries.
func (f *FeedReader) DecodeBatch(entries []format.FeedEntry) (_ kv.FeedBatch, err error) {
	// A purchase has about five operations.
	operations := make([]kv.Operation, 0, 6*len(entries))
	batch := kv.FeedBatch{Transactions: make([]kv.FeedTransaction, 0, len(entries)), Cursor: f.GetCursor(), Timestamp: f.cursor.timestamp}
	for index := range entries {
		entry, start := &entries[index], len(operations)
		if !entry.IsCommitted {
			continue
		}
		if operations, err = entry.DecodeOperations(operations); err != nil {
			return kv.FeedBatch{}, fmt.Errorf("operations of transaction %q: %w", entry.TransactionID, err)
		}
		operations = operations[:start+len(format.ConvertToClientOperations(operations[start:]))]
		for position := start; position < len(operations); position++ {
			if operations[position].Kind == kv.OperationCheckVersion {
				operations[position].Version.ClusterID = f.session.config.ClusterID
			}
		}
		batch.Transactions = append(batch.Transactions, kv.FeedTransaction{TransactionID: entry.TransactionID, Timestamp: entry.Timestamp, Operations: slices.Clip(operations[start:])})
	}
	return batch, nil
}
