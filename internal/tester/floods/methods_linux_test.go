package floods

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// unaryCallCount is the size of a flood of the API whose requests or responses are large.
const unaryCallCount = 200

func getError[T any](_ T, err error) error { return err }

func newUnarySender[Request, Response any](method func(context.Context, *Request) (*Response, error), request *Request) sendFunc {
	return func(ctx context.Context, _ int) error { return getError(method(ctx, request)) }
}

func checkOutcomeMessage(outcome *puckettv1.Outcome, err error) error {
	return checkOutcome(kv.Outcome{Status: kv.Status(outcome.GetStatus()), Refusal: kv.RefusalReason(outcome.GetRefusal())}, err)
}

func receiveFirstMessage[Response any](stream *connect.ServerStreamForClient[Response], err error) error {
	if err == nil && !stream.Receive() {
		err = cmp.Or(stream.Err(), errNotFinal)
	}
	return err
}

// exchangeMessages sends request, and receives until countResults has counted resultCount.
func exchangeMessages[Request, Response any](stream *connect.BidiStreamForClientSimple[Request, Response], request *Request, resultCount int, countResults func(*Response) int) error {
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	_ = stream.Send(request) // Receive returns the error.
	for resultCount > 0 {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		resultCount -= countResults(response)
	}
	return nil
}

func (f *fixture) newCommitRequest(transactionID string, operations []kv.Operation) *puckettv1.CommitRequest {
	request := &puckettv1.CommitRequest{TransactionId: transactionID}
	for index := range operations {
		message, err := apiwire.NewOperationMessage(&operations[index])
		f.requireSuccess(err)
		request.Operations = append(request.Operations, message)
	}
	return request
}

// commitLargestOrder returns a committed request whose outcome has the most units.
func (f *fixture) commitLargestOrder() *puckettv1.CommitRequest {
	transactionID := f.takeID()
	operations := slices.Repeat([]kv.Operation{kv.ClaimBits(f.storeRows(transactionID, 1, kv.MaxBitRowBytes, 0), 8, 1, kv.MaxUnitCount, 0)}, kv.MaxSelectionCount)
	f.requireCommit(transactionID, operations...)
	return f.newCommitRequest(transactionID, operations)
}

func (f *fixture) buildLargestBatch() *puckettv1.CommitBatchRequest {
	return &puckettv1.CommitBatchRequest{Requests: slices.Repeat([]*puckettv1.CommitRequest{f.commitLargestOrder()}, apiwire.MaxBatchLength)}
}

// buildLargestBoundsBatch has about 100,000 keys.
func (f *fixture) buildLargestBoundsBatch() *puckettv1.GetBoundsBatchRequest {
	request := &puckettv1.GetBoundsRequest{Keys: f.storeRows("bounds", kv.MaxOperationCount, 1, 0)}
	return &puckettv1.GetBoundsBatchRequest{Requests: slices.Repeat([]*puckettv1.GetBoundsRequest{request}, 24)}
}

func (f *fixture) storeLargestRead() []string {
	return f.storeRows("read", kv.MaxReadBytes/kv.MaxValueBytes, kv.MaxValueBytes, 1)
}

// fetchLargestToken returns a token with the most reads.
func (f *fixture) fetchLargestToken() (token []byte) {
	f.repeatUntilSuccess("fetch", func(ctx context.Context) (err error) {
		_, token, err = f.store.Fetch(ctx, nil, f.listKeys("token", kv.MaxOperationCount, wideKeyBytes)...)
		return err
	})
	return token
}

func (f *fixture) openSnapshot() (snapshotID string) {
	f.repeatUntilSuccess("open a snapshot", func(ctx context.Context) error {
		response, err := f.api.OpenSnapshot(ctx, &puckettv1.OpenSnapshotRequest{})
		snapshotID = response.GetSnapshot()
		return err
	})
	return snapshotID
}

func newLargestFeed(tag, name string) *puckettv1.Feed {
	feed := &puckettv1.Feed{Name: name + strings.Repeat("f", kv.MaxFeedNameBytes-len(name)), Prefixes: []string{tag + name}}
	for len(feed.Prefixes) < kv.MaxFeedPrefixCount {
		feed.Prefixes = append(feed.Prefixes, fmt.Sprintf("%0*d", kv.MaxKeyBytes, len(feed.Prefixes)))
	}
	return feed
}

