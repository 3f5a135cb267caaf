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
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// outcomeArchive copies the outcome of each UUIDv7 from the first replica that applies it. The checker needs the
// outcome of every transaction, also of one that stayed unknown until retention deleted it. It needs the end of every hold too.
type outcomeArchive struct {
	scenario *Scenario
	ids      map[string]*expiringID
	// undecidedIDs have no outcome yet.
	undecidedIDs []string
	// activeHoldIDs have an outcome, and were requested as holds, but have no end row yet.
	activeHoldIDs []string
}

type expiringID struct {
	// storedOutcome is nil until a replica has applied it.
	storedOutcome []byte
	// storedHoldEnd is nil until a replica has applied the end row of the ID's hold.
	storedHoldEnd []byte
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
			if _, isHold := a.scenario.holds[transactionID]; isHold {
				a.activeHoldIDs = append(a.activeHoldIDs, transactionID)
			}
		}
		return found
	})
	a.activeHoldIDs = slices.DeleteFunc(a.activeHoldIDs, func(holdID string) bool {
		value, found := node.Store.PeekValue(keyspace.EndedHoldPrefix + holdID)
		if found {
			a.ids[holdID].storedHoldEnd = bytes.Clone(value)
		}
		return found
	})
}

// getOutcome returns what a lookup of an ID with a storedOutcome would return without retention, if its hold is not active.
func (a *outcomeArchive) getOutcome(transactionID string) kv.Outcome {
	id, endKey := a.ids[transactionID], keyspace.EndedHoldPrefix+transactionID
	outcome, err := format.DecodeOutcome(id.storedOutcome)
	if err == nil && id.storedHoldEnd != nil {
		row := protocol.MustDecodeStoredValue(endKey, id.storedHoldEnd)
		outcome.Hold, err = format.DecodeHoldRow(endKey, &row)
	}
	if err != nil {
		a.scenario.Fail(fmt.Errorf("decode the outcome of %s: %w", transactionID, err))
	}
	return outcome
}

// recordCall adds a finished call to the history, unless it must wait for recordUnknownCalls.
func (a *outcomeArchive) recordCall(call *Call) {
	id, isExpired := a.ids[call.transactionID], errors.Is(call.Err, session.ErrIDExpired)
	if holdErr, isHoldExpired := errors.AsType[*exchange.HoldIDExpiredError](call.Err); isHoldExpired {
		a.verifyHoldIsInactive(holdErr.HoldID)
	} else if isExpired {
		a.recordExpiry(id, call)
	}
	if id != nil && call.Outcome.Status == kv.StatusUnknown {
		id.unknownCalls = append(id.unknownCalls, call)
		return
	}
	if isExpired {
		call.Outcome.Status = kv.StatusRefused
	}
	if call.hasRelease {
		a.scenario.releases = append(a.scenario.releases, call)
	} else {
		call.record()
	}
}

// verifyHoldIsInactive requires that the ID of a HoldIDExpiredError can expire, and has not committed a hold without an end.
func (a *outcomeArchive) verifyHoldIsInactive(holdID string) {
	_, isUUIDv7 := format.GetIDTime(holdID)
	leader := a.scenario.FindLeader(a.scenario.GetLatestSlotMap().GetTransactionShard(holdID))
	if !isUUIDv7 {
		a.scenario.Fail(fmt.Errorf("hold %s was reported as expired, expected a UUIDv7", holdID))
	} else if leader != nil && leader.GetMigrationState().Ownership.Slots.ContainsKey(keyspace.ActiveHoldPrefix+holdID) {
		if _, isActive := leader.Store.PeekValue(keyspace.ActiveHoldPrefix + holdID); isActive {
			a.scenario.Fail(fmt.Errorf("hold %s is active, but its ID was reported as expired", holdID))
		}
	}
}

// recordExpiry records the answer that call would have had without retention.
func (a *outcomeArchive) recordExpiry(id *expiringID, call *Call) {
	s := a.scenario
	if id.isExpired = true; id.storedOutcome == nil {
		// Like an abort, the expiry makes a resolution unnecessary.
		s.statuses[call.transactionID] = kv.StatusAborted
		return
	}
	outcome := a.getOutcome(call.transactionID)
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

// completeBackup appends the outcomes and end rows up to timestamp that a backup with this minIDTime may lack.
func (a *outcomeArchive) completeBackup(rows []wire.StoredRow, timestamp, minIDTime uint64) []wire.StoredRow {
	for _, transactionID := range a.scenario.transactionIDs {
		idTime, isUUIDv7 := format.GetIDTime(transactionID)
		if !isUUIDv7 || idTime >= minIDTime {
			continue
		}
		id := a.ids[transactionID]
		if id.storedOutcome == nil {
			continue
		}
		outcome := a.getOutcome(transactionID)
		if outcome.Timestamp <= timestamp {
			rows = appendMissingRow(rows, keyspace.OutcomePrefix+transactionID, id.storedOutcome)
		}
		if outcome.Hold != nil && outcome.Hold.EndTimestamp <= timestamp {
			rows = appendMissingRow(rows, keyspace.EndedHoldPrefix+transactionID, id.storedHoldEnd)
		}
	}
	return rows
}

func appendMissingRow(rows []wire.StoredRow, key string, value []byte) []wire.StoredRow {
	if slices.ContainsFunc(rows, func(row wire.StoredRow) bool { return row.Key == key }) {
		return rows
	}
	return append(rows, wire.StoredRow{Key: key, Value: value})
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
