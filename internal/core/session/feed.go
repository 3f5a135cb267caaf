package session

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// feedRound is one request of a feed method for each of several shards.
type feedRound struct {
	method       wire.Method
	minTimestamp uint64
	shards       []keyspace.ShardID
	getRequest   func(keyspace.ShardID) wire.FeedRequest
	// visit, which may be nil, receives each successful response, and may keep it.
	visit func(keyspace.ShardID, *wire.FeedResponse)
}

// runFeedRound calls done once every exchange has ended. An error that a retry cannot resolve takes precedence.
func (s *Session) runFeedRound(scope callScope, round feedRound, done func(error)) {
	var finalErr, refusal error
	remainingCount := len(round.shards)
	for _, shard := range round.shards {
		arguments := round.getRequest(shard)
		handler := handlerFunc(func(_ int, response *wire.Response, _ bool) {
			switch err := getError(response); {
			case getRefusal(err) != kv.RefusalNone:
				refusal = cmp.Or(refusal, fmt.Errorf("shard %d: %w", shard, err))
			case err != nil || response.Feed.Failure != wire.FeedFailureNone:
				finalErr = cmp.Or(finalErr, err, getFeedError(arguments.Name, response.Feed))
			case round.visit != nil:
				round.visit(shard, response.Feed)
			}
			if remainingCount--; remainingCount == 0 {
				done(cmp.Or(finalErr, refusal))
			}
		})
		s.startExchange(exchangeConfig{callScope: scope, shard: shard, handler: handler}, &wire.Request{Method: round.method, MinTimestamp: round.minTimestamp, Feed: &arguments})
	}
}

// getFeedError returns nil if response is nil or has no failure.
func getFeedError(name string, response *wire.FeedResponse) error {
	if response == nil {
		return nil
	}
	//exhaustive:enforce
	switch response.Failure {
	case wire.FeedFailureNotFound:
		return fmt.Errorf("%w: %q", kv.ErrFeedNotFound, name)
	case wire.FeedFailureOtherStart:
		return fmt.Errorf("%w: %q was deleted and created again, so the cursor is obsolete, or its creation or deletion is incomplete", kv.ErrFeedNotFound, name)
	case wire.FeedFailureExpired:
		return fmt.Errorf("%w: the unacknowledged records of feed %q exceeded its max bytes; delete the feed and create it again", kv.ErrFeedExpired, name)
	case wire.FeedFailureAcknowledged:
		return fmt.Errorf("%w: a later cursor of feed %q has been acknowledged", kv.ErrFeedExpired, name)
	case wire.FeedFailureNone:
	}
	return nil
}

// listPartitionShards returns the shards whose decisions make up a partition, which counts from 1.
func (s *Session) listPartitionShards(partition, partitionCount int) (shards []keyspace.ShardID) {
	for shard := partition - 1; shard < len(s.routes); shard += partitionCount {
		shards = append(shards, keyspace.ShardID(shard))
	}
	return shards
}

// newFeedRound returns a round that sends the same request to all shards.
func (s *Session) newFeedRound(method wire.Method, request wire.FeedRequest) feedRound {
	return feedRound{method: method, shards: s.listPartitionShards(1, 1), getRequest: func(keyspace.ShardID) wire.FeedRequest { return request }}
}

// CreateFeed creates a feed that has every transaction invoked after the call has succeeded. Repeating
// the call completes an interrupted creation, and leaves a complete feed unchanged. hasOutcomes is format.Feed.HasOutcomes.
func (s *Session) CreateFeed(options Options, definition kv.Feed, hasOutcomes bool, done func(error)) {
	if err := definition.Validate(len(s.routes)); err != nil {
		done(err)
		return
	}
	definition.Prefixes = slices.Compact(slices.Sorted(slices.Values(definition.Prefixes)))
	definition.PartitionCount, definition.MaxBytes = max(definition.PartitionCount, 1), cmp.Or(definition.MaxBytes, kv.DefaultFeedMaxBytes)
	scope, request := s.newScope(options), wire.FeedRequest{Feed: format.Feed{Feed: definition, HasOutcomes: hasOutcomes}}
	creation := s.newFeedRound(wire.MethodFeedCreate, request)
	creation.visit = func(_ keyspace.ShardID, response *wire.FeedResponse) {
		request.Start = max(request.Start, response.Timestamp)
	}
	s.runFeedRound(scope, creation, func(err error) {
		if err != nil {
			done(err)
			return
		}
		start := s.newFeedRound(wire.MethodFeedStart, request)
		start.minTimestamp = request.Start
		s.runFeedRound(scope, start, done)
	})
}

