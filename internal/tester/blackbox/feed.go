package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// feedConsumer reads the run's feed exactly once, by the recipe of docs/feeds.md.
type feedConsumer struct {
	*recorder
	// cursors has that of the last recorded batch of each partition.
	cursors []string
}

func (f *feedConsumer) createFeed(ctx context.Context) error {
	partitionCount := min(f.nodes.shardCount, 2)
	f.cursors, f.record.FeedPartitions = make([]string, partitionCount), make([][]verify.Delivery, partitionCount)
	_, err := callUntilSuccess(ctx, f.nodes, storeClient.CreateFeed, &api.Feed{Name: f.name, Prefixes: []string{f.prefix}, PartitionCount: uint32(partitionCount)})
	return err
}

func (f *feedConsumer) deleteFeed(ctx context.Context) error {
	listing, err := callUntilSuccess(ctx, f.nodes, storeClient.ListFeeds, &api.ListFeedsRequest{})
	for _, status := range listing.GetFeeds() {
		if status.GetFeed().GetName() == f.name {
			_, err = callUntilSuccess(ctx, f.nodes, storeClient.DeleteFeed, &api.DeleteFeedRequest{Name: f.name, Id: status.Id})
		}
	}
	return err
}

// readPartitions runs until ctx ends or, with stopsAtPresent, until all earlier commits are delivered.
func (f *feedConsumer) readPartitions(ctx context.Context, stopsAtPresent bool) error {
	var group errgroup.Group
	for index := range f.cursors {
		group.Go(func() error {
			for sleepFor(ctx, retryInterval) {
				err := f.readSubscription(ctx, index, stopsAtPresent)
				if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeOutOfRange {
					return fmt.Errorf("partition %d of the feed: %w", index+1, err)
				}
				if err == nil && stopsAtPresent {
					break
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// readSubscription ends after a few seconds, so that the next one resumes from a cursor at another node.
func (f *feedConsumer) readSubscription(ctx context.Context, index int, stopsAtPresent bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	request := &api.SubscribeRequest{Name: f.name, Partition: uint32(index + 1), Cursor: f.cursors[index], StopAtPresent: stopsAtPresent}
	stream, err := f.nodes.drawClient().Subscribe(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		for _, delivered := range stream.Msg().GetTransactions() {
			f.record.FeedPartitions[index] = append(f.record.FeedPartitions[index], toDelivery(delivered))
		}
		if f.cursors[index] = stream.Msg().GetCursor(); rand.IntN(4) == 0 {
			// A later acknowledgement replaces a failed one.
			_, _ = callNode(ctx, f.nodes, storeClient.AcknowledgeFeed, &api.AcknowledgeFeedRequest{Cursor: f.cursors[index]})
		}
	}
	return stream.Err()
}

func toDelivery(delivered *api.FeedTransaction) verify.Delivery {
	delivery := verify.Delivery{ID: delivered.GetTransactionId(), Timestamp: delivered.GetTimestamp(), Digest: computeDigest(delivered.GetOperations())}
	if strings.HasPrefix(delivery.ID, verify.ExpiryPrefix) {
		delivery.Deltas = map[string]int64{}
		for _, operation := range delivered.GetOperations() {
			addReturnDeltas(delivery.Deltas, operation)
		}
	}
	return delivery
}
