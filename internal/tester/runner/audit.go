package runner

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// maxAuditedRowCount limits the rows that the audits of one generator add to the history. The other
// audits record only their totals.
const maxAuditedRowCount = 4_000_000

// auditor runs the requests of the audit streams. Its methods are safe for concurrent use.
type auditor struct {
	*run
	ctx context.Context

	mutex    sync.Mutex
	recorder *history.Recorder
	// recordedRowCount is the number of rows in recorder.
	recordedRowCount int
}

func (r *run) newAuditor(ctx context.Context) *auditor {
	return &auditor{run: r, ctx: ctx, recorder: r.history.NewRecorder()}
}

// runAudit sums all rows of a snapshot, and records it for the checker, to which held seats are a negative inflow.
// clients.timeout limits each of its calls.
func (a *auditor) runAudit(invoked time.Duration) (kv.Outcome, error) {
	snapshot, err := a.bulkClient.WithOptions(client.CallOptions{Timeout: a.plan.Clients.Timeout}).OpenSnapshot(a.ctx)
	if err != nil {
		return kv.Outcome{}, err
	}
	defer snapshot.Close()
	record := history.Snapshot{Opened: a.clock.getElapsed(), OmitsRows: a.plan.Dataset.GetRowCount() > maxAuditedRowCount}
	isRecorded, rowCount := a.newKeyFilter(), 0
	var pages [][]kv.Entry
	err = snapshot.VisitRows(a.ctx, "", func(_ int, entries []kv.Entry) error {
		entries = slices.DeleteFunc(entries, func(entry kv.Entry) bool { return !isRecorded(entry.Key) })
		seatCount, money := rail.SumRowTotals(entries)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		record.Assets.Add(history.Assets{Seats: seatCount, Money: money}, 1)
		rowCount += len(entries)
		if record.OmitsRows = record.OmitsRows || a.recordedRowCount+rowCount > maxAuditedRowCount; !record.OmitsRows {
			pages = append(pages, entries)
		}
		return nil
	})
	var holds []kv.ActiveHold
	if err == nil && !record.OmitsRows {
		err = snapshot.VisitHolds(a.ctx, func(hold *kv.ActiveHold) error {
			if isRecorded(history.GetHoldKey(hold.TransactionID)) {
				holds = append(holds, *hold)
			}
			return nil
		})
	}
	if errors.Is(err, client.ErrSnapshotExpired) {
		return kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalUnavailable}, nil
	} else if err != nil {
		return kv.Outcome{}, err
	}
	if !record.OmitsRows {
		a.recordRows(snapshot.GetTimestamp(), pages, holds)
	}
	a.history.AddBackup(history.Backup{Timestamp: snapshot.GetTimestamp(), Invoked: invoked, Snapshot: &record})
	return kv.Outcome{Status: kv.StatusCommitted, AttemptCount: 1}, nil
}

func (a *auditor) recordRows(timestamp uint64, pages [][]kv.Entry, holds []kv.ActiveHold) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range holds {
		a.recorder.RecordSnapshotHold(timestamp, &holds[index])
	}
	for _, entries := range pages {
		a.recordedRowCount += len(entries)
		for index := range entries {
			a.recorder.RecordBackupRow(timestamp, entries[index].Key, entries[index].Row)
		}
	}
}
