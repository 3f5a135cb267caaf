// Package feedserver shares a bounded number of feed subscriptions between the callers of ReadFeed and Subscribe.
package feedserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// maxBatchWait is the time without a checkpoint after which an empty batch is sent.
const maxBatchWait = time.Second

// These are the shares of a call's remaining time for its two waits. A caller that has waited longer for a subscription keeps it
// for less time, so a full queue of idle callers settles at a wait of two thirds of their time, and none is refused.
const subscriptionWaitShare, batchWaitShare = 0.85, 0.5

// Server reads feeds for the callers of one API server. It is safe for concurrent use.
type Server struct{ subscriptions subscriptionTable }

// New returns a server. computeTimeout returns the SDK's timeout for a request that is sent now for the call of ctx.
func New(computeTimeout func(ctx context.Context) time.Duration) *Server {
	return &Server{subscriptions: subscriptionTable{computeTimeout: computeTimeout}}
}

// ReadFeed returns the batch after the request's cursor.
func (s *Server) ReadFeed(ctx context.Context, store *client.Client, request *puckettv1.ReadFeedRequest) (*puckettv1.FeedBatch, error) {
	ctx, cancel := s.limitCall(ctx)
	defer cancel()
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

// limitCall returns a context that ends when the response of a unary call must begin, which can be long before its deadline.
func (s *Server) limitCall(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := s.subscriptions.computeTimeout(ctx); timeout != 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return ctx, func() {}
}

// limitWait returns a context that ends after maxWait, or after maxShare of the time to the deadline of ctx.
func limitWait(ctx context.Context, maxWait time.Duration, maxShare float64) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		maxWait = min(maxWait, time.Duration(maxShare*float64(time.Until(deadline))))
	}
	return context.WithTimeout(ctx, maxWait)
}

// readBatch returns an empty batch at the previous cursor if no checkpoint arrives in time. A batch at or
// above the timestamp present has ReachedPresent.
func readBatch(ctx context.Context, subscription *client.Subscription, present uint64) (*puckettv1.FeedBatch, error) {
	waiting, cancel := limitWait(ctx, maxBatchWait, batchWaitShare)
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

func encodeTransactions(transactions []kv.FeedTransaction) (messages []*puckettv1.FeedTransaction, err error) {
	messages = make([]*puckettv1.FeedTransaction, len(transactions))
	for index, transaction := range transactions {
		operations := make([]*puckettv1.Operation, len(transaction.Operations))
		for position := range operations {
			if operations[position], err = apiwire.NewOperationMessage(&transaction.Operations[position]); err != nil {
				return nil, fmt.Errorf("operation %d of transaction %q: %w", position, transaction.TransactionID, err)
			}
		}
		messages[index] = &puckettv1.FeedTransaction{
			TransactionId: transaction.TransactionID, Timestamp: transaction.Timestamp, Operations: operations,
			Selections: apiwire.NewSelectionMessages(transaction.Selections), CommitTime: apiwire.NewTimeMessage(transaction.CommitTime),
		}
	}
	return messages, nil
}
