package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// Client runs a production session, and records its calls. Its methods start a call and return.
type Client struct {
	*simcluster.Client
	// Timeout applies to the calls that start while it is set. 0 selects session.DefaultTimeout.
	Timeout time.Duration
	// WasUnknown is session.Options.WasUnknown for those calls.
	WasUnknown bool
	// MinTimestamp is session.Options.MinTimestamp for those calls.
	MinTimestamp uint64
	// Inflow is what the transactions that start while it is set add to the total assets.
	Inflow   history.Assets
	scenario *Scenario
	session  *session.Session
	pending  []*Call
}

// Call is the result of a call, once IsDone is true. Only the fields of its method are set.
type Call struct {
	IsDone  bool
	Err     error
	Outcome kv.Outcome
	Rows    []kv.Row
	Bounds  []kv.Bounds
	Page    session.ScanPage
	// AdvancedTimestamp is set once a restore point has learned that all clocks have reached it.
	AdvancedTimestamp uint64

	name string
	// minTimestamp is the call's option. With isMinTimestampWrong, no earlier call had returned one as high.
	minTimestamp        uint64
	isMinTimestampWrong bool
	// isDeclined is true if the last attempt of a Transact declined.
	isDeclined bool
	isAborting bool
	// hasRelease is true if a request of the call has a release_hold.
	hasRelease bool
	interval   history.Interval
	// record adds the finished call to the history.
	record func()
	// transactionID is empty for a read.
	transactionID string
	// onDone, if not nil, runs after record.
	onDone func()
}

// clusterID is not 0, so that a version that loses its cluster ID fails its check.
const clusterID = 0xc1

// errClientKilled ends the calls of a killed client.
var errClientKilled = errors.New("the client was killed")

// AddClient starts a client whose wall clock, which sets its priority, is ahead by clockOffset.
func (s *Scenario) AddClient(clockOffset time.Duration) *Client {
	client := &Client{scenario: s}
	client.Client = s.Cluster.AddClient(func(process *simcluster.Client) simcluster.Handler {
		client.session = session.New(session.Config{
			ClusterID: clusterID, Keyspace: s.shards, Sender: process, Clock: process.GetClock,
			WallClockOrigin: (simcluster.WallClockOrigin + clockOffset).Microseconds(), Seed: s.config.Cluster.Seed<<16 + uint64(len(s.clients)),
		})
		return client.session
	})
	s.clients = append(s.clients, client)
	return client
}

// Kill stops the client, whose unfinished calls end as unknown. Unless isSilent, the nodes see its
// connections close.
func (c *Client) Kill(isSilent bool) {
	c.Stop(isSilent)
	for len(c.pending) > 0 {
		c.pending[0].Outcome.Status = kv.StatusUnknown
		c.endCall(c.pending[0], errClientKilled)
	}
}

func (c *Client) beginCall(name string) (*Call, session.Options) {
	s := c.scenario
	call := &Call{name: name, interval: history.Interval{Invoked: s.takeHistoryTime()}}
	call.minTimestamp, call.isMinTimestampWrong = c.MinTimestamp, c.MinTimestamp > s.highestTimestamp
	c.pending = append(c.pending, call)
	options := session.Options{Timeout: c.Timeout, WasUnknown: c.WasUnknown, MinTimestamp: c.MinTimestamp}
	c.Wake()
	return call, options
}

func (c *Client) endCall(call *Call, err error) {
	s := c.scenario
	if call.IsDone {
		s.Fail(fmt.Errorf("%s ended twice", call.name))
		return
	}
	if errors.Is(err, kv.ErrInvalid) && !call.isMinTimestampWrong {
		s.Fail(fmt.Errorf("%s: %w", call.name, err))
	}
	if timestamp := call.Outcome.Timestamp; timestamp != 0 && timestamp < call.minTimestamp && !call.Outcome.IsDuplicate {
		s.Fail(fmt.Errorf("%s has the timestamp %d, expected at least its min_timestamp %d", call.name, timestamp, call.minTimestamp))
	}
	s.highestTimestamp = max(s.highestTimestamp, call.Outcome.Timestamp)
	call.IsDone, call.Err, call.interval.Completed = true, err, s.takeHistoryTime()
	c.pending = slices.DeleteFunc(c.pending, func(other *Call) bool { return other == call })
	if s.config.Cluster.Trace != nil {
		// The trace must not have the address of the hold.
		outcome := call.Outcome
		outcome.Hold = nil
		s.Logf("%v ends %s: error %v, outcome %+v, hold %+v, rows %v, bounds %v", c.Address, call.name, err, outcome, call.Outcome.Hold, call.Rows, call.Bounds)
	}
	s.archive.recordCall(call)
	if call.onDone != nil {
		call.onDone()
	}
}

