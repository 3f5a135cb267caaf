package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// ImportOptions configures Import.
type ImportOptions struct {
	// ID distinguishes imports of the same rows. It may be empty.
	ID string
	// Overwrite replaces existing rows. By default they are kept.
	Overwrite bool
	// Redefine lets Overwrite change the kind of a row, and reset the bounds that its record omits.
	Redefine bool
	// IsDryRun stops before the first write.
	IsDryRun bool
	// OnStart is called once the checks have passed, before any row is written.
	OnStart func(ImportKind)
	// OnProgress receives the row count of each finished batch, from one goroutine at a time.
	OnProgress func(rowCount int)
}

// ImportResult counts the rows of an import.
type ImportResult struct {
	Kind         ImportKind `json:"kind"`
	WrittenCount int        `json:"written"`
	// KeptCount rows already existed, and were not changed.
	KeptCount int `json:"kept"`
	// ResumedCount rows belong to batches that an earlier call had finished.
	ResumedCount int `json:"resumed"`
}

type importer struct {
	importState
	options ImportOptions
	holds   heldKeyCache
	mutex   sync.Mutex
	result  ImportResult
}

// Import stores each row of source at most once for options.ID and options.Overwrite. The
// transaction ID of each batch is derived from the file's content, so a call after an interruption
// resumes, and a call after the completion writes nothing. An overwrite without an ID
// fails with ErrPossibleRepeat if a row that it would skip has changed, because it may be meant as a new import.
func Import(ctx context.Context, c *client.Client, source *Source, options ImportOptions) (_ ImportResult, err error) {
	i := &importer{importState: newImportState(c, source, &options), options: options}
	if source.options.KeepsMin && !i.keepsDefinitions() {
		return i.result, errors.New("a source with KeepsMin needs Overwrite without Redefine")
	}
	if i.result.Kind, err = i.loadKind(ctx, &options); err != nil {
		return i.result, err
	}
	switch isRepeat := i.result.Kind == ImportRepeat; {
	case isRepeat && i.keepsAdditions():
		err = i.checkExistingRows(ctx, source, i.checkUnchanged)
	case isRepeat && options.Overwrite && source.boundsDigest != 0:
		err = i.checkExistingRows(ctx, source, i.checkRepeat)
	case !isRepeat && i.checksRows():
		err = i.checkExistingRows(ctx, source, i.checkOverwrite)
	}
	isWriting := i.result.Kind != ImportRepeat && !options.IsDryRun
	if err == nil && isWriting {
		err = i.markStart(ctx)
	}
	if err != nil {
		return i.result, err
	}
	if options.OnStart != nil {
		options.OnStart(i.result.Kind)
	}
	if isWriting {
		err = i.writeRows(ctx, source)
	}
	return i.result, err
}

func (i *importer) keepsDefinitions() bool { return i.options.Overwrite && !i.options.Redefine }

func (i *importer) keepsAdditions() bool { return i.options.Overwrite && i.options.ID == "" }

// checksRows reports whether checkOverwrite can fail.
func (i *importer) checksRows() bool { return i.keepsDefinitions() || i.keepsAdditions() }

func (i *importer) writeRows(ctx context.Context, source *Source) error {
	if err := visitBatches(ctx, source, i.client.GetShardCount(), i.batchPrefix, i.writeBatch); err != nil {
		return err
	}
	return i.markEnd(ctx)
}

// writeBatch commits the records of b that no earlier call has committed.
func (i *importer) writeBatch(ctx context.Context, b *importBatch) error {
	return i.visitUnfinishedParts(ctx, b, func(part *importBatch) error { return i.commitBatch(ctx, part) },
		func(part *importBatch, _ uint64) error {
			i.addResult(ImportResult{ResumedCount: len(part.records)})
			return nil
		})
}

// commitBatch drops the records of all existing rows and tries again, if a row exists and must be kept.
func (i *importer) commitBatch(ctx context.Context, b *importBatch) error {
	records, isContended := b.records, false
	for attempt := 0; ; attempt++ {
		outcome, err := i.commitRecords(ctx, i.formatAttemptID(b, attempt), records, isContended)
		// An earlier call may have found other rows to exist.
		if mismatch, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
			outcome, err = mismatch.Outcome, nil
			outcome.IsDuplicate = true
		}
		switch {
		// The existing rows exceed kv.MaxReadBytes, so one transaction cannot lock them.
		case errors.Is(err, errLockedBatch) && len(records) > 1:
			return i.writeHalves(ctx, b)
		// The check of an earlier call failed after an unknown request, so Transact aborted this attempt's ID.
		case errors.Is(err, errAborted):
		case err != nil:
			return err
		// In a new import, a duplicate only means that the client had to send the batch twice.
		case outcome.Status == kv.StatusCommitted && outcome.IsDuplicate && i.result.Kind == ImportResume:
			i.addResult(ImportResult{ResumedCount: len(b.records)})
			return nil
		case outcome.Status == kv.StatusCommitted:
			i.addResult(ImportResult{WrittenCount: len(records), KeptCount: len(b.records) - len(records)})
			return nil
		case !i.options.Overwrite:
			if records, err = i.selectAbsent(ctx, records); err != nil {
				return err
			}
		// After the rejection of an earlier call, the operator may have changed the bound.
		// Any other reason is that of a guard, whose row the next attempt reads again.
		case !outcome.IsDuplicate && (outcome.Failure.Reason == kv.FailureBelowMinimum || outcome.Failure.Reason == kv.FailureAboveMaximum):
			return fmt.Errorf("key %q was rejected with %v: change its bounds first", outcome.Failure.Key, outcome.Failure.Reason)
		default:
			isContended = true
		}
	}
}

