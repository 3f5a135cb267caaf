// Package feed is the client's side of change feeds. It manages a feed on all shards, and merges their entries into timestamp order.
package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// optionalShardTimeout limits the wait for a shard whose answer a call may not need.
const optionalShardTimeout = 250 * time.Millisecond

// errCreationSuperseded restarts the creation of a feed.
var errCreationSuperseded = errors.New("a feed was deleted, or a leader changed, during the creation")

// SupersededCursorError is the kv.ErrFeedExpired of an intact feed, of which a consumer has acknowledged a later cursor.
type SupersededCursorError struct{ FeedName string }

func (e SupersededCursorError) Error() string {
	return fmt.Sprintf("%v: a later cursor of feed %q has been acknowledged", kv.ErrFeedExpired, e.FeedName)
}

func (SupersededCursorError) Unwrap() error { return kv.ErrFeedExpired }

// Client creates, opens, acknowledges and deletes feeds.
type Client struct{ router *exchange.Router }

// NewClient returns a Client that sends its requests through router.
func NewClient(router *exchange.Router) *Client { return &Client{router: router} }

// feedRound is one request of a feed method for each of several shards.
type feedRound struct {
	// feedName is for error messages.
	feedName     string
	minTimestamp uint64
	// shards are from a map with epoch.
	shards     []keyspace.ShardID
	epoch      keyspace.MembershipEpoch
	getRequest func(keyspace.ShardID) wire.Body
	// visit, which may be nil, receives each successful response, and may keep it.
	visit func(keyspace.ShardID, *wire.FeedResponse)
	// If requiredShards is not empty, all other shards get at most optionalShardTimeout.
	requiredShards []keyspace.ShardID
	// endsAtWrongShard ends the round at the first error of exchange.IsWrongShard. It requires a request without effects.
	endsAtWrongShard bool
}

// runFeedRound calls done once every exchange has ended. An error of exchange.IsWrongShard takes precedence, after
// which the call must list its shards again. Then come an error that a retry cannot resolve, and the refusal of a required shard.
func (c *Client) runFeedRound(scope exchange.Scope, round feedRound, done func(error)) {
	var epochErr, finalErr, refusal, optionalRefusal error
	remainingCount := len(round.shards)
	for _, shard := range round.shards {
		if remainingCount == 0 {
			return
		}
		body, shardScope := round.getRequest(shard), scope
		isOptional := len(round.requiredShards) > 0 && !slices.Contains(round.requiredShards, shard)
		if isOptional {
			shardScope.Deadline = min(scope.Deadline, c.router.GetTime()+optionalShardTimeout)
		}
		handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
			if remainingCount == 0 {
				return
			}
			switch err := exchange.GetError(response); {
			case exchange.IsWrongShard(err):
				epochErr = err
			case exchange.GetRefusal(err) != kv.RefusalNone && isOptional:
				optionalRefusal = cmp.Or(optionalRefusal, c.router.WrapShardError(shard, err))
			case exchange.GetRefusal(err) != kv.RefusalNone:
				refusal = cmp.Or(refusal, c.router.WrapShardError(shard, err))
			case err != nil || response.Feed.Failure != wire.FeedFailureNone:
				finalErr = cmp.Or(finalErr, err, getFeedError(round.feedName, response.Feed))
			case round.visit != nil:
				round.visit(shard, response.Feed)
			}
			if remainingCount--; remainingCount == 0 || epochErr != nil && round.endsAtWrongShard {
				remainingCount = 0
				done(cmp.Or(epochErr, finalErr, refusal, optionalRefusal))
			}
		})
		c.router.StartExchange(exchange.Spec{Scope: shardScope, Shard: shard, Handler: handler}, &wire.Request{MinTimestamp: round.minTimestamp, Epoch: round.epoch, Body: body})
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
		return fmt.Errorf("%w: the unacknowledged records of feed %q exceeded its max bytes, a shard may have lost transactions with two of its replicas, or a removed shard lacked the feed; delete the feed and create it again", kv.ErrFeedExpired, name)
	case wire.FeedFailureAcknowledged:
		return SupersededCursorError{FeedName: name}
	case wire.FeedFailureBackup:
		return fmt.Errorf("%w: %q", kv.ErrBackupFeed, name)
	case wire.FeedFailureSuperseded:
		return errCreationSuperseded
	case wire.FeedFailureNone:
	}
	return nil
}

