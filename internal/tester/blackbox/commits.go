package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

const requestsPerMessage = 50

// recordAnswer completes call, which has its start, with outcome. That is nil after an error.
func (r *recorder) recordAnswer(t *verify.Transaction, call verify.Call, outcome *api.Outcome) verify.Call {
	call.End, call.Status = r.getElapsed(), verify.StatusUnknown
	if outcome != nil {
		call.Status, call.IsDuplicate, call.Timestamp = verify.Status(outcome.GetStatus().String()), outcome.GetDuplicate(), outcome.GetTimestamp()
		if outcome.HoldState != nil {
			call.HoldState = verify.HoldState(outcome.GetHoldState().String())
		}
	}
	for _, selection := range outcome.GetSelections() {
		call.Selections = append(call.Selections, verify.Selection{Key: selection.GetKey(), Units: convertIntegers[int](selection.GetUnits())})
	}
	if failure := outcome.GetFailure(); failure != nil {
		call.FailureKey, call.FailureReason = failure.GetKey(), failure.GetReason().String()
	}
	r.addCall(t, call)
	return call
}

func (r *recorder) sendCommit(ctx context.Context, t *transaction) verify.Status {
	status, _ := r.sendRequest(ctx, t, verify.MethodCommit)
	return status
}

func (r *recorder) sendRequest(ctx context.Context, t *transaction, method verify.Method) (status verify.Status, retryToken []byte) {
	request, digest := t.buildRequest()
	call := verify.Call{Interval: verify.Interval{Start: r.getElapsed()}, Method: method, Digest: digest}
	outcome, _ := callNode(ctx, r.nodes, storeClient.Commit, request) // Any error means unknown.
	return r.recordAnswer(t.Transaction, call, outcome).Status, outcome.GetRetryToken()
}

// queryOutcome takes verify.MethodGet or verify.MethodResolve.
func (r *recorder) queryOutcome(ctx context.Context, t *verify.Transaction, method verify.Method) verify.Call {
	query := storeClient.GetOutcome
	if method == verify.MethodResolve {
		query = storeClient.ResolveOutcome
	}
	call := verify.Call{Interval: verify.Interval{Start: r.getElapsed()}, Method: method}
	outcome, _ := callNode(ctx, r.nodes, query, &api.OutcomeRequest{TransactionId: t.ID}) // Any error means unknown.
	return r.recordAnswer(t, call, outcome)
}

// resolveOutcome returns a final status, unless ctx ends.
func (r *recorder) resolveOutcome(ctx context.Context, t *verify.Transaction) verify.Status {
	for {
		if status := r.queryOutcome(ctx, t, verify.MethodResolve).Status; status.IsFinal() || !sleepFor(ctx, 5*retryInterval) {
			return status
		}
	}
}

// batchCall is one call of CommitBatch or CommitStream.
type batchCall struct {
	*recorder
	transactions []*transaction
	requests     []*api.CommitRequest
	// unanswered maps the index of each request without a result to its call.
	unanswered map[uint64]verify.Call
	timeout    *durationpb.Duration
}

// sendBatch commits transactions in one call. The server limits each to timeout.
func (r *recorder) sendBatch(ctx context.Context, transactions []*transaction, timeout time.Duration, isStream bool) {
	b := batchCall{recorder: r, transactions: transactions, unanswered: map[uint64]verify.Call{}, timeout: durationpb.New(timeout)}
	for index, t := range transactions {
		request, digest := t.buildRequest()
		b.requests = append(b.requests, request)
		b.unanswered[uint64(index)] = verify.Call{Interval: verify.Interval{Start: r.getElapsed()}, Method: verify.MethodCommit, Digest: digest}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+2*callTimeout)
	defer cancel()
	if isStream {
		b.runStream(ctx)
	} else if response, err := r.nodes.drawClient().CommitBatch(ctx, &api.CommitBatchRequest{Requests: b.requests, Timeout: b.timeout}); err == nil {
		b.recordResults(response)
	}
	for index, call := range b.unanswered {
		r.recordAnswer(transactions[index].Transaction, call, nil)
	}
}

func (b *batchCall) runStream(ctx context.Context) {
	stream, err := b.nodes.drawClient().CommitStream(ctx)
	if err != nil {
		return
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		for requests := range slices.Chunk(b.requests, requestsPerMessage) {
			if stream.Send(&api.CommitBatchRequest{Requests: requests, Timeout: b.timeout}) != nil {
				break
			}
		}
		_ = stream.CloseRequest() // Receive reports the failure of the stream.
	})
	for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
		b.recordResults(response)
	}
	_ = stream.CloseResponse() // The stream has ended.
	sender.Wait()
}

func (b *batchCall) recordResults(response *api.CommitBatchResponse) {
	for _, result := range response.GetResults() {
		call, isExpected := b.unanswered[result.GetIndex()]
		if !isExpected || result.GetTransactionId() != b.transactions[result.GetIndex()].ID {
			b.addMalformedAnswer("batch result %v matches no unanswered request", result)
			continue
		}
		delete(b.unanswered, result.GetIndex())
		b.recordAnswer(b.transactions[result.GetIndex()].Transaction, call, result.GetOutcome())
	}
}
