package feed

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxReadingFeedPageCount limits the feed pages in the store's queue.
const maxReadingFeedPageCount = 2 * kv.MaxFeedCount

func (f *Log) findFeed(name string) *format.Feed {
	if index := slices.IndexFunc(f.feeds, func(feed format.Feed) bool { return feed.Name == name }); index >= 0 {
		return &f.feeds[index]
	}
	return nil
}

// checkFeed returns the started feed with id, or answers with a failure and returns nil.
func (f *Log) checkFeed(replyTo env.ReplyAddress, id wire.FeedID) *format.Feed {
	var response wire.FeedResponse
	switch feed := f.findFeed(id.Name); {
	case feed == nil:
		response.Failure = wire.FeedFailureNotFound
	case feed.HasOutcomes && !id.HasOutcomes:
		response.Failure = wire.FeedFailureBackup
	case feed.Start == 0 || feed.Start != id.Start:
		response.Failure = wire.FeedFailureOtherStart
	case feed.IsExpired && !mutation.IsActive("expired-feed-has-gap"):
		response.Failure = wire.FeedFailureExpired
	default:
		return feed
	}
	f.respondAfterBatch(replyTo, response)
	return nil
}

func (f *Log) respondAfterBatch(replyTo env.ReplyAddress, response wire.FeedResponse) {
	f.log.RespondAfterBatch(replyTo, &wire.Response{Feed: &response})
}

// getIntentLimit returns a timestamp above which no attempt commits through an intent that it has already logged.
func (f *Log) getIntentLimit() uint64 {
	return protocol.GetNextTimestamp(f.log.GetClock() + protocol.MaxVoteDistance)
}

func (f *Log) getEpoch() wire.FeedEpoch {
	return wire.FeedEpoch{Term: f.Term, DeletionCount: f.deletionCount}
}

// HandleList answers a wire.FeedListRequest.
func (f *Log) HandleList(replyTo env.ReplyAddress) {
	list := wire.FeedList{HighestCommit: f.log.GetClock(), Epoch: f.getEpoch()}
	list.Format = f.log.GetFormatVersion()
	list.Retention = wire.Retention{MinIDTime: f.state.GetMinIDTime(), OutcomeRetention: f.Options.OutcomeRetention, ErasureTime: f.Options.ErasureTime}
	if f.manager.IsRecovering() && !mutation.IsActive("feed-present-ignores-recovery") {
		// The previous leader may have told a client of a commit above this clock.
		list.HighestCommit = f.getIntentLimit()
	}
	for index := range f.feeds {
		list.Feeds = append(list.Feeds, wire.FeedStatus{Feed: f.feeds[index], UnacknowledgedBytes: f.store.countUnacknowledgedBytes(&f.feeds[index])})
	}
	f.respondAfterBatch(replyTo, wire.FeedResponse{List: list})
}

// HandleCreate begins to record a feed.
func (f *Log) HandleCreate(replyTo env.ReplyAddress, request *wire.FeedCreateRequest) {
	definition, err := request.Definition, request.Definition.Validate(f.Shards.GetShardCount())
	feed := f.findFeed(definition.Name)
	switch {
	case err != nil:
	case request.Epoch != f.getEpoch():
		f.respondAfterBatch(replyTo, wire.FeedResponse{Failure: wire.FeedFailureSuperseded})
		return
	case feed != nil && !feed.HasSameDefinition(&definition):
		err = fmt.Errorf("feed %q exists with prefixes %q, %d partitions and max bytes %d", feed.Name, feed.Prefixes, feed.PartitionCount, feed.MaxBytes)
	case feed == nil && len(f.feeds) >= kv.MaxFeedCount && !f.evictDisposableFeed(definition):
		err = fmt.Errorf("the cluster has %d feeds, which is the limit", len(f.feeds))
	case feed == nil:
		// The intents that are already logged lack their operations.
		start := f.getIntentLimit()
		if mutation.IsActive("feed-starts-below-earlier-intent") {
			start = f.log.GetClock() + 1
		}
		f.feeds = append(f.feeds, format.Feed{Feed: definition.Feed, HasOutcomes: definition.HasOutcomes, RecordingStart: start, Acknowledged: format.FeedCheckpoint{Timestamp: start}})
		feed = &f.feeds[len(f.feeds)-1]
		f.logFeeds()
	}
	if err != nil {
		f.log.RespondAfterBatch(replyTo, env.NewInvalidResponse(err))
	} else {
		f.respondAfterBatch(replyTo, wire.FeedResponse{RecordingStart: getMinStart(feed)})
	}
}