// beginOutcomeCall is beginCall for a method that returns the outcome of transactionID.
func (c *Client) beginOutcomeCall(method, transactionID string) (*Call, session.Options, session.OutcomeCallback) {
	s := c.scenario
	if _, isKnown := s.statuses[transactionID]; !isKnown {
		s.statuses[transactionID], s.transactionIDs = kv.StatusPending, append(s.transactionIDs, transactionID)
		s.archive.registerID(transactionID)
	}
	call, options := c.beginCall(method + " " + transactionID)
	call.transactionID = transactionID
	return call, options, func(outcome kv.Outcome, err error) {
		if mismatch, isMismatch := errors.AsType[*session.MismatchError](err); isMismatch {
			outcome = mismatch.Outcome
		}
		call.Outcome = outcome
		s.registerCommit(transactionID, outcome)
		if !s.statuses[transactionID].IsFinal() && (outcome.Status.IsFinal() || outcome.Status == kv.StatusUnknown) {
			s.statuses[transactionID] = outcome.Status
		}
		c.endCall(call, err)
	}
}

// registerCommit requires that all answers for a committed ID have the same CommitTime, which a history omits.
// The checker compares their timestamps, which differ if an accepted loss has undone the first commit.
func (s *Scenario) registerCommit(transactionID string, outcome kv.Outcome) {
	switch first, isKnown := s.commits[transactionID]; {
	case outcome.Status != kv.StatusCommitted:
	case !isKnown:
		s.commits[transactionID] = outcome
	case outcome.Timestamp == first.Timestamp && !outcome.CommitTime.Equal(first.CommitTime):
		s.Fail(fmt.Errorf("transaction %s has the commit time %v, and had %v in an earlier answer", transactionID, outcome.CommitTime, first.CommitTime))
	}
}

// IsMismatch reports whether the transaction ID has the recorded Outcome for other operations.
func (c *Call) IsMismatch() bool {
	_, isMismatch := errors.AsType[*session.MismatchError](c.Err)
	return isMismatch
}

// Commit starts session.Session.Commit.
func (c *Client) Commit(transactionID string, operations ...kv.Operation) *Call {
	call, options, done := c.beginOutcomeCall("commit", transactionID)
	inflow := c.Inflow
	c.scenario.registerHold(transactionID, operations)
	call.hasRelease = hasRelease(operations)
	call.record = func() {
		c.scenario.recorder.RecordCommit(&history.Commit{
			Interval: call.interval, TransactionID: transactionID, Operations: operations,
			Outcome: call.Outcome, IsMismatch: call.IsMismatch(), Inflow: inflow,
		})
	}
	c.session.Commit(options, transactionID, operations, done)
	return call
}

// ErrDeclined ends a Transact whose Decide returned no operation, once its reads have validated.
var ErrDeclined = errors.New("the transaction function declined")

// Transaction describes the function of a Transact.
type Transaction struct {
	// Rounds has the keys of each fetch. They are distinct.
	Rounds [][]string
	// Fingerprint is empty for a transaction without one.
	Fingerprint string
	// ThinkTime passes after each fetch.
	ThinkTime time.Duration
	// Decide receives the rows of all rounds, and returns the operations to commit.
	Decide func(rows []kv.Row) []kv.Operation
	// CommitsWithoutOperations replaces ErrDeclined by a commit if Decide returns none.
	CommitsWithoutOperations bool
}

// Transact starts session.Session.Transact. Call.Rows is what its last attempt read.
func (c *Client) Transact(transactionID string, transaction Transaction) *Call {
	call, options, done := c.beginOutcomeCall("transact", transactionID)
	record := history.Transact{TransactionID: transactionID, Inflow: c.Inflow}
	call.record = func() {
		record.Interval, record.Outcome, record.IsMismatch = call.interval, call.Outcome, call.IsMismatch()
		if errors.Is(call.Err, ErrDeclined) && call.Outcome.Status == kv.StatusNotFound {
			c.scenario.recorder.RecordRead(&history.Read{
				Interval: call.interval, Keys: slices.Concat(transaction.Rounds...), Rows: call.Rows, Timestamp: call.Outcome.Timestamp, OmitsVersions: true,
			})
			record.Outcome = kv.Outcome{Status: kv.StatusRefused}
		}
		c.recordTransact(call, &record)
	}
	c.session.Transact(options, transactionID, session.TransactCall{
		Run: func(attempt *session.Attempt) {
			call.Rows = nil
			attempt.SetFingerprint(transaction.Fingerprint)
			c.runRounds(attempt, call, transaction)
		},
		Observe: func(attempt *session.AttemptRecord) {
			call.hasRelease = call.hasRelease || hasRelease(attempt.Operations)
			record.Attempts = append(record.Attempts, history.Attempt{Hash: attempt.RequestHash, Reads: attempt.Reads, Operations: attempt.Operations})
		},
		ObserveAbort: call.markAborting,
		Done:         done,
	})
	return call
}

