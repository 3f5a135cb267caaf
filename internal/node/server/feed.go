package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxBatchWait is the time without a checkpoint after which an empty batch is sent.
	maxBatchWait = time.Second
	// subscriberTimeout ends a stream whose client does not read a batch. The client resumes from its cursor.
	subscriberTimeout = time.Minute
)

func (r methodRouter) addFeedRoutes() {
	addMethod(r, puckettv1connect.StoreServiceListFeedsProcedure, wire.RoleRead, r.service.ListFeeds)
	addMethod(r, puckettv1connect.StoreServiceReadFeedProcedure, wire.RoleRead, r.service.ReadFeed)
	addMethod(r, puckettv1connect.StoreServiceAcknowledgeFeedProcedure, wire.RoleWrite, r.service.AcknowledgeFeed)
	addMethod(r, puckettv1connect.StoreServiceCreateFeedProcedure, wire.RoleAdmin, r.service.CreateFeed)
	addMethod(r, puckettv1connect.StoreServiceDeleteFeedProcedure, wire.RoleAdmin, r.service.DeleteFeed)
	const procedure = puckettv1connect.StoreServiceSubscribeProcedure
	handler := connect.NewServerStreamHandlerSimple(procedure, r.service.Subscribe, r.streamOptions, connect.WithReadMaxBytes(includedMessageBytes))
	r.addRoute(procedure, wire.RoleRead, requireContentType(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer countLongStream(request)()
		caller := subscriber{controller: http.NewResponseController(writer), validity: getValidity(request.Body)}
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), subscriberKey{}, caller)))
	})))
}

// subscriber is the connection and the token of a call of Subscribe.
type subscriber struct {
	controller *http.ResponseController
	validity   context.Context
}

type subscriberKey struct{}

func (s *storeService) CreateFeed(ctx context.Context, feed *puckettv1.Feed) (*puckettv1.CreateFeedResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.CreateFeedResponse, error) {
		return &puckettv1.CreateFeedResponse{}, store.CreateFeed(ctx, kv.Feed{Name: feed.Name, Prefixes: feed.Prefixes, PartitionCount: int(feed.PartitionCount), MaxBytes: feed.MaxBytes})
	})
}

var errMissingFeedID = fmt.Errorf("%w: id is missing, expected the feed's id from ListFeeds; without it, a repeated request could delete a newer feed", kv.ErrInvalid)

func (s *storeService) DeleteFeed(ctx context.Context, request *puckettv1.DeleteFeedRequest) (*puckettv1.DeleteFeedResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.DeleteFeedResponse, error) {
		if request.Id == 0 {
			return nil, errMissingFeedID
		}
		return &puckettv1.DeleteFeedResponse{}, store.DeleteFeedWithID(ctx, request.Name, request.Id)
	})
}

func (s *storeService) AcknowledgeFeed(ctx context.Context, request *puckettv1.AcknowledgeFeedRequest) (*puckettv1.AcknowledgeFeedResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.AcknowledgeFeedResponse, error) {
		return &puckettv1.AcknowledgeFeedResponse{}, store.AcknowledgeFeed(ctx, request.Cursor)
	})
}

func (s *storeService) ListFeeds(ctx context.Context, _ *puckettv1.ListFeedsRequest) (*puckettv1.ListFeedsResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.ListFeedsResponse, error) {
		statuses, err := store.ListFeeds(ctx)
		response := &puckettv1.ListFeedsResponse{}
		for _, status := range statuses {
			feed := &puckettv1.Feed{Name: status.Name, Prefixes: status.Prefixes, PartitionCount: uint32(status.PartitionCount), MaxBytes: status.MaxBytes}
			response.Feeds = append(response.Feeds, &puckettv1.FeedStatus{Feed: feed, Id: status.ID, State: puckettv1.FeedState(status.State), UnacknowledgedBytes: status.UnacknowledgedBytes})
		}
		return response, err
	})
}

