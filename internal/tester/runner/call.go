package runner

import (
	"cmp"
	"errors"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// minResolveTimeout replaces a shorter client timeout in a call of ResolveOutcome.
const minResolveTimeout = 2 * time.Second

// callRole says why a call is made.
type callRole uint8

const (
	// roleScheduled is the first copy of a request. Only these count in the stream statistics.
	roleScheduled callRole = iota
	// roleDuplicate is the second copy of a transaction.
	roleDuplicate
	// roleResolution is ResolveOutcome for a transaction whose outcome was unknown.
	roleResolution
	// roleHoldLookup is GetOutcome for a hold that no answer has shown to be ended.
	roleHoldLookup
)

// call is one SDK call. It holds the request in numbers; its keys and operations are built once for
// sending and again for the history, which costs less than keeping them. The SDK's goroutine owns
// the call from submitCall until queueCompletion.
type call struct {
	worker *worker
	role   callRole
	// idShard is set for roleResolution.
	idShard keyspace.ShardID
	request workload.Request
	// dueTime is the scheduled time of the submission.
	dueTime time.Duration
	// holdArrival is the scheduled time of the hold, in the later calls of a checkout.
	holdArrival time.Duration

	interval history.Interval
	// outcome has StatusCommitted for an answered read.
	outcome  kv.Outcome
	err      error
	bounds   []kv.Bounds
	rows     []kv.Row
	attempts []history.Attempt

	// The callbacks are allocated once.
	onOutcome func(kv.Outcome, error)
	onBounds  func([]kv.Bounds, error)
	// legs backs request.Legs for a request of usual length.
	legs [3]workload.Leg
}

func newCall(w *worker) *call {
	c := &call{worker: w}
	c.request.Legs, c.onOutcome = c.legs[:0], func(outcome kv.Outcome, err error) { w.queueCompletion(c, &outcome, err) }
	return c
}

func (w *worker) submitCall(c *call) {
	options := client.CallOptions{Timeout: w.plan.Clients.Timeout}
	c.interval.Invoked = w.clock.getElapsed()
	if c.role < roleResolution {
		// The timeout runs from the scheduled arrival. A negative one has expired, and 0 is the default.
		options.Timeout = cmp.Or(c.dueTime+options.Timeout-c.interval.Invoked, -1)
	}
	request := &c.request
	switch {
	case c.role == roleResolution:
		options.Timeout = max(options.Timeout, minResolveTimeout)
		w.resolveOutcome(options, request.ID.String(), c.onOutcome)
	case c.role == roleHoldLookup:
		options.Timeout = max(options.Timeout, minResolveTimeout)
		w.client.GetOutcomeAsync(options, request.ID.String(), c.onOutcome)
	case request.Stream.Kind == workload.KindAvailability:
		if c.onBounds == nil {
			c.onBounds = c.handleBounds
		}
		w.boundsReader.GetBoundsAsync(options, w.builder.BuildReadKeys(request), c.onBounds)
	case request.Stream.Kind == workload.KindAudit:
		go func() { c.onOutcome(w.runAudit(c.interval.Invoked)) }()
	case request.Stream.Kind == workload.KindWatch:
		w.watches.startWatcher(request.Number.GetStreamIndex(), w.plan.Layout.FormatWatchPrefix(request), options.Timeout, c.onOutcome)
	case request.Stream.Kind == workload.KindStrictRead:
		// The SDK retains the keys of this and of an interactive call, so they get their own builder.
		w.client.ReadAsync(options, w.plan.NewBuilder().BuildReadKeys(request), c.handleRead)
	case request.IsInteractive():
		c.submitInteractive(options)
	default:
		transactionID, operations := w.builder.BuildTransaction(request)
		options.Explain = w.shouldExplain(c)
		w.committer.CommitAsync(options, transactionID, operations, c.onOutcome)
	}
}

func (c *call) submitInteractive(options client.CallOptions) {
	transactionID, operations := c.worker.plan.NewBuilder().BuildTransaction(&c.request)
	keys, buildWrites := planInteraction(&c.request, operations)
	c.attempts = nil
	c.worker.client.TransactAsync(options, transactionID, client.TransactCall{
		Run: func(attempt *client.Attempt) {
			// The calls with one ID are copies of one request.
			attempt.SetFingerprint(transactionID)
			attempt.Fetch(keys, func(rows []kv.Row, err error) {
				if err == nil {
					attempt.Write(buildWrites(rows)...)
				}
				attempt.Finish(err)
			})
		},
		Observe: func(record *client.AttemptRecord) {
			c.attempts = append(c.attempts, history.Attempt{Hash: record.RequestHash, Reads: record.Reads, Operations: record.Operations})
		},
		Done: c.onOutcome,
	})
}

// planInteraction returns the keys that an interactive request reads, and the function that computes
// its writes from their rows. operations are the request's in ModeDelta.
func planInteraction(request *workload.Request, operations []kv.Operation) (keys []string, buildWrites func([]kv.Row) []kv.Operation) {
	if steps := request.ListSteps; request.Stream.Kind == workload.KindListAppend {
		for _, step := range steps {
			keys = append(keys, step.Key)
		}
		return keys, func(rows []kv.Row) []kv.Operation { return workload.BuildListAppends(steps, rows) }
	}
	mode := request.Stream.Mode
	return rail.AppendReadKeys(nil, operations, mode), func(rows []kv.Row) []kv.Operation { return rail.ApplyMode(operations, mode, rows) }
}

// completion is the answer to a call on its way to the worker. The SDK's goroutine thus writes consecutive memory, and
// not the call, which is in the cache of another core.
type completion struct {
	call    *call
	time    time.Duration
	outcome kv.Outcome
	err     error
}

func (c *call) setAnswer(answer *completion) {
	if c.outcome, c.err, c.interval.Completed = answer.outcome, answer.err, answer.time; c.err == nil {
		return
	}
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](c.err); isMismatch {
		c.outcome = mismatch.Outcome
	} else if refused, isRefused := errors.AsType[*client.RefusedError](c.err); isRefused {
		c.outcome, c.err = kv.Outcome{Status: kv.StatusRefused, Refusal: refused.Reason}, nil
	}
}

func (c *call) handleBounds(bounds []kv.Bounds, err error) {
	c.bounds = append(c.bounds[:0], bounds...)
	c.onOutcome(kv.Outcome{Status: kv.StatusCommitted, AttemptCount: 1}, err)
}

func (c *call) handleRead(result client.ReadResult, err error) {
	c.rows = result.Rows
	c.onOutcome(kv.Outcome{Status: kv.StatusCommitted, Timestamp: result.Timestamp, AttemptCount: result.AttemptCount}, err)
}
