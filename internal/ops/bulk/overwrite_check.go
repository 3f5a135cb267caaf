package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

var (
	// ErrMissingMin reports a negative counter for which neither the file nor an existing row has a min.
	ErrMissingMin = errors.New("a new counter with a negative value needs a min")
	// ErrPossibleRepeat reports an import that may repeat an earlier one, and needs an ID to show that it does not.
	ErrPossibleRepeat = errors.New("this may repeat an earlier import")
)

// checkOverwrite fails if the options do not let record replace existing.
func (i *importer) checkOverwrite(ctx context.Context, existing *kv.Row, record *rowfile.Record) error {
	put := i.buildPut(record)
	if i.keepsDefinitions() {
		if !existing.Exists() && put.Number < put.Min {
			return fmt.Errorf("%w: key %q does not exist, and has counter %d", ErrMissingMin, put.Key, put.Number)
		}
		if err := CheckRedefinition(existing, &put); err != nil {
			return err
		}
	}
	if !i.keepsAdditions() {
		return nil
	}
	// Without an ID, the command may be a retry.
	if existing.Kind == kv.RowBytes && existing.Version.DeltaCount > 0 && (put.Kind != kv.OperationPut || !bytes.Equal(put.Value, existing.Value)) {
		return fmt.Errorf("%w: key %q has had bit operations since it was last set, and the file would undo them", ErrPossibleRepeat, put.Key)
	}
	if existing.Kind == kv.RowCounter && hasAdditions(existing) && (put.Kind != kv.OperationPutCounter || put.Number != existing.Counter) {
		return fmt.Errorf("%w: key %q has had additions since it was last set, and the file would undo them", ErrPossibleRepeat, put.Key)
	}
	switch isHeld, err := i.holds.isHeld(ctx, i.client, put.Key, existing); {
	case err != nil:
		return fmt.Errorf("the active holds of key %q cannot be listed: %w", put.Key, err)
	case isHeld:
		return fmt.Errorf("%w: key %q has an active hold, which could no longer reverse its change", ErrPossibleRepeat, put.Key)
	}
	return nil
}

// hasAdditions reports whether row has had an addition since its last put or change of bounds, or was created by one and has had neither.
func hasAdditions(row *kv.Row) bool {
	return row.Version.DeltaCount > 0 || row.CreationTimestamp != 0 && row.CreationTimestamp == row.Version.Timestamp
}

// checkRepeat fails if the completed overwrite with the same ID may have omitted a default bound that record states.
func (i *importer) checkRepeat(_ context.Context, existing *kv.Row, record *rowfile.Record) error {
	put := i.buildPut(record)
	statesMin, statesMax := getStatedDefaults(record)
	if existing.Kind == kv.RowCounter && (statesMin && existing.Min != put.Min || statesMax && existing.Max != put.Max) {
		return fmt.Errorf("%w: key %q has other bounds than the file, and the completed import with this ID may have omitted them", ErrPossibleRepeat, put.Key)
	}
	return nil
}

// checkUnchanged fails if the put of record, which an earlier call has written, would now change existing.
func (i *importer) checkUnchanged(_ context.Context, existing *kv.Row, record *rowfile.Record) error {
	put, expected := i.buildPut(record), *existing
	if expected.Apply(&put, kv.UndecidedTimestamp) != kv.FailureNone || expected.Kind != existing.Kind || !bytes.Equal(expected.Value, existing.Value) ||
		expected.Counter != existing.Counter || expected.Min != existing.Min || expected.Max != existing.Max {
		return fmt.Errorf("%w: key %q has changed since an import of the same rows wrote it", ErrPossibleRepeat, put.Key)
	}
	return nil
}

type rowCheck func(context.Context, *kv.Row, *rowfile.Record) error

// checkExistingRows applies check to every record of source and its current row, except in the batches that an interrupted
// import has finished. Without an ID, their rows must be unchanged, apart from additions and bit operations.
func (i *importer) checkExistingRows(ctx context.Context, source *Source, check rowCheck) error {
	var lineErrors sharedErrorList
	checkRows := func(ctx context.Context, part *importBatch, check rowCheck) error {
		rows, err := i.readRows(ctx, part.records)
		for index := 0; index < len(rows) && err == nil; index++ {
			if err := check(ctx, &rows[index], &part.records[index]); err != nil {
				_ = lineErrors.addError(&rowfile.LineError{Line: part.records[index].Line, Err: err})
			}
		}
		return err
	}
	err := visitBatches(ctx, source, i.client.GetShardCount(), i.batchPrefix, func(ctx context.Context, b *importBatch) error {
		checkFinishedPart := func(part *importBatch, timestamp uint64) error {
			if !i.keepsAdditions() {
				return nil
			}
			return checkRows(ctx, part, func(ctx context.Context, existing *kv.Row, record *rowfile.Record) error {
				if existing.Exists() && existing.Version.Timestamp == timestamp {
					return nil
				}
				return i.checkUnchanged(ctx, existing, record)
			})
		}
		return i.visitUnfinishedParts(ctx, b, func(part *importBatch) error { return checkRows(ctx, part, check) }, checkFinishedPart)
	})
	return cmp.Or(err, lineErrors.list.GetError())
}
