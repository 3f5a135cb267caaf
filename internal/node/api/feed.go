package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/kv"
)

func serveCreateFeed(ctx context.Context, store *client.Client, feed *puckettv1.Feed) (*puckettv1.CreateFeedResponse, error) {
	return &puckettv1.CreateFeedResponse{}, store.CreateFeed(ctx, kv.Feed{Name: feed.Name, Prefixes: feed.Prefixes, PartitionCount: int(feed.PartitionCount), MaxBytes: feed.MaxBytes})
}

var errMissingFeedID = fmt.Errorf("%w: id is missing, expected the feed's id from ListFeeds; without it, a repeated request could delete a newer feed", kv.ErrInvalid)

func serveDeleteFeed(ctx context.Context, store *client.Client, request *puckettv1.DeleteFeedRequest) (*puckettv1.DeleteFeedResponse, error) {
	if request.Id == 0 {
		return nil, errMissingFeedID
	}
	return &puckettv1.DeleteFeedResponse{}, store.DeleteFeedWithID(ctx, request.Name, request.Id)
}

func serveAcknowledgeFeed(ctx context.Context, store *client.Client, request *puckettv1.AcknowledgeFeedRequest) (*puckettv1.AcknowledgeFeedResponse, error) {
	return &puckettv1.AcknowledgeFeedResponse{}, store.AcknowledgeFeed(ctx, request.Cursor)
}

func serveListFeeds(ctx context.Context, store *client.Client, _ *puckettv1.ListFeedsRequest) (*puckettv1.ListFeedsResponse, error) {
	statuses, err := store.ListFeeds(ctx)
	response := &puckettv1.ListFeedsResponse{}
	for _, status := range statuses {
		feed := &puckettv1.Feed{Name: status.Name, Prefixes: status.Prefixes, PartitionCount: uint32(status.PartitionCount), MaxBytes: status.MaxBytes}
		response.Feeds = append(response.Feeds, &puckettv1.FeedStatus{Feed: feed, Id: status.ID, State: puckettv1.FeedState(status.State), UnacknowledgedBytes: status.UnacknowledgedBytes})
	}
	return response, err
}

func (s *Service) serveSubscribe(ctx context.Context, request *puckettv1.SubscribeRequest, stream *connect.ServerStream[puckettv1.FeedBatch]) error {
	defer httpserver.CountLongStream(ctx)()
	controller := http.NewResponseController(admission.GetCall(ctx))
	// The server's ReadTimeout would end the stream. The deadlines fail only for a closed connection.
	_ = controller.SetReadDeadline(time.Time{})
	store, err := s.getCallClient(ctx, 0)
	if err != nil {
		return convertError(err)
	}
	reader, err := s.feeds.OpenStream(ctx, store, request)
	if err != nil {
		return convertError(err)
	}
	defer reader.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	for {
		batch, err := reader.ReadNextBatch(ctx)
		switch deadline, hasDeadline := ctx.Deadline(); {
		case s.draining.Err() != nil:
			return connect.NewError(connect.CodeUnavailable, errors.New("the server is shutting down; subscribe again at another one"))
		// The clock decides, because the timer that sets ctx.Err can be late.
		case hasDeadline && time.Until(deadline) <= 0:
			return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
		case err != nil:
			return convertError(err)
		case GetCaller(ctx).Validity.Err() != nil:
			return connect.NewError(connect.CodeUnauthenticated, errors.New("the token has been revoked; subscribe again with another one"))
		}
		_ = controller.SetWriteDeadline(time.Now().Add(httpserver.UnreadTimeout))
		if err := stream.Send(batch); err != nil || request.StopAtPresent && batch.ReachedPresent {
			return err
		}
	}
}
