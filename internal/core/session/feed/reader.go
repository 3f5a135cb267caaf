package feed

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxShardBufferBytes is the size of a shard's waiting entries above which it is read only if it delays the checkpoint.
const maxShardBufferBytes = 512 << 10

// Position selects what a Reader reads.
type Position struct {
	Name string
	// Partition counts from 1. It may be 0 if the feed has one partition, or Cursor is set.
	Partition int
	// Cursor is that of the last processed batch. If it is empty, the acknowledged cursor is used.
	Cursor string
	// HasOutcomes is that of CreateFeed.
	HasOutcomes bool
}

// Reader merges the entries that the shards of one partition have decided into timestamp order. Each
// shard reports a resolved timestamp, above which all its later entries are. The lowest of them is a checkpoint.
//
// Fetch is a call on the session that opened the reader. Any goroutine may use the other methods while no Fetch is running.
type Reader struct {
	client *Client
	// cursor is that of the last batch.
	cursor      feedCursor
	hasOutcomes bool
	// shards has an element for each shard of the cluster, and shardIDs names those of the partition.
	shards   []feedShard
	shardIDs []keyspace.ShardID
	// epoch is that of the map that those are from.
	epoch keyspace.MembershipEpoch
	// ready has the entries from cursor up to readyCheckpoint, in order.
	ready           []format.FeedEntry
	readyCheckpoint format.FeedCheckpoint
	// highestTimestamp is the highest that any shard has reported. Each read advances its shard's clock
	// to it, so that an idle shard does not delay the entries of the others.
	highestTimestamp uint64
	present          uint64
}

type feedShard struct {
	nextSequence, resolved uint64
	hasMore                bool
	// entries are after readyCheckpoint, and have byteCount bytes.
	entries   []format.FeedEntry
	byteCount int
	lookahead lookahead
}

// OpenFeed returns a reader. It asks every shard, but with a cursor it needs only the answers of that partition's shards.
func (c *Client) OpenFeed(options exchange.Options, position Position, done func(*Reader, error)) {
	if err := kv.ValidateFeedName(position.Name); err != nil {
		done(nil, err)
		return
	}
	scope := c.router.NewScope(options)
	c.openReader(scope, position, position.Cursor, func(reader *Reader, err error) {
		requiredShards := c.listCursorShards(position.Cursor)
		// An optional shard that is merely slow may be needed to validate the cursor.
		hasOptionalShards := len(requiredShards) > 0 && len(requiredShards) < c.router.GetShardCount()
		if hasOptionalShards && exchange.GetRefusal(err) != kv.RefusalNone && c.router.GetTime() < scope.Deadline {
			c.openReader(scope, position, "", done)
		} else {
			done(reader, err)
		}
	})
}

