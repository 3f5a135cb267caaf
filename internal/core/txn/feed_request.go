package txn

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxReadingFeedPageCount limits the feed pages in the store's queue.
const maxReadingFeedPageCount = 2 * kv.MaxFeedCount

func (f *feedLog) handleRequest(request *clientRequest) {
	switch request.Method {
	case wire.MethodFeedRead:
		f.handleRead(request)
	case wire.MethodFeedAcknowledge:
		f.handleAcknowledge(request)
	case wire.MethodFeedCreate:
		f.handleCreate(request)
	case wire.MethodFeedStart:
		f.handleStart(request)
	case wire.MethodFeedDelete:
		f.handleDelete(request)
	default:
		f.handleList(request)
	}
}

func (f *feedLog) findFeed(name string) *format.Feed {
	if index := slices.IndexFunc(f.feeds, func(feed format.Feed) bool { return feed.Name == name }); index >= 0 {
		return &f.feeds[index]
	}
	return nil
}

// checkFeed returns the feed of request, or answers with a failure and returns nil. A feed whose
// creation is incomplete matches any start only if acceptsUnstarted.
func (f *feedLog) checkFeed(replyTo replyAddress, request *wire.FeedRequest, acceptsUnstarted bool) *format.Feed {
	var response wire.FeedResponse
	switch feed := f.findFeed(request.Name); {
	case feed == nil:
		response.Failure = wire.FeedFailureNotFound
	case feed.Start == 0 && !acceptsUnstarted, feed.Start != 0 && feed.Start != request.Start:
		response.Failure = wire.FeedFailureOtherStart
	case feed.IsExpired:
		response.Failure = wire.FeedFailureExpired
	default:
		return feed
	}
	f.respondAfterBatch(replyTo, response)
	return nil
}

func (f *feedLog) respondAfterBatch(replyTo replyAddress, response wire.FeedResponse) {
	f.log.respondAfterBatch(replyTo, &wire.Response{Feed: &response})
}

// getIntentLimit returns a timestamp above which no attempt commits through an intent that it has already logged.
func (f *feedLog) getIntentLimit() uint64 { return getNextTimestamp(f.log.clock + maxVoteDistance) }

func (f *feedLog) handleList(request *clientRequest) {
	response := wire.FeedResponse{Timestamp: f.log.clock}
	if f.coordinator.recoveries.isRecovering() {
		// The previous leader may have told a client of a commit above this clock.
		response.Timestamp = f.getIntentLimit()
	}
	for index := range f.feeds {
		response.Feeds = append(response.Feeds, wire.FeedStatus{Feed: f.feeds[index], UnacknowledgedBytes: f.store.countUnacknowledgedBytes(&f.feeds[index])})
	}
	f.respondAfterBatch(request.replyTo, response)
}

func (f *feedLog) handleCreate(request *clientRequest) {
	definition, err := request.Feed.Feed, request.Feed.Validate(f.log.shards.ShardCount)
	feed := f.findFeed(definition.Name)
	switch {
	case err != nil:
	case f.log.formatVersion < format.Version2:
		err = f.log.newFormatError("a feed", format.Version2)
	case feed != nil && !feed.HasSameDefinition(&definition):
		err = fmt.Errorf("feed %q exists with prefixes %q, %d partitions and max bytes %d", feed.Name, feed.Prefixes, feed.PartitionCount, feed.MaxBytes)
	case feed == nil && len(f.feeds) >= kv.MaxFeedCount:
		err = fmt.Errorf("the cluster has %d feeds, which is the limit", len(f.feeds))
	case feed == nil:
		// The intents that are already logged lack their operations.
		start := f.getIntentLimit()
		f.feeds = append(f.feeds, format.Feed{Feed: definition.Feed, HasOutcomes: definition.HasOutcomes, RecordingStart: start, Acknowledged: start})
		feed = &f.feeds[len(f.feeds)-1]
		f.logFeeds()
	}
	if err != nil {
		f.log.respondAfterBatch(request.replyTo, newInvalidResponse(err))
	} else {
		f.respondAfterBatch(request.replyTo, wire.FeedResponse{Timestamp: feed.RecordingStart})
	}
}

// handleStart completes a creation. MinTimestamp has advanced the clock, so every later decision is above the start.
func (f *feedLog) handleStart(request *clientRequest) {
	if feed := f.checkFeed(request.replyTo, request.Feed, true); feed != nil && f.checkTimestamp(request.replyTo, request.Feed.Start) {
		feed.Start = request.Feed.Start
		f.acknowledgeTimestamp(request.replyTo, feed, feed.Start)
	}
}