// getMinStart returns the lowest start that a creation may select. Start can be the RecordingStart of a shard that has been removed.
func getMinStart(feed *format.Feed) uint64 { return max(feed.RecordingStart, feed.Start) }

// HandleStart completes a creation. MinTimestamp has advanced the clock, so every later decision is above the start.
func (f *Log) HandleStart(replyTo env.ReplyAddress, request *wire.FeedStartRequest) {
	feed := f.findFeed(request.Feed.Name)
	if feed == nil || request.RecordingStart != feed.RecordingStart && request.RecordingStart != getMinStart(feed) && !mutation.IsActive("feed-start-ignores-identity") {
		f.respondAfterBatch(replyTo, wire.FeedResponse{Failure: wire.FeedFailureSuperseded})
		return
	}
	if !f.checkTimestamp(replyTo, request.Feed.Start) {
		return
	}
	if feed.Start == 0 {
		feed.Start = request.Feed.Start
		// An expired feed acknowledges nothing below, but its notices need Start.
		if !mutation.IsActive("expired-feed-forgets-its-start") {
			f.logFeeds()
		}
	}
	if f.checkFeed(replyTo, request.Feed) != nil {
		f.acknowledgeCheckpoint(replyTo, feed, format.FeedCheckpoint{Timestamp: feed.Start})
	}
}

// HandleAcknowledge advances a feed's checkpoint.
func (f *Log) HandleAcknowledge(replyTo env.ReplyAddress, request *wire.FeedAcknowledgeRequest) {
	if feed := f.checkFeed(replyTo, request.Feed); feed != nil && f.checkTimestamp(replyTo, request.Checkpoint.Timestamp) {
		f.acknowledgeCheckpoint(replyTo, feed, request.Checkpoint)
	}
}

// checkTimestamp answers the request and returns false if timestamp is above the clock.
func (f *Log) checkTimestamp(replyTo env.ReplyAddress, timestamp uint64) bool {
	if timestamp > f.log.GetClock() {
		f.log.RespondAfterBatch(replyTo, env.NewInvalidResponse(fmt.Errorf("feed timestamp %d is above the clock %d of shard %d", timestamp, f.log.GetClock(), f.Shard)))
	}
	return timestamp <= f.log.GetClock()
}

func (f *Log) acknowledgeCheckpoint(replyTo env.ReplyAddress, feed *format.Feed, checkpoint format.FeedCheckpoint) {
	feed.AcknowledgeTime = f.GetWallClock().UnixMilli()
	if feed.Acknowledged.AdvanceTo(checkpoint); len(f.store.segments) < maxShortSegmentCount {
		f.segmentBytes = 0
	}
	f.logFeeds()
	f.respondAfterBatch(replyTo, wire.FeedResponse{})
}

// HandleDelete removes a feed, unless it is a later one than the request names.
func (f *Log) HandleDelete(replyTo env.ReplyAddress, request *wire.FeedDeleteRequest) {
	if !mutation.IsActive("feed-creation-ignores-deletion") {
		f.deletionCount++
	}
	if feed := f.findFeed(request.Name); feed != nil && (feed.RecordingStart <= request.MaxRecordingStart || mutation.IsActive("feed-deletion-ignores-identity")) {
		f.removeFeed(request.Name)
	}
	f.respondAfterBatch(replyTo, wire.FeedResponse{})
}