// writeHalves replaces b by two batches. It first records that, so that a resume looks for those.
func (i *importer) writeHalves(ctx context.Context, b *importBatch) error {
	if _, err := i.commitUntilFinal(ctx, i.formatSplitMarker(b), nil); err != nil {
		return err
	}
	return b.visitHalves(func(half *importBatch) error { return i.writeBatch(ctx, half) })
}

// commitRecords makes one attempt. It checks the current rows, and guards each put against a change of what it has checked.
func (i *importer) commitRecords(ctx context.Context, transactionID string, records []rowfile.Record, isContended bool) (kv.Outcome, error) {
	rows := make([]kv.Row, len(records))
	if i.checksRows() {
		var err error
		if rows, err = i.readRows(ctx, records); err != nil {
			return kv.Outcome{}, err
		}
	}
	operations := make([]kv.Operation, 0, 2*len(records))
	var lockedRecords []*rowfile.Record
	for index := range records {
		row, record := &rows[index], &records[index]
		if err := i.checkOverwrite(ctx, row, record); err != nil {
			return kv.Outcome{}, fmt.Errorf("line %d: %w", record.Line, err)
		}
		put := i.buildPut(record)
		switch {
		case i.options.Overwrite && !i.checksRows():
		// A version check would fail for as long as other clients write the row.
		case isContended && (i.keepsAdditions() || put.Kind == kv.OperationPut):
			lockedRecords = append(lockedRecords, record)
		// A batch has no room for a version check beside the operation of DeleteBitRow.
		case !i.keepsAdditions() && row.HasHadBitOperation():
			lockedRecords = append(lockedRecords, record)
		case !row.Exists():
			operations = append(operations, kv.CheckAbsent(put.Key))
		case row.Kind == kv.RowCounter && !i.keepsAdditions():
			operations = append(operations, BuildCounterGuard(put.Key))
		default:
			operations = append(operations, kv.CheckVersion(put.Key, row.Version))
		}
		operations = append(operations, put)
	}
	if len(lockedRecords) == 0 {
		return i.commitUntilFinal(ctx, transactionID, operations)
	}
	outcome, err := i.commitWithLocks(ctx, transactionID, operations, lockedRecords)
	if errors.Is(err, kv.ErrInvalid) {
		err = fmt.Errorf("%w: %w", errLockedBatch, err)
	}
	return outcome, err
}

var errLockedBatch = errors.New("the batch cannot lock its rows")

// commitWithLocks checks the rows of lockedRecords in the transaction, which locks them after a conflict.
func (i *importer) commitWithLocks(ctx context.Context, transactionID string, operations []kv.Operation, lockedRecords []*rowfile.Record) (kv.Outcome, error) {
	keys := make([]string, len(lockedRecords))
	for index, record := range lockedRecords {
		keys[index] = record.Operation.Key
	}
	return runUntilFinal(ctx, transactionID, func(ctx context.Context) (kv.Outcome, error) {
		return i.client.Transact(ctx, transactionID, func(txn *client.Txn) error {
			txn.SetFingerprint(transactionID)
			rows, err := txn.GetCommittedRows(keys...)
			for index := 0; index < len(rows) && err == nil; index++ {
				err = i.checkOverwrite(ctx, &rows[index], lockedRecords[index])
				// With keepsAdditions, a row with a hold that the listing lacks has the file's value, and so keeps that hold.
				if !i.keepsAdditions() {
					DeleteBitRow(txn, keys[index], &rows[index])
				}
			}
			if err == nil {
				txn.Write(operations...)
			}
			return err
		})
	})
}

func (i *importer) buildPut(record *rowfile.Record) kv.Operation {
	put := record.Operation
	if put.Kind == kv.OperationPutCounter && i.keepsDefinitions() {
		put.KeepsMin, put.KeepsMax = !record.HasMin, !record.HasMax
	}
	return put
}

// selectAbsent returns the records whose rows do not exist.
func (i *importer) selectAbsent(ctx context.Context, records []rowfile.Record) (absent []rowfile.Record, _ error) {
	rows, err := i.readRows(ctx, records)
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if !row.Exists() {
			absent = append(absent, records[index])
		}
	}
	return absent, nil
}

// readRows returns the current row of each record. It halves a read whose values exceed kv.MaxReadBytes.
func (i *importer) readRows(ctx context.Context, records []rowfile.Record) ([]kv.Row, error) {
	if len(records) == 0 {
		return nil, nil
	}
	keys := make([]string, len(records))
	for index := range records {
		keys[index] = records[index].Operation.Key
	}
	result, err := readUntilAnswered(ctx, func(ctx context.Context) (client.ReadResult, error) { return i.client.Read(ctx, keys...) })
	if errors.Is(err, kv.ErrInvalid) && len(records) > 1 {
		firstHalf, firstErr := i.readRows(ctx, records[:len(records)/2])
		secondHalf, secondErr := i.readRows(ctx, records[len(records)/2:])
		return append(firstHalf, secondHalf...), errors.Join(firstErr, secondErr)
	}
	return result.Rows, err
}

func (i *importer) addResult(batch ImportResult) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.result.WrittenCount += batch.WrittenCount
	i.result.KeptCount += batch.KeptCount
	i.result.ResumedCount += batch.ResumedCount
	if i.options.OnProgress != nil {
		i.options.OnProgress(batch.WrittenCount + batch.KeptCount + batch.ResumedCount)
	}
}