// openReader passes requiredCursor to describeFeeds.
func (c *Client) openReader(scope exchange.Scope, position Position, requiredCursor string, done func(*Reader, error)) {
	c.describeFeeds(scope, requiredCursor, func(catalog Catalog, listErr error) {
		summary := catalog.findFeed(position.Name)
		if listErr != nil {
			if exchange.GetRefusal(listErr) == kv.RefusalNone || !c.coversPartition(summary, position.Cursor) {
				done(nil, listErr)
				return
			}
			// A coordinator's answer covers its acknowledged commits, so catalog.present is valid for the partition.
			// Each read verifies the feed's start and expiry on its shard.
			summary.State = kv.FeedActive
		}
		cursor, err := c.findCursor(position, summary)
		if err == nil && position.Cursor != "" && cursor.checkpoint.Timestamp > catalog.present+exchange.ClockMargin {
			// A shard that has not answered may have a higher clock.
			err = cmp.Or(listErr, fmt.Errorf("%w: the cursor's timestamp %d is above the highest clock %d, expected a cursor that this cluster returned", kv.ErrInvalid, cursor.checkpoint.Timestamp, catalog.present))
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(c.newFeedReader(cursor, position.HasOutcomes, catalog.present), nil)
	})
}

// coversPartition reports whether cursorText is valid, and summary, which may be nil, includes all shards of its partition.
func (c *Client) coversPartition(summary *Summary, cursorText string) bool {
	shards := c.listCursorShards(cursorText)
	return len(shards) > 0 && summary != nil && !slices.ContainsFunc(shards, func(shard keyspace.ShardID) bool {
		return !slices.Contains(summary.shards, shard)
	})
}

// OpenFeedBacklog returns a reader of the entries that any feed but a backup's has not acknowledged when the
// reader reaches them. Its present is timestamp, which the cluster has returned. It needs the admin role.
func (c *Client) OpenFeedBacklog(timestamp uint64) *Reader {
	return c.newFeedReader(feedCursor{partition: 1, partitionCount: 1}, true, timestamp)
}

func (c *Client) newFeedReader(cursor feedCursor, hasOutcomes bool, present uint64) *Reader {
	f := &Reader{
		client: c, cursor: cursor, hasOutcomes: hasOutcomes,
		readyCheckpoint: cursor.checkpoint, highestTimestamp: max(present, cursor.checkpoint.Timestamp), present: present,
	}
	f.resetShards()
	return f
}

// resetShards makes the reader continue at readyCheckpoint with the current shards. A shard that was added decides only above
// every checkpoint of the earlier epoch, and one that was removed has no entry above an acknowledged checkpoint.
// Another shard may have had its ID, so no sequence is kept.
func (f *Reader) resetShards() {
	router := f.client.router
	f.shards, f.epoch = make([]feedShard, router.GetShardCount()), router.GetKeyspace().GetEpoch()
	f.shardIDs = f.client.listPartitionShards(f.cursor.partition, f.cursor.partitionCount)
}

func (c *Client) findCursor(position Position, summary *Summary) (cursor feedCursor, err error) {
	switch {
	case summary == nil:
		return cursor, getFeedError(position.Name, &wire.FeedResponse{Failure: wire.FeedFailureNotFound})
	case summary.HasOutcomes && !position.HasOutcomes:
		return cursor, getFeedError(position.Name, &wire.FeedResponse{Failure: wire.FeedFailureBackup})
	case summary.State == kv.FeedIncomplete:
		return cursor, fmt.Errorf("%w: %q is on only some shards; repeat its creation or deletion, and delete it first if a shard has lost commits", kv.ErrFeedNotFound, position.Name)
	case position.Cursor != "":
		cursor, err = c.parseOwnCursor(position.Cursor)
		if err == nil && (cursor.name != position.Name || position.Partition != 0 && cursor.partition != position.Partition) {
			err = fmt.Errorf("%w: the cursor belongs to partition %d of feed %q, not to the requested one", kv.ErrInvalid, cursor.partition, cursor.name)
		}
		return cursor, err
	case position.Partition < 0 || position.Partition > summary.PartitionCount || position.Partition == 0 && summary.PartitionCount > 1:
		return cursor, fmt.Errorf("%w: partition is %d, expected 1 to %d for feed %q", kv.ErrInvalid, position.Partition, summary.PartitionCount, position.Name)
	}
	partition := max(position.Partition, 1)
	return feedCursor{name: position.Name, partition: partition, partitionCount: summary.PartitionCount, start: summary.start, checkpoint: summary.Acknowledged[partition-1]}, nil
}

// GetCheckpoint returns the checkpoint of the last batch, or that of the initial cursor.
func (f *Reader) GetCheckpoint() format.FeedCheckpoint { return f.cursor.checkpoint }

// GetTimestamp returns the timestamp of GetCheckpoint.
func (f *Reader) GetTimestamp() uint64 { return f.cursor.checkpoint.Timestamp }

// GetCursor returns the cursor at GetCheckpoint.
func (f *Reader) GetCursor() string { return f.cursor.encode(f.client.router.GetClusterID()) }

// HasReachedPresent reports whether the batches have included every commit acknowledged before OpenFeed.
func (f *Reader) HasReachedPresent() bool { return f.GetTimestamp() >= f.present }

// GetPresent returns the timestamp at which HasReachedPresent becomes true.
func (f *Reader) GetPresent() uint64 { return f.present }

// IsBehind reports whether the last Fetch left entries on a shard.
func (f *Reader) IsBehind() bool {
	return slices.ContainsFunc(f.shards, func(shard feedShard) bool { return shard.hasMore })
}

// SkipTo makes the reader continue the snapshot or cut at timestamp, and fails if that would leave a gap. It must precede the first Fetch.
func (f *Reader) SkipTo(timestamp uint64) error {
	checkpoint := format.FeedCheckpoint{Timestamp: timestamp}
	switch {
	case timestamp > f.present:
		return fmt.Errorf("%w: timestamp %d is above the clock of every shard, expected at most %d", kv.ErrInvalid, timestamp, f.present)
	case timestamp < f.cursor.start:
		return fmt.Errorf("%w: feed %q starts at timestamp %d, after the snapshot at %d; open a snapshot after the feed is created", kv.ErrInvalid, f.cursor.name, f.cursor.start, timestamp)
	case checkpoint.IsBefore(f.cursor.checkpoint):
		return getFeedError(f.cursor.name, &wire.FeedResponse{Failure: wire.FeedFailureAcknowledged})
	}
	f.cursor.checkpoint, f.readyCheckpoint = checkpoint, checkpoint
	return nil
}

// Fetch reads one page from each shard. After a *RefusedError it may be called again.
func (f *Reader) Fetch(options exchange.Options, done func(error)) {
	f.fetchPages(f.client.router.NewScope(options), done)
}

func (f *Reader) fetchPages(scope exchange.Scope, done func(error)) {
	if shardMap := f.client.router.GetKeyspace(); shardMap.GetShardCount() < f.cursor.partitionCount {
		// No shard is removed while a feed needs it for a partition.
		done(getFeedError(f.cursor.name, &wire.FeedResponse{Failure: wire.FeedFailureNotFound}))
		return
	} else if mutation.IsActive("feed-reader-keeps-its-shards") {
		f.epoch = shardMap.GetEpoch()
	} else if shardMap.GetEpoch() != f.epoch {
		f.resetShards()
	}
	var decodeErr error
	round := feedRound{feedName: f.cursor.name, minTimestamp: f.highestTimestamp, epoch: f.epoch}
	lowestResolved := f.getLowestResolved()
	for _, id := range f.shardIDs {
		if shard := &f.shards[id]; shard.byteCount < maxShardBufferBytes || shard.resolved == lowestResolved {
			round.shards = append(round.shards, id)
		}
	}
	round.getRequest = func(id keyspace.ShardID) wire.Body {
		return &wire.FeedReadRequest{Feed: f.cursor.getFeedID(f.hasOutcomes), Checkpoint: f.readyCheckpoint, Sequence: f.shards[id].nextSequence}
	}
	round.visit = func(id keyspace.ShardID, response *wire.FeedResponse) {
		decodeErr = cmp.Or(decodeErr, f.addPage(id, &response.Page))
	}
	f.client.runFeedRound(scope, round, func(err error) {
		if err = cmp.Or(decodeErr, err); exchange.IsWrongShard(err) {
			f.fetchPages(scope, done)
		} else {
			done(err)
		}
	})
}

func (f *Reader) addPage(id keyspace.ShardID, page *wire.FeedPage) error {
	shard, r := &f.shards[id], codec.NewReader(page.Entries)
	for r.HasMore() {
		entry := format.ReadFeedEntry(&r)
		entry.Shard = id
		if shard.lookahead.acceptEntry(entry.Timestamp, page.NextSequence) {
			shard.entries, shard.byteCount = append(shard.entries, entry), shard.byteCount+entry.CountBytes()
		}
		f.highestTimestamp = max(f.highestTimestamp, entry.Timestamp)
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("feed entries of shard %d: %w", id, err)
	}
	shard.finishPage(page)
	f.highestTimestamp = max(f.highestTimestamp, page.Resolved)
	return nil
}

func (f *Reader) getLowestResolved() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, id := range f.shardIDs {
		lowest = min(lowest, f.shards[id].resolved)
	}
	return lowest
}