// HandleRead answers from the applied chunks, which is correct even if this leader has been deposed. It
// needs a batch only to resolve a timestamp, so the consumer of an idle cluster causes no log write.
func (f *Log) HandleRead(replyTo env.ReplyAddress, request *wire.FeedReadRequest, minTimestamp uint64) {
	if minTimestamp <= f.appliedResolved {
		f.readPage(replyTo, request, minTimestamp)
	} else {
		f.log.RunAfterBatch(replyTo, func() { f.readPage(replyTo, request, minTimestamp) })
	}
}

// selectReadFeeds returns copies of the feeds whose entries request reads, or answers it and returns none.
func (f *Log) selectReadFeeds(replyTo env.ReplyAddress, request *wire.FeedReadRequest, minTimestamp uint64) []format.Feed {
	if request.IsBacklogRead() {
		// An acknowledgement or deletion that is not applied may be lost, and then its entries are needed.
		feeds := slices.DeleteFunc(slices.Clone(f.store.feeds), func(feed format.Feed) bool { return feed.HasOutcomes || feed.IsExpired })
		if len(feeds) == 0 {
			f.respondAfterBatch(replyTo, wire.FeedResponse{Page: wire.FeedPage{Resolved: minTimestamp}})
		}
		return feeds
	}
	switch feed := f.checkFeed(replyTo, request.Feed); {
	case feed == nil:
	case request.Checkpoint.IsBefore(feed.Acknowledged):
		f.respondAfterBatch(replyTo, wire.FeedResponse{Failure: wire.FeedFailureAcknowledged})
	default:
		return []format.Feed{*feed}
	}
	return nil
}

func (f *Log) readPage(replyTo env.ReplyAddress, request *wire.FeedReadRequest, minTimestamp uint64) {
	feeds, pageBytes := f.selectReadFeeds(replyTo, request, minTimestamp), getPageBytes(&f.Options)
	if len(feeds) == 0 {
		return
	}
	if f.readingCount >= maxReadingFeedPageCount || !f.log.AcceptsAnswer(replyTo.Client, pageBytes) {
		f.SendRefusal(replyTo, kv.RefusalUnavailable, 0)
		return
	}
	for index := range feeds {
		feeds[index].Acknowledged.AdvanceTo(request.Checkpoint)
	}
	sequence, _ := f.store.findPosition(getLowestAcknowledged(feeds))
	sequence = max(sequence, request.Sequence)
	resolved := f.appliedResolved
	f.readingCount++
	f.store.readChunks(sequence, pageBytes, f.rows, func(chunks [][]byte, hasMore bool) {
		f.readingCount--
		page := wire.FeedPage{Entries: f.scratch[:0]}
		for _, chunk := range chunks {
			page.Entries, page.Resolved = appendNeededEntries(page.Entries, chunk, feeds)
		}
		if page.NextSequence, page.HasMore = sequence+uint64(len(chunks)), hasMore; !hasMore || mutation.IsActive("feed-page-resolves-later-pages") {
			page.Resolved = resolved
		}
		f.scratch = page.Entries
		f.SendResponse(replyTo, &wire.Response{Feed: &wire.FeedResponse{Page: page}})
	})
}

// appendNeededEntries appends the entries of chunk that one of feeds needs, and returns the chunk's resolved timestamp.
func appendNeededEntries(buffer, chunk []byte, feeds []format.Feed) (_ []byte, resolved uint64) {
	r := codec.NewReader(chunk)
	for resolved = r.ReadUint(); r.HasMore(); {
		if entry := format.ReadFeedEntry(&r); isEntryNeeded(&entry, feeds) {
			buffer = format.AppendFeedEntry(buffer, &entry)
		}
	}
	if err := r.Finish(); err != nil {
		panic(fmt.Sprintf("feed chunk with resolved timestamp %d: %v", resolved, err))
	}
	return buffer, resolved
}

func isEntryNeeded(entry *format.FeedEntry, feeds []format.Feed) bool {
	for index := range feeds {
		if feeds[index].NeedsEntry(entry) {
			return true
		}
	}
	return false
}