// fillFeed returns the name of a new feed that has some of the largest transactions.
func (f *fixture) fillFeed() string {
	name := f.takeID()
	feed := newLargestFeed(f.tag, name)
	f.repeatUntilSuccess("create a feed", func(ctx context.Context) error { return getError(f.api.CreateFeed(ctx, feed)) })
	f.storeRows(name, 21, kv.MaxValueBytes, 1)
	return feed.Name
}

// ignoreCode accepts the error that only the concurrency of a flood causes.
func ignoreCode(err error, code connect.Code) error {
	if connect.CodeOf(err) == code {
		return nil
	}
	return err
}

var methodCases = []floodCase{
	{"Commit", "", largeCallCount, func(f *fixture) sendFunc {
		operations := f.newCommitRequest("", buildOperations(f.listKeys("commit", kv.MaxOperationCount, wideKeyBytes), newCounter)).Operations
		return func(ctx context.Context, _ int) error {
			return checkOutcomeMessage(f.api.Commit(ctx, &puckettv1.CommitRequest{TransactionId: f.takeID(), Operations: operations}))
		}
	}},
	{"CommitBatch", "", 8, func(f *fixture) sendFunc { return newUnarySender(f.api.CommitBatch, f.buildLargestBatch()) }},
	{"CommitStream", "", 8, func(f *fixture) sendFunc {
		batch := f.buildLargestBatch()
		return func(ctx context.Context, _ int) error {
			stream, err := f.api.CommitStream(ctx)
			if err != nil {
				return err
			}
			return exchangeMessages(stream, batch, len(batch.Requests), func(response *puckettv1.CommitBatchResponse) int { return len(response.Results) })
		}
	}},
	{"GetOutcome", "", smallCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.GetOutcome, &puckettv1.OutcomeRequest{TransactionId: f.commitLargestOrder().TransactionId})
	}},
	{"ResolveOutcome", "", smallCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.ResolveOutcome, &puckettv1.OutcomeRequest{TransactionId: f.commitLargestOrder().TransactionId})
	}},
	{"Read", "largest values", unaryCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.Read, &puckettv1.ReadRequest{Keys: f.storeLargestRead()})
	}},
	{"Read", "most keys", unaryCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.Read, &puckettv1.ReadRequest{Keys: f.listKeys("absent", kv.MaxOperationCount, 0)})
	}},
	{"Read", "snapshot", unaryCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.Read, &puckettv1.ReadRequest{Keys: f.storeLargestRead(), Snapshot: f.openSnapshot()})
	}},
	{"Fetch", "", unaryCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.Fetch, &puckettv1.FetchRequest{Keys: f.storeLargestRead()})
	}},
	{"Validate", "", largeCallCount, func(f *fixture) sendFunc {
		token := f.fetchLargestToken()
		return func(ctx context.Context, _ int) error {
			return getError(f.api.Validate(ctx, &puckettv1.ValidateRequest{TransactionId: f.takeID(), Token: token}))
		}
	}},
	{"Release", "", largeCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.Release, &puckettv1.ReleaseRequest{Token: f.fetchLargestToken()})
	}},
	{"GetBounds", "", smallCallCount, func(f *fixture) sendFunc {
		// The API server would refuse most of the flood.
		keys := f.storeRows("bounds", kv.MaxOperationCount, 1, 0)
		return func(ctx context.Context, _ int) error { return getError(f.store.GetBounds(ctx, keys...)) }
	}},
	{"GetBoundsBatch", "", 8, func(f *fixture) sendFunc { return newUnarySender(f.api.GetBoundsBatch, f.buildLargestBoundsBatch()) }},
	{"GetBoundsStream", "", 8, func(f *fixture) sendFunc {
		batch := f.buildLargestBoundsBatch()
		return func(ctx context.Context, _ int) error {
			stream, err := f.api.GetBoundsStream(ctx)
			if err != nil {
				return err
			}
			return exchangeMessages(stream, batch, len(batch.Requests), func(response *puckettv1.GetBoundsBatchResponse) int { return len(response.Results) })
		}
	}},
	{"Scan", "", unaryCallCount, func(f *fixture) sendFunc {
		f.storeRows("scan", kv.MaxScanRowCount, 64, 1)
		return newUnarySender(f.api.Scan, &puckettv1.ScanRequest{Prefix: f.tag + "scan", Limit: kv.MaxScanRowCount})
	}},
	{"ScanHolds", "", unaryCallCount, func(f *fixture) sendFunc {
		f.createWideHolds(2 * kv.MaxReleaseCount)
		return newUnarySender(f.api.ScanHolds, &puckettv1.ScanHoldsRequest{Snapshot: f.openSnapshot()})
	}},
	{"Watch", "", unaryCallCount, func(f *fixture) sendFunc {
		// Each call has another prefix of the same rows.
		name := strings.Repeat("w", unaryCallCount+1)
		f.storeRows(name, 4, kv.MaxValueBytes-kv.MaxKeyBytes, 1)
		return func(ctx context.Context, callIndex int) error {
			err := receiveFirstMessage(f.api.Watch(ctx, &puckettv1.WatchRequest{Prefix: f.tag + name[callIndex:]}))
			if callIndex > 0 {
				<-ctx.Done()
			}
			return err
		}
	}},
	{"DeletePrefix", "", largeCallCount, func(f *fixture) sendFunc {
		f.storeRows("deletion", 2*kv.MaxScanRowCount, 1, 1)
		return newUnarySender(f.api.DeletePrefix, &puckettv1.DeletePrefixRequest{Prefix: f.tag + "deletion"})
	}},
	{"CloseSnapshot", "", smallCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.CloseSnapshot, &puckettv1.CloseSnapshotRequest{Snapshot: f.openSnapshot()})
	}},
	{"OpenSnapshot", "", unaryCallCount, func(f *fixture) sendFunc { return newUnarySender(f.api.OpenSnapshot, &puckettv1.OpenSnapshotRequest{}) }},
	{"ReadFeed", "", unaryCallCount, func(f *fixture) sendFunc {
		return newUnarySender(f.api.ReadFeed, &puckettv1.ReadFeedRequest{Name: f.fillFeed()})
	}},
	{"Subscribe", "", unaryCallCount, func(f *fixture) sendFunc {
		request := &puckettv1.SubscribeRequest{Name: f.fillFeed()}
		return func(ctx context.Context, _ int) error { return receiveFirstMessage(f.api.Subscribe(ctx, request)) }
	}},
	{"AcknowledgeFeed", "", smallCallCount, func(f *fixture) sendFunc {
		_, cursor := clienttest.ReadFeed(f.tb, f.store, client.FeedPosition{Name: f.fillFeed()})
		return newUnarySender(f.api.AcknowledgeFeed, &puckettv1.AcknowledgeFeedRequest{Cursor: cursor})
	}},
	{"CreateFeed", "", unaryCallCount, func(f *fixture) sendFunc { return newUnarySender(f.api.CreateFeed, newLargestFeed(f.tag, f.takeID())) }},
	{"ListFeeds", "", smallCallCount, func(f *fixture) sendFunc { return newUnarySender(f.api.ListFeeds, &puckettv1.ListFeedsRequest{}) }},
	{"DeleteFeed", "", unaryCallCount, func(f *fixture) sendFunc {
		request := &puckettv1.DeleteFeedRequest{Name: f.fillFeed()}
		f.repeatUntilSuccess("list the feeds", func(ctx context.Context) error {
			feeds, err := f.store.ListFeeds(ctx)
			for _, feed := range feeds {
				if feed.Name == request.Name {
					request.Id = feed.ID
				}
			}
			return err
		})
		return func(ctx context.Context, _ int) error {
			return ignoreCode(getError(f.api.DeleteFeed(ctx, request)), connect.CodeNotFound)
		}
	}},
	{"ListNodes", "", smallCallCount, func(f *fixture) sendFunc { return newUnarySender(f.api.ListNodes, &puckettv1.ListNodesRequest{}) }},
}