// mergeEntries moves the entries up to the next checkpoint to ready, which must be empty.
func (f *Reader) mergeEntries() {
	f.readyCheckpoint.AdvanceTo(format.FeedCheckpoint{Timestamp: f.getLowestResolved()})
	entryCount := 0
	for _, id := range f.shardIDs {
		entryCount += len(f.shards[id].entries)
	}
	f.ready = make([]format.FeedEntry, 0, entryCount)
	for _, id := range f.shardIDs {
		shard := &f.shards[id]
		shard.entries = slices.DeleteFunc(shard.entries, func(entry format.FeedEntry) bool {
			if entry.Timestamp <= f.readyCheckpoint.Timestamp {
				f.ready, shard.byteCount = append(f.ready, entry), shard.byteCount-entry.CountBytes()
			}
			return entry.Timestamp <= f.readyCheckpoint.Timestamp
		})
	}
	slices.SortFunc(f.ready, func(a, b format.FeedEntry) int {
		if a.Timestamp != b.Timestamp {
			return cmp.Compare(a.Timestamp, b.Timestamp)
		}
		return strings.Compare(a.TransactionID, b.TransactionID)
	})
}

// TakeEntries advances the cursor to a later checkpoint, and returns the entries up to it. Only a single
// entry exceeds byteLimit. If hasAdvanced is false, the next checkpoint needs a Fetch.
func (f *Reader) TakeEntries(byteLimit int) (entries []format.FeedEntry, hasAdvanced bool) {
	if len(f.ready) == 0 {
		f.mergeEntries()
	}
	count, checkpoint := f.findBatchEnd(byteLimit)
	entries, f.ready = f.ready[:count], f.ready[count:]
	return entries, f.cursor.checkpoint.AdvanceTo(checkpoint)
}