// listPartitionShards returns the shards whose decisions make up a partition, which counts from 1.
func (c *Client) listPartitionShards(partition, partitionCount int) (shards []keyspace.ShardID) {
	for shard := partition - 1; shard < c.router.GetShardCount(); shard += partitionCount {
		shards = append(shards, keyspace.ShardID(shard))
	}
	return shards
}

// listCursorShards returns the shards of the partition of cursorText, or nil if that is no valid cursor for the known shard count.
func (c *Client) listCursorShards(cursorText string) []keyspace.ShardID {
	cursor, err := c.parseOwnCursor(cursorText)
	if err != nil {
		return nil
	}
	return c.listPartitionShards(cursor.partition, cursor.partitionCount)
}

// newFeedRound returns a round that sends the same request to all shards.
func (c *Client) newFeedRound(feedName string, request wire.Body) feedRound {
	return feedRound{
		feedName: feedName, shards: c.listPartitionShards(1, 1), epoch: c.router.GetKeyspace().GetEpoch(), getRequest: func(keyspace.ShardID) wire.Body { return request },
	}
}

// awaitShardCount calls done at once if this client knows of shardCount shards, and otherwise after it has asked for the count.
func (c *Client) awaitShardCount(scope exchange.Scope, shardCount int, done func(error)) {
	if shardCount <= c.router.GetShardCount() || shardCount > keyspace.SlotCount {
		done(nil)
	} else {
		c.router.RefreshShardCount(scope, done)
	}
}

// CreateFeed creates a feed that has every transaction invoked after the call has succeeded. Repeating
// the call completes an interrupted creation, and leaves a complete feed unchanged. hasOutcomes is format.Feed.HasOutcomes.
func (c *Client) CreateFeed(options exchange.Options, definition kv.Feed, hasOutcomes bool, done func(error)) {
	scope := c.router.NewScope(options)
	c.awaitShardCount(scope, definition.PartitionCount, func(err error) {
		if err = cmp.Or(err, definition.Validate(c.router.GetShardCount())); err != nil {
			done(err)
			return
		}
		definition.Prefixes = slices.Compact(slices.Sorted(slices.Values(definition.Prefixes)))
		definition.PartitionCount, definition.MaxBytes = max(definition.PartitionCount, 1), cmp.Or(definition.MaxBytes, kv.DefaultFeedMaxBytes)
		c.runFeedCreation(scope, format.Feed{Feed: definition, HasOutcomes: hasOutcomes}, done)
	})
}

// runFeedCreation takes three rounds. Each request names the state that its shard reported in the previous
// round, so a copy that arrives after a deletion has no effect.
func (c *Client) runFeedCreation(scope exchange.Scope, feed format.Feed, done func(error)) {
	epochs, recordingStarts := make([]wire.FeedEpoch, c.router.GetShardCount()), make([]uint64, c.router.GetShardCount())
	list, creation, start := c.newFeedRound(feed.Name, &wire.FeedListRequest{}), c.newFeedRound(feed.Name, nil), c.newFeedRound(feed.Name, nil)
	list.visit = func(shard keyspace.ShardID, response *wire.FeedResponse) { epochs[shard] = response.List.Epoch }
	creation.getRequest = func(shard keyspace.ShardID) wire.Body {
		return &wire.FeedCreateRequest{Definition: feed, Epoch: epochs[shard]}
	}
	creation.visit = func(shard keyspace.ShardID, response *wire.FeedResponse) {
		recordingStarts[shard], start.minTimestamp = response.RecordingStart, max(start.minTimestamp, response.RecordingStart)
	}
	start.getRequest = func(shard keyspace.ShardID) wire.Body {
		return &wire.FeedStartRequest{Feed: wire.FeedID{Name: feed.Name, Start: start.minTimestamp, HasOutcomes: feed.HasOutcomes}, RecordingStart: recordingStarts[shard]}
	}
	c.runFeedRounds(scope, []*feedRound{&list, &creation, &start}, func(err error) {
		if errors.Is(err, errCreationSuperseded) || exchange.IsWrongShard(err) {
			c.runFeedCreation(scope, feed, done)
		} else {
			done(err)
		}
	})
}

