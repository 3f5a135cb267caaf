package server_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const maxSubscriptionCount = 16

// repeatUntilAdmitted repeats call, whose wait for a subscription can time out on a busy machine.
func repeatUntilAdmitted(ctx context.Context, call func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return retry.RunUntilSuccess(ctx, 100*time.Millisecond, call)
}

// openPausedSubscribers creates the feed "f", and returns streams of which only the first batch has been read.
func openPausedSubscribers(t *testing.T, service puckettv1connect.StoreServiceClient, streamCount int) []*connect.ServerStreamForClient[puckettv1.FeedBatch] {
	_, err := service.CreateFeed(t.Context(), &puckettv1.Feed{Name: "f"})
	requireNoError(t, err)
	streams := make([]*connect.ServerStreamForClient[puckettv1.FeedBatch], streamCount)
	var group errgroup.Group
	for index := range streams {
		openStream := func() (err error) {
			if streams[index], err = service.Subscribe(t.Context(), &puckettv1.SubscribeRequest{Name: "f"}); err == nil && !streams[index].Receive() {
				err = fmt.Errorf("stream %d has no batch: %w", index, streams[index].Err())
			}
			return err
		}
		group.Go(func() error { return repeatUntilAdmitted(t.Context(), openStream) })
	}
	requireNoError(t, group.Wait())
	return streams
}

func TestPausedSubscribersExcludeNoConsumer(t *testing.T) {
	t.Parallel()
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	service := puckettv1connect.NewStoreServiceClient(node.httpClient, node.baseURL)
	openPausedSubscribers(t, service, 2*maxSubscriptionCount+4)
	requireNoError(t, repeatUntilAdmitted(t.Context(), func() error {
		_, err := service.ReadFeed(t.Context(), &puckettv1.ReadFeedRequest{Name: "f"})
		return err
	}))
}

func TestStreamsThatShareSubscriptionsDeliverEachCommitOnce(t *testing.T) {
	t.Parallel()
	node := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	streams := openPausedSubscribers(t, puckettv1connect.NewStoreServiceClient(node.httpClient, node.baseURL), maxSubscriptionCount+8)
	for _, expectedID := range []string{"1", "2", "3"} {
		node.expectCommit(expectedID, `{"put":{"key":"k","value":"v"}}`, http.StatusOK, "committed")
		for index, stream := range streams {
			var transactionIDs []string
			for len(transactionIDs) == 0 && stream.Receive() {
				for _, transaction := range stream.Msg().Transactions {
					transactionIDs = append(transactionIDs, transaction.TransactionId)
				}
			}
			if !slices.Equal(transactionIDs, []string{expectedID}) {
				t.Fatalf("stream %d has the transactions %q and the error %v, expected %q", index, transactionIDs, stream.Err(), expectedID)
			}
		}
	}
}