// findBatchEnd divides the entries of a timestamp only if they alone exceed byteLimit.
func (f *Reader) findBatchEnd(byteLimit int) (count int, _ format.FeedCheckpoint) {
	// completeCount entries end with the last one of a timestamp.
	completeCount := 0
	for byteCount := 0; count < len(f.ready); count++ {
		if count > 0 && (f.ready[count].Timestamp > f.ready[count-1].Timestamp || mutation.IsActive("feed-checkpoint-divides-timestamp")) {
			completeCount = count
		}
		switch byteCount += f.ready[count].CountBytes(); {
		case count == 0 || byteCount <= byteLimit:
		case completeCount > 0:
			return completeCount, format.FeedCheckpoint{Timestamp: f.ready[completeCount-1].Timestamp}
		default:
			return count, format.FeedCheckpoint{Timestamp: f.ready[0].Timestamp - 1, TransactionID: f.ready[count-1].TransactionID}
		}
	}
	return count, f.readyCheckpoint
}

// DecodeBatch converts the last result of TakeEntries.
func (f *Reader) DecodeBatch(entries []format.FeedEntry) (_ kv.FeedBatch, err error) {
	// A purchase has about five operations.
	operations := make([]kv.Operation, 0, 6*len(entries))
	batch := kv.FeedBatch{Transactions: make([]kv.FeedTransaction, 0, len(entries)), Cursor: f.GetCursor(), Timestamp: f.GetTimestamp()}
	for index := range entries {
		entry, start := &entries[index], len(operations)
		if !entry.IsCommitted {
			continue
		}
		transaction, selectionErr := entry.DecodeTransaction()
		operations, err = entry.DecodeOperations(operations)
		if err = cmp.Or(err, selectionErr); err != nil {
			return kv.FeedBatch{}, fmt.Errorf("operations of transaction %q: %w", entry.TransactionID, err)
		}
		operations = operations[:start+len(format.ConvertToClientOperations(operations[start:]))]
		for position := start; position < len(operations); position++ {
			if operations[position].Kind == kv.OperationCheckVersion {
				operations[position].Version.ClusterID = f.client.router.GetClusterID()
			}
		}
		transaction.Operations = slices.Clip(operations[start:])
		batch.Transactions = append(batch.Transactions, transaction)
	}
	return batch, nil
}
