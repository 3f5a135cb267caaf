package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// outcomeArchive copies the outcome of each UUIDv7 from the first replica that applies it. The checker needs the
// outcome of every transaction, also of one that stayed unknown until retention deleted it.
type outcomeArchive struct {
	scenario *Scenario
	ids      map[string]*expiringID
	// undecidedIDs have no outcome yet.
	undecidedIDs []string
}

type expiringID struct {
	// storedOutcome is nil until a replica has applied it.
	storedOutcome []byte
	// isExpired is true once a call has ended with session.ErrIDExpired.
	isExpired bool
	// unknownCalls are recorded at the end of the scenario.
	unknownCalls []*Call
}

func newOutcomeArchive(s *Scenario) *outcomeArchive {
	a := &outcomeArchive{scenario: s, ids: map[string]*expiringID{}}
	s.OnApply = a.copyOutcomes
	return a
}

func (a *outcomeArchive) registerID(transactionID string) {
	if _, isUUIDv7 := format.GetIDTime(transactionID); isUUIDv7 {
		a.ids[transactionID], a.undecidedIDs = &expiringID{}, append(a.undecidedIDs, transactionID)
	}
}

func (a *outcomeArchive) copyOutcomes(node *simcluster.Node) {
	a.undecidedIDs = slices.DeleteFunc(a.undecidedIDs, func(transactionID string) bool {
		value, found := node.Store.PeekValue(keyspace.OutcomePrefix + transactionID)
		if id := a.ids[transactionID]; found && id.isExpired {
			a.scenario.Fail(fmt.Errorf("transaction %s got an outcome after it was reported as expired", transactionID))
		} else if found {
			id.storedOutcome = bytes.Clone(value)
		}
		return found
	})
}

// recordCall adds a finished call to the history, unless it must wait for recordUnknownCalls.
func (a *outcomeArchive) recordCall(call *Call) {
	id, isExpired := a.ids[call.transactionID], errors.Is(call.Err, session.ErrIDExpired)
	if isExpired {
		a.recordExpiry(id, call)
	}
	if id != nil && call.Outcome.Status == kv.StatusUnknown {
		id.unknownCalls = append(id.unknownCalls, call)
		return
	}
	if isExpired {
		call.Outcome.Status = kv.StatusRefused
	}
	call.record()
}

// recordExpiry records the answer that call would have had without retention.
func (a *outcomeArchive) recordExpiry(id *expiringID, call *Call) {
	s := a.scenario
	if id.isExpired = true; id.storedOutcome == nil {
		// Like an abort, the expiry makes a resolution unnecessary.
		s.statuses[call.transactionID] = kv.StatusAborted
		return
	}
	outcome, err := format.DecodeOutcome(id.storedOutcome)
	if err != nil {
		s.Fail(fmt.Errorf("decode the outcome of %s: %w", call.transactionID, err))
	}
	s.recorder.RecordOutcomeQuery(&history.OutcomeQuery{Interval: call.interval, TransactionID: call.transactionID, Outcome: outcome})
	s.statuses[call.transactionID] = outcome.Status
}

// recordUnknownCalls records those of an ID that expired without an outcome as refused, so the checker requires that they had no effect.
func (a *outcomeArchive) recordUnknownCalls() {
	for _, transactionID := range a.scenario.transactionIDs {
		if id := a.ids[transactionID]; id != nil {
			for _, call := range id.unknownCalls {
				if id.isExpired && id.storedOutcome == nil {
					call.Outcome.Status = kv.StatusRefused
				}
				call.record()
			}
		}
	}
}

// completeBackup appends the outcomes up to timestamp that a backup with this minIDTime may lack.
func (a *outcomeArchive) completeBackup(rows []wire.StoredRow, timestamp, minIDTime uint64) []wire.StoredRow {
	for _, transactionID := range a.scenario.transactionIDs {
		idTime, isUUIDv7 := format.GetIDTime(transactionID)
		if !isUUIDv7 || idTime >= minIDTime {
			continue
		}
		archived := wire.StoredRow{Key: keyspace.OutcomePrefix + transactionID, Value: a.ids[transactionID].storedOutcome}
		outcome, err := format.DecodeOutcome(archived.Value)
		if err == nil && outcome.Timestamp <= timestamp && !slices.ContainsFunc(rows, func(row wire.StoredRow) bool { return row.Key == archived.Key }) {
			rows = append(rows, archived)
		}
	}
	return rows
}

// NewUUIDv7 returns the transaction ID with the current time and number.
func (s *Scenario) NewUUIDv7(number int) string {
	return fmt.Sprintf("%s-7000-8000-%012x", format.FormatIDTime(uint64((simcluster.WallClockOrigin + s.GetTime()).Milliseconds())), number)
}

// enableRetention makes the workload repeat old transactions, and changes the nodes' wall clocks.
func (r *run) enableRetention() {
	const year = 365 * 24 * time.Hour
	r.workload.kinds = append(r.workload.kinds, func(w *workload, client *Client) *Call {
		w.drawTransaction(client)
		return simcluster.DrawOne(w.random, w.transactions...).start(client)
	})
	for range r.random.IntN(2 * len(r.GetNodes())) {
		r.ScheduleAction(r.drawDuration(2*time.Second), func() {
			simcluster.DrawOne(r.random, r.GetNodes()...).SetWallClockOffset(simcluster.DrawOne(r.random, 0, time.Second, year, -year))
		})
	}
}