// runFeedRounds runs rounds in order, up to the first that fails.
func (c *Client) runFeedRounds(scope exchange.Scope, rounds []*feedRound, done func(error)) {
	c.runFeedRound(scope, *rounds[0], func(err error) {
		if err != nil || len(rounds) == 1 {
			done(err)
		} else {
			c.runFeedRounds(scope, rounds[1:], done)
		}
	})
}

// DeleteFeed deletes a feed and its records, but no feed that was created after the one with feedID. A
// feedID of 0 is that of the existing feed. Deleting an absent feed succeeds.
func (c *Client) DeleteFeed(options exchange.Options, name string, feedID uint64, done func(error)) {
	if err := kv.ValidateFeedName(name); err != nil {
		done(err)
		return
	}
	c.runFeedDeletion(c.router.NewScope(options), name, feedID, done)
}

func (c *Client) runFeedDeletion(scope exchange.Scope, name string, feedID uint64, done func(error)) {
	finishDeletion := func(err error) {
		if exchange.IsWrongShard(err) {
			c.runFeedDeletion(scope, name, feedID, done)
		} else {
			done(err)
		}
	}
	// A request with MaxRecordingStart 0 deletes nothing, but changes the shard's epoch. A delayed request of an earlier
	// creation then cannot add the feed to a shard after describeFeeds has read that shard.
	fence := c.newFeedRound(name, &wire.FeedDeleteRequest{Name: name})
	c.runFeedRound(scope, fence, func(err error) {
		if err != nil {
			finishDeletion(err)
		} else {
			c.deleteListedFeed(scope, name, feedID, finishDeletion)
		}
	})
}

// deleteListedFeed lists the feeds, and deletes the one with name up to its listed ID, or up to a lower feedID that is not 0.
func (c *Client) deleteListedFeed(scope exchange.Scope, name string, feedID uint64, done func(error)) {
	c.describeFeeds(scope, "", func(catalog Catalog, err error) {
		if err != nil {
			done(err)
			return
		}
		request := &wire.FeedDeleteRequest{Name: name}
		if summary := catalog.findFeed(name); summary != nil {
			request.MaxRecordingStart = min(summary.ID, cmp.Or(feedID, summary.ID))
		}
		// A later feed then starts above the ID in every earlier deletion, also one that reached only some shards.
		round := c.newFeedRound(name, request)
		if !mutation.IsActive("feed-deletion-keeps-clocks") {
			round.minTimestamp = max(request.MaxRecordingStart, catalog.present)
		}
		c.runFeedRound(scope, round, done)
	})
}

// AcknowledgeFeed lets the shards discard the transactions of the cursor's partition up to the cursor.
// hasOutcomes is that of CreateFeed.
func (c *Client) AcknowledgeFeed(options exchange.Options, cursorText string, hasOutcomes bool, done func(error)) {
	scope := c.router.NewScope(options)
	c.awaitShardCount(scope, c.getPartitionCount(cursorText), func(err error) {
		if err != nil {
			done(err)
		} else {
			c.runAcknowledgement(scope, cursorText, hasOutcomes, done)
		}
	})
}

func (c *Client) runAcknowledgement(scope exchange.Scope, cursorText string, hasOutcomes bool, done func(error)) {
	cursor, err := c.parseOwnCursor(cursorText)
	if err != nil {
		done(err)
		return
	}
	round := c.newFeedRound(cursor.name, &wire.FeedAcknowledgeRequest{Feed: cursor.getFeedID(hasOutcomes), Checkpoint: cursor.checkpoint})
	round.shards = c.listPartitionShards(cursor.partition, cursor.partitionCount)
	c.runFeedRound(scope, round, func(err error) {
		if exchange.IsWrongShard(err) {
			c.runAcknowledgement(scope, cursorText, hasOutcomes, done)
		} else {
			done(err)
		}
	})
}