func (f *feedLog) handleAcknowledge(request *clientRequest) {
	if feed := f.checkFeed(request.replyTo, request.Feed, false); feed != nil && f.checkTimestamp(request.replyTo, request.Feed.Timestamp) {
		f.acknowledgeTimestamp(request.replyTo, feed, request.Feed.Timestamp)
	}
}

// checkTimestamp answers the request and returns false if timestamp is above the clock.
func (f *feedLog) checkTimestamp(replyTo replyAddress, timestamp uint64) bool {
	if timestamp > f.log.clock {
		f.log.respondAfterBatch(replyTo, newInvalidResponse(fmt.Errorf("feed timestamp %d is above the clock %d of shard %d", timestamp, f.log.clock, f.log.shard)))
	}
	return timestamp <= f.log.clock
}

func (f *feedLog) acknowledgeTimestamp(replyTo replyAddress, feed *format.Feed, timestamp uint64) {
	if feed.Acknowledged = max(feed.Acknowledged, timestamp); len(f.store.segments) < maxShortSegmentCount {
		f.segmentBytes = 0
	}
	f.logFeeds()
	f.respondAfterBatch(replyTo, wire.FeedResponse{})
}

func (f *feedLog) handleDelete(request *clientRequest) {
	if feed := f.findFeed(request.Feed.Name); feed != nil {
		f.feeds = slices.DeleteFunc(f.feeds, func(feed format.Feed) bool { return feed.Name == request.Feed.Name })
		f.logFeeds()
	}
	f.respondAfterBatch(request.replyTo, wire.FeedResponse{})
}

// handleRead answers from the applied blocks, which is correct even if this leader has been deposed. It
// needs a batch only to resolve a timestamp, so the consumer of an idle cluster causes no log write.
func (f *feedLog) handleRead(request *clientRequest) {
	replyTo, arguments := request.replyTo, request.Feed
	if request.MinTimestamp <= f.appliedResolved {
		f.readPage(replyTo, arguments)
	} else {
		f.log.runAfterBatch(replyTo, func() { f.readPage(replyTo, arguments) })
	}
}

func (f *feedLog) readPage(replyTo replyAddress, request *wire.FeedRequest) {
	feed, pageBytes := f.checkFeed(replyTo, request, false), f.log.options.getFeedPageBytes()
	switch {
	case feed == nil:
		return
	case request.Timestamp < feed.Acknowledged:
		f.respondAfterBatch(replyTo, wire.FeedResponse{Failure: wire.FeedFailureAcknowledged})
		return
	case f.readingCount >= maxReadingFeedPageCount || !f.log.acceptsAnswer(replyTo.client, pageBytes):
		f.log.sendRefusal(replyTo, kv.RefusalUnavailable, 0)
		return
	}
	sequence, _ := f.store.findPosition(request.Timestamp)
	sequence = max(sequence, request.Sequence)
	selector, clock, resolved := *feed, f.log.clock, f.appliedResolved
	f.readingCount++
	f.store.readBlocks(sequence, pageBytes, f.coordinator.loader.rows, func(blocks [][]byte, hasMore bool) {
		f.readingCount--
		response := f.filterBlocks(blocks, &selector, request.Timestamp)
		if response.NextSequence, response.HasMore = sequence+uint64(len(blocks)), hasMore; !response.HasMore {
			response.Timestamp = resolved
		}
		f.log.hold.sendOrHold(clock, replyTo.client, f.log.encodeResponse(replyTo, &wire.Response{Feed: &response}))
	})
}

// filterBlocks returns the entries of feed above timestamp in scratch, and the resolved timestamp of the last block.
func (f *feedLog) filterBlocks(blocks [][]byte, feed *format.Feed, timestamp uint64) (response wire.FeedResponse) {
	f.scratch = f.scratch[:0]
	for _, block := range blocks {
		r := codec.NewReader(block)
		for response.Timestamp = r.ReadUint(); r.HasMore(); {
			if entry := format.ReadFeedEntry(&r); entry.Timestamp > timestamp && feed.SelectsEntry(&entry) {
				f.scratch = format.AppendFeedEntry(f.scratch, &entry)
			}
		}
		if err := r.Finish(); err != nil {
			panic(fmt.Sprintf("feed block with resolved timestamp %d: %v", response.Timestamp, err))
		}
	}
	response.Entries = f.scratch
	return response
}