func (s *storeService) ReadFeed(ctx context.Context, request *puckettv1.ReadFeedRequest) (*puckettv1.FeedBatch, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.FeedBatch, error) {
		position := client.FeedPosition{Name: request.Name, Partition: int(request.Partition), Cursor: request.Cursor, Snapshot: request.Snapshot}
		slice := s.subscriptions.findTimeSlice(position, request.Continuation)
		subscription, present, isNew, err := s.subscriptions.resumeSubscription(ctx, store, position, request.Continuation)
		if err != nil {
			return nil, err
		}
		previousCursor, readStartTime := subscription.GetCursor(), time.Now()
		batch, err := readBatch(ctx, subscription, present)
		if err != nil {
			s.subscriptions.releaseSubscription()
			return nil, err
		}
		position.Cursor = batch.Cursor
		batch.Continuation = encodeContinuation(position.Cursor, present)
		if subscription.HasReachedPresent() && !batch.ReachedPresent {
			// An older subscription does not advance the clocks of idle shards to present.
			s.subscriptions.releaseSubscription()
			return batch, nil
		}
		if isNew {
			slice = startTimeSlice(time.Since(readStartTime))
		}
		var reservationTime time.Duration
		if needsReservation(subscription, isNew, previousCursor, batch) {
			reservationTime = reservationTimeout
		} else if !subscription.HasReachedPresent() && batch.Cursor != previousCursor {
			reservationTime = s.subscriptions.computeReservationTime(slice)
		}
		s.subscriptions.suspendSubscription(subscription, position, batch.Continuation, slice, reservationTime)
		return batch, nil
	})
}

// feedProgress is the state of a client.Subscription that decides its reservation.
type feedProgress interface {
	HasReachedPresent() bool
	IsCaughtUp() bool
	IsScanning() bool
}

// needsReservation reports whether an eviction after batch would discard progress that the cursor does not record.
func needsReservation(progress feedProgress, isNew bool, previousCursor string, batch *puckettv1.FeedBatch) bool {
	if progress.HasReachedPresent() || progress.IsCaughtUp() {
		return false
	}
	// A caller that got transactions from a new subscription may continue at another server.
	return batch.Cursor == previousCursor || progress.IsScanning() && (!isNew || len(batch.Transactions) == 0)
}

func (s *storeService) Subscribe(ctx context.Context, request *puckettv1.SubscribeRequest, stream *connect.ServerStream[puckettv1.FeedBatch]) error {
	caller := ctx.Value(subscriberKey{}).(subscriber)
	// The server's ReadTimeout would end the stream. The deadlines fail only for a closed connection.
	_ = caller.controller.SetReadDeadline(time.Time{})
	position := client.FeedPosition{Name: request.Name, Partition: int(request.Partition), Cursor: request.Cursor, Snapshot: request.Snapshot}
	reader, err := forwardCall(ctx, s, 0, func(store *client.Client) (*streamSubscription, error) {
		return s.subscriptions.openStream(ctx, store, position)
	})
	if err != nil {
		return err
	}
	defer reader.closeStream()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	for {
		batch, err := reader.readNextBatch(ctx)
		switch deadline, hasDeadline := ctx.Deadline(); {
		case s.draining.Err() != nil:
			return connect.NewError(connect.CodeUnavailable, errors.New("the server is shutting down; subscribe again at another one"))
		// The clock decides, because the timer that sets ctx.Err can be late.
		case hasDeadline && time.Until(deadline) <= 0:
			return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
		case err != nil:
			return convertError(err)
		case caller.validity.Err() != nil:
			return connect.NewError(connect.CodeUnauthenticated, errors.New("the token has been revoked; subscribe again with another one"))
		}
		_ = caller.controller.SetWriteDeadline(time.Now().Add(subscriberTimeout))
		if err := stream.Send(batch); err != nil || request.StopAtPresent && batch.ReachedPresent {
			return err
		}
	}
}

// limitWait returns a context that ends after maxWait, or after half of the time to the deadline of ctx.
func limitWait(ctx context.Context, maxWait time.Duration) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		maxWait = min(maxWait, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, maxWait)
}

// readBatch returns an empty batch at the previous cursor if no checkpoint arrives in time. A batch at or
// above the timestamp present has ReachedPresent.
func readBatch(ctx context.Context, subscription *client.Subscription, present uint64) (*puckettv1.FeedBatch, error) {
	waiting, cancel := limitWait(ctx, maxBatchWait)
	defer cancel()
	batch, err := subscription.Next(waiting)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, err
	}
	hasReachedPresent := batch.Timestamp >= present || subscription.HasReachedPresent() && subscription.GetPresentTimestamp() >= present
	transactions, err := encodeTransactions(batch.Transactions)
	if err != nil {
		return nil, err
	}
	return &puckettv1.FeedBatch{Transactions: transactions, Cursor: subscription.GetCursor(), ReachedPresent: hasReachedPresent}, nil
}