// DeleteFeed deletes a feed and its records. Deleting an absent feed succeeds.
func (s *Session) DeleteFeed(options Options, name string, done func(error)) {
	if err := kv.ValidateFeedName(name); err != nil {
		done(err)
		return
	}
	s.runFeedRound(s.newScope(options), s.newFeedRound(wire.MethodFeedDelete, wire.FeedRequest{Feed: format.Feed{Feed: kv.Feed{Name: name}}}), done)
}

// feedSummary combines the states of one feed on all shards.
type feedSummary struct {
	kv.FeedStatus
	start uint64
	// acknowledged has an element for each shard, and startedCount is the number of shards with start.
	acknowledged []uint64
	startedCount int
}

// summarizeFeeds passes done the feeds by name, and a timestamp above which no acknowledged commit is.
func (s *Session) summarizeFeeds(options Options, done func(map[string]*feedSummary, uint64, error)) {
	summaries, present := map[string]*feedSummary{}, uint64(0)
	round := s.newFeedRound(wire.MethodFeedList, wire.FeedRequest{})
	round.visit = func(shard keyspace.ShardID, response *wire.FeedResponse) {
		present = max(present, response.Timestamp)
		for _, feed := range response.Feeds {
			summary := summaries[feed.Name]
			if summary == nil {
				summary = &feedSummary{FeedStatus: kv.FeedStatus{Feed: feed.Feed.Feed, State: kv.FeedIncomplete}, start: feed.Start, acknowledged: make([]uint64, len(s.routes))}
				summaries[feed.Name] = summary
			}
			summary.addShard(shard, &feed)
		}
	}
	s.runFeedRound(s.newScope(options), round, func(err error) { done(summaries, present, err) })
}

func (f *feedSummary) addShard(shard keyspace.ShardID, feed *wire.FeedStatus) {
	f.acknowledged[shard], f.UnacknowledgedBytes = feed.Acknowledged, max(f.UnacknowledgedBytes, feed.UnacknowledgedBytes)
	if feed.Start == f.start && f.start != 0 {
		f.startedCount++
	}
	if feed.IsExpired {
		f.State = kv.FeedExpired
	} else if f.State == kv.FeedIncomplete && f.startedCount == len(f.acknowledged) {
		f.State = kv.FeedActive
	}
}

// ListFeeds returns the feeds in order of their names.
func (s *Session) ListFeeds(options Options, done func([]kv.FeedStatus, error)) {
	s.summarizeFeeds(options, func(summaries map[string]*feedSummary, _ uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var statuses []kv.FeedStatus
		for _, name := range slices.Sorted(maps.Keys(summaries)) {
			statuses = append(statuses, summaries[name].FeedStatus)
		}
		done(statuses, nil)
	})
}

// AcknowledgeFeed lets the shards discard the transactions of the cursor's partition up to the cursor.
func (s *Session) AcknowledgeFeed(options Options, cursorText string, done func(error)) {
	cursor, err := parseFeedCursor(cursorText, s.config.ClusterID, len(s.routes))
	if err != nil {
		done(err)
		return
	}
	round := s.newFeedRound(wire.MethodFeedAcknowledge, cursor.getRequest())
	round.shards = s.listPartitionShards(cursor.partition, cursor.partitionCount)
	s.runFeedRound(s.newScope(options), round, done)
}

// TakeRestorePoint returns a timestamp at which the transactions are a prefix of the strict serial order
// that has every commit acknowledged before the call. It needs the role of OpenCut, which it uses if
// the shorter rounds of a snapshot read fail. Each of failedAttemptCount earlier failures lengthens that hold.
func (s *Session) TakeRestorePoint(options Options, failedAttemptCount int, done func(timestamp uint64, err error)) {
	openCut := func() {
		s.OpenCut(options, failedAttemptCount, func(cut *Cut, err error) {
			if err != nil {
				done(0, err)
			} else {
				cut.Close(func() { done(cut.Timestamp, nil) })
			}
		})
	}
	s.snapshots.queueRead(&snapshotRead{scope: s.newScope(options), takeLocks: openCut, done: func(_ []lock.FetchedRow, timestamp uint64) { done(timestamp, nil) }})
}