// markAborting notes that a Transact resolves its own ID.
func (c *Call) markAborting() { c.isAborting = true }

// recordTransact adds record, the finished call, to the history.
func (c *Client) recordTransact(call *Call, record *history.Transact) {
	if call.isAborting {
		c.scenario.recorder.RecordOutcomeQuery(&history.OutcomeQuery{
			Interval: call.interval, TransactionID: record.TransactionID, IsResolve: true, Outcome: kv.Outcome{Status: kv.StatusUnknown},
		})
	}
	c.scenario.recorder.RecordTransact(record)
}

func (c *Client) runRounds(attempt *session.Attempt, call *Call, remaining Transaction) {
	if len(remaining.Rounds) == 0 {
		operations := remaining.Decide(call.Rows)
		attempt.Write(operations...)
		if call.isDeclined = len(operations) == 0 && !remaining.CommitsWithoutOperations; call.isDeclined {
			attempt.Finish(ErrDeclined)
		} else {
			attempt.Finish(nil)
		}
		return
	}
	attempt.Fetch(remaining.Rounds[0], func(rows []kv.Row, err error) {
		if err != nil {
			attempt.Finish(err)
			return
		}
		call.Rows, remaining.Rounds = append(call.Rows, rows...), remaining.Rounds[1:]
		c.scenario.ScheduleAction(remaining.ThinkTime, func() {
			if c.IsRunning() {
				c.runRounds(attempt, call, remaining)
				c.Wake()
			}
		})
	})
}

func (c *Client) queryOutcome(transactionID string, isResolve bool) *Call {
	name, query := "get-outcome", c.session.GetOutcome
	if isResolve {
		name, query = "resolve", c.session.ResolveOutcome
	}
	call, options, done := c.beginOutcomeCall(name, transactionID)
	call.record = func() {
		record := history.OutcomeQuery{Interval: call.interval, TransactionID: transactionID, IsResolve: isResolve, Outcome: call.Outcome}
		if c.scenario.recorder.RecordOutcomeQuery(&record); call.Outcome.Hold != nil {
			c.scenario.recorder.RecordHoldState(&record)
		}
	}
	query(options, transactionID, done)
	return call
}

// GetOutcome starts session.Session.GetOutcome.
func (c *Client) GetOutcome(transactionID string) *Call { return c.queryOutcome(transactionID, false) }

// ResolveOutcome starts session.Session.ResolveOutcome.
func (c *Client) ResolveOutcome(transactionID string) *Call {
	return c.queryOutcome(transactionID, true)
}

// beginRead is beginCall for a method whose failures are not recorded.
func (c *Client) beginRead(name string, record func(*Call)) (*Call, session.Options) {
	call, options := c.beginCall(name)
	call.record = func() {
		if call.Err == nil {
			record(call)
		}
	}
	return call, options
}

// Read starts session.Session.Read.
func (c *Client) Read(keys ...string) *Call {
	call, options := c.beginRead(fmt.Sprint("read ", keys), func(call *Call) {
		c.scenario.recorder.RecordRead(&history.Read{Interval: call.interval, Keys: keys, Rows: call.Rows, Timestamp: call.Outcome.Timestamp})
	})
	c.session.Read(options, keys, func(result session.ReadResult, err error) {
		call.Rows, call.Outcome.Timestamp, call.Outcome.AttemptCount = result.Rows, result.Timestamp, result.AttemptCount
		c.endCall(call, err)
	})
	return call
}

// GetBounds starts session.Session.GetBounds.
func (c *Client) GetBounds(keys ...string) *Call { return c.readBounds(keys, false) }

func (c *Client) readBounds(keys []string, isIdle bool) *Call {
	call, options := c.beginRead(fmt.Sprint("bounds ", keys), func(call *Call) {
		c.scenario.recorder.RecordBounds(&history.BoundsRead{Interval: call.interval, Keys: keys, Bounds: call.Bounds, IsIdle: isIdle})
	})
	c.session.GetBounds(options, keys, func(bounds []kv.Bounds, err error) {
		call.Bounds = slices.Clone(bounds)
		c.endCall(call, err)
	})
	return call
}

// Scan starts session.Session.Scan.
func (c *Client) Scan(request session.ScanRequest) *Call {
	call, options := c.beginRead("scan "+request.Prefix, func(call *Call) {
		c.scenario.recorder.RecordScan(&history.Scan{
			Interval: call.interval, Prefix: request.Prefix, StartAfter: request.StartAfter,
			Entries: call.Page.Entries, HasMore: call.Page.NextStartAfter != "",
		})
	})
	c.session.Scan(options, request, func(page session.ScanPage, err error) {
		call.Page = page
		c.endCall(call, err)
	})
	return call
}
