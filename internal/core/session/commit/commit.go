// Package commit sends a transaction to its coordinator, and looks up or resolves the outcome of a transaction ID.
package commit

import (
	"fmt"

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
	// body is reused, so that Commit allocates nothing. It is zero between calls.
	body wire.CommitRequest
}

// NewCommitter returns a Committer that sends its requests through router.
func NewCommitter(router *exchange.Router) *Committer { return &Committer{router: router} }

// Commit applies operations atomically, at most once for transactionID. It copies its arguments.
func (c *Committer) Commit(options exchange.Options, transactionID string, operations []kv.Operation, done OutcomeCallback) {
	request := wire.Request{Owner: c.router.NewOwner(), Body: &c.body}
	c.body = wire.CommitRequest{TransactionID: transactionID, Operations: operations, Traceparent: exchange.GetTraceparent(&options)}
	shard := SelectCoordinator(c.router.GetKeyspace(), &c.body)
	if counterShard, found := c.router.PredictRedirect(operations); found && counterShard != shard && !c.body.IsPinned {
		shard, c.body.IsPinned = counterShard, true
	}
	c.router.StartExchange(exchange.Spec{
		Scope: c.router.NewScope(options), Shard: shard, Handler: done, IsTransaction: true, IsRetry: options.WasUnknown, EndsHold: kv.EndsHold(operations),
	}, &request)
	c.body = wire.CommitRequest{}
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
	getBytes := func(index int) int { return len(request.Operations[index].Key) + len(request.Operations[index].Value) }
	idShard, totalBytes := shardMap.GetTransactionShard(request.TransactionID), 0
	for index := range request.Operations {
		totalBytes += getBytes(index)
	}
	if totalBytes < flow.BulkBytes {
		return idShard
	}
	shardBytes := make([]int, shardMap.GetShardCount())
	for index := range request.Operations {
		shard := shardMap.GetShard(request.Operations[index].Key)
		if shardBytes[shard] += getBytes(index); shardBytes[shard] > totalBytes/2 {
			request.IsPinned = shard != idShard
			return shard
		}
	}
	return idShard
}
