package cut

import (
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The snapshots of the API are readers' cuts. Such a cut is named by its timestamp alone, so any session can read it.

const (
	// reopenDelay is the mean pause after the first failed attempt at a snapshot. It doubles up to maxReopenDelay.
	reopenDelay, maxReopenDelay = 20 * time.Millisecond, 500 * time.Millisecond
	maxReopenDoublings          = 5
	// discardTimeout limits the wait for a follower to confirm a close, which its log also tells it.
	discardTimeout = 200 * time.Millisecond
)

// OpenSnapshot takes a reader's cut and returns its timestamp. It repeats failed attempts until the deadline.
func (o *Opener) OpenSnapshot(options exchange.Options, done func(timestamp uint64, err error)) {
	o.attemptSnapshot(o.router.NewScope(options), 0, done)
}

func (o *Opener) attemptSnapshot(scope exchange.Scope, failedAttemptCount int, done func(timestamp uint64, err error)) {
	o.attemptCut(scope, true, failedAttemptCount, func(cut *Cut, err error) {
		if err == nil {
			o.reader.addSnapshotMap(cut.Timestamp, cut.ShardMap)
			done(cut.Timestamp, nil)
			return
		}
		refused, isRefused := errors.AsType[*exchange.RefusedError](err)
		if !isRefused || o.router.IsClosed() {
			done(0, err)
			return
		}
		delay := min(reopenDelay<<min(failedAttemptCount, maxReopenDoublings), maxReopenDelay)
		retryTime := o.router.GetTime() + max(delay/2+time.Duration(o.router.GetRandom().Int64N(int64(delay))), refused.RetryAfter)
		switch {
		case retryTime+maxReopenDelay < scope.Deadline:
			// The delayed request is the timer. A full queue refuses it at once, and would also refuse the next attempt.
			handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
				if o.router.GetTime() < retryTime {
					done(0, fmt.Errorf("open a snapshot, attempt %d: %w", failedAttemptCount+2, exchange.GetError(response)))
					return
				}
				o.attemptSnapshot(scope, failedAttemptCount+1, done)
			})
			o.router.StartExchange(exchange.Spec{Scope: scope, Handler: handler, StartTime: retryTime}, &wire.Request{Body: &wire.MapRequest{}})
		case refused.Reason == kv.RefusalOverloaded:
			done(0, fmt.Errorf("too many snapshots are open, or were opened recently: %w", err))
		default:
			done(0, fmt.Errorf("open a snapshot, attempt %d: %w", failedAttemptCount+1, err))
		}
	})
}

// CloseSnapshot closes a snapshot for all its readers. It fails unless every shard has logged the close before the
// deadline, which the wait for the followers can exceed by discardTimeout.
func (o *Opener) CloseSnapshot(options exchange.Options, timestamp uint64, done func(error)) {
	request := wire.Request{Body: &wire.CutCloseRequest{CutTimestamp: timestamp}}
	o.router.CallAllShards(o.router.NewScope(exchange.Options{Timeout: options.Timeout}), request, func(_ uint64, err error) {
		if err != nil {
			err = fmt.Errorf("the snapshot may stay readable until it is closed again or expires: %w", err)
		}
		scope, remainingCount := o.router.NewScope(exchange.Options{Timeout: discardTimeout}), o.router.GetShardCount()*keyspace.ReplicaCount
		handler := exchange.HandlerFunc(func(int, *wire.Response, bool) {
			if remainingCount--; remainingCount == 0 {
				done(err)
			}
		})
		for node := range wire.Address(remainingCount) {
			o.router.StartExchange(exchange.Spec{Scope: scope, Shard: node.GetShard(), Handler: handler, IsDirect: true, GroupIndex: int32(node.GetReplica())}, &request)
		}
	})
}
