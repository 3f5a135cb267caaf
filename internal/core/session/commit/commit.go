// Package commit sends a transaction to its coordinator, and looks up or resolves the outcome of a transaction ID.
package commit

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// OutcomeCallback is exchange.OutcomeCallback.
type OutcomeCallback = exchange.OutcomeCallback

// Committer runs the calls that name a transaction ID and read no row.
type Committer struct {
	router *exchange.Router
	// These bodies are reused, so that a commit allocates nothing. They are zero between calls.
	body        wire.CommitRequest
	encodedBody wire.EncodedCommit
}

// NewCommitter returns a Committer that sends its requests through router.
func NewCommitter(router *exchange.Router) *Committer { return &Committer{router: router} }

// Commit applies operations atomically, at most once for transactionID. It copies its arguments.
func (c *Committer) Commit(options exchange.Options, transactionID string, operations []kv.Operation, done OutcomeCallback) {
	c.body = wire.CommitRequest{TransactionID: transactionID, Operations: operations, Traceparent: exchange.GetTraceparent(&options)}
	shard := SelectCoordinator(c.router.GetKeyspace(), &c.body)
	if counterShard, found := c.router.PredictRedirect(operations); found && counterShard != shard && !c.body.IsPinned {
		shard, c.body.IsPinned = counterShard, true
	}
	c.startCommit(&options, shard, kv.EndsHold(operations), &c.body, done)
	c.body = wire.CommitRequest{}
}

func (c *Committer) startCommit(options *exchange.Options, shard keyspace.ShardID, endsHold bool, body wire.Body, done OutcomeCallback) {
	c.router.StartExchange(exchange.Spec{
		Scope: c.router.NewScope(*options), Shard: shard, Handler: done, IsTransaction: true, IsRetry: options.WasUnknown, EndsHold: endsHold,
	}, &wire.Request{Owner: c.router.NewOwner(), Body: body})
}

// Summary is what CommitEncoded needs to know of a request. The zero value stands for one that it cannot send.
type Summary struct {
	slot keyspace.Slot
	// isPlain is true if the request goes to the shard of its ID as it was encoded.
	isPlain, endsHold bool
}

// SummarizeCommit may be called on any goroutine.
func SummarizeCommit(options *exchange.Options, transactionID string, operations []kv.Operation) Summary {
	hasVersionCheck := slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind == kv.OperationCheckVersion })
	if options.Explain || options.Traceparent != "" || hasVersionCheck || countBytes(operations)+cost.MeasureOperations(operations) >= flow.BulkBytes {
		return Summary{}
	}
	return Summary{slot: keyspace.GetTransactionSlot(transactionID), isPlain: true, endsHold: kv.EndsHold(operations)}
}

// CommitEncoded is Commit for a request from wire.CommitRequest.AppendRequest. If it returns false, it has done nothing, and the
// caller must decode the request for Commit.
func (c *Committer) CommitEncoded(options exchange.Options, summary Summary, request []byte, done OutcomeCallback) (isStarted bool) {
	if !summary.isPlain || c.router.MayPredictRedirect() {
		return false
	}
	c.encodedBody.Request = request
	c.startCommit(&options, c.router.GetKeyspace().GetSlotShard(summary.slot), summary.endsHold, &c.encodedBody, done)
	c.encodedBody.Request = nil
	return true
}

func countBytes(operations []kv.Operation) (byteCount int) {
	for index := range operations {
		byteCount += len(operations[index].Key) + len(operations[index].Value)
	}
	return byteCount
}

// GetOutcome returns the recorded outcome of transactionID, or kv.StatusNotFound. It waits for the decision of
// an attempt in progress. Without an answer, done receives kv.StatusUnknown and an error that wraps a *RefusedError.
func (c *Committer) GetOutcome(options exchange.Options, transactionID string, done OutcomeCallback) {
	c.callTransactionShard(options, transactionID, &wire.Request{Body: &wire.GetOutcomeRequest{TransactionID: transactionID}}, lookupCallback(done))
}

// ResolveOutcome returns the final outcome of transactionID, and aborts the ID if it has none.
// Without a response, the status is kv.StatusUnknown.
func (c *Committer) ResolveOutcome(options exchange.Options, transactionID string, done OutcomeCallback) {
	request := wire.Request{Owner: c.router.NewOwner(), Body: &wire.ResolveRequest{TransactionID: transactionID}}
	c.callTransactionShard(options, transactionID, &request, resolveCallback(done))
}

// getQueryOutcome is DecodeOutcome for GetOutcome and ResolveOutcome. Their status describes the
// transaction, which may have committed, so the refusal of the query becomes kv.StatusUnknown.
func getQueryOutcome(response *wire.Response, wasUnknown bool) (kv.Outcome, error) {
	outcome, err := exchange.DecodeOutcome(response, wasUnknown)
	if outcome.Status == kv.StatusRefused {
		outcome.Status = kv.StatusUnknown
	}
	return outcome, err
}

type resolveCallback OutcomeCallback

func (done resolveCallback) HandleResponse(_ int, response *wire.Response, wasUnknown bool) {
	done(getQueryOutcome(response, wasUnknown))
}

type lookupCallback OutcomeCallback

func (done lookupCallback) HandleResponse(_ int, response *wire.Response, wasUnknown bool) {
	outcome, err := getQueryOutcome(response, wasUnknown)
	if outcome.Status == kv.StatusUnknown {
		err = &lookupError{cause: exchange.NewRefusedError(&outcome)}
	}
	done(outcome, err)
}

func (c *Committer) callTransactionShard(options exchange.Options, transactionID string, request *wire.Request, handler exchange.Handler) {
	c.router.StartExchange(exchange.Spec{Scope: c.router.NewScope(options), Shard: c.router.GetKeyspace().GetTransactionShard(transactionID), Handler: handler}, request)
}

// lookupError is the RefusedError of GetOutcome, with a message that cannot be read as the
// refusal of the transaction.
type lookupError struct{ cause exchange.RefusedError }

func (e *lookupError) Error() string {
	return fmt.Sprintf("outcome lookup failed (%v); the transaction may have committed, so repeat the lookup", e.cause.Reason)
}

func (e *lookupError) Unwrap() error { return &e.cause }

// SelectCoordinator returns the shard of the transaction ID, or pins a bulk request to the shard that
// owns most of its bytes. That leader then paces all bulk writes to its rows, whatever their IDs, and
// logs them once instead of twice.
func SelectCoordinator(shardMap keyspace.Map, request *wire.CommitRequest) keyspace.ShardID {
	idShard, totalBytes := shardMap.GetTransactionShard(request.TransactionID), countBytes(request.Operations)
	if totalBytes+cost.MeasureOperations(request.Operations) < flow.BulkBytes {
		return idShard
	}
	shardBytes := make([]int, shardMap.GetShardCount())
	for index := range request.Operations {
		shard := shardMap.GetShard(request.Operations[index].Key)
		if shardBytes[shard] += countBytes(request.Operations[index : index+1]); shardBytes[shard] > totalBytes/2 {
			request.IsPinned = shard != idShard
			return shard
		}
	}
	return idShard
}
