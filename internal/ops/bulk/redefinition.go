package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// ErrRedefinition is wrapped by the errors of CheckRedefinition.
var ErrRedefinition = errors.New("the write does not fit the existing row")

// CheckRedefinition fails if put would change the kind of the existing row, or if its value is
// outside a bound that it keeps.
func CheckRedefinition(existing *kv.Row, put *kv.Operation) error {
	var conflict string
	switch isCounter := existing.Kind == kv.RowCounter; {
	case isCounter && put.Kind == kv.OperationPut:
		conflict = "is a counter, and would become a bytes row"
	case existing.Kind == kv.RowBytes && put.Kind == kv.OperationPutCounter:
		conflict = "is a bytes row, and would become a counter"
	case isCounter && put.KeepsMin && put.Number < existing.Min:
		conflict = fmt.Sprintf("has min %d, which is above the new value %d", existing.Min, put.Number)
	case isCounter && put.KeepsMax && put.Number > existing.Max:
		conflict = fmt.Sprintf("has max %d, which is below the new value %d", existing.Max, put.Number)
	default:
		return nil
	}
	return fmt.Errorf("%w: key %q %s", ErrRedefinition, put.Key, conflict)
}

// BuildCounterGuard returns an operation that rejects its transaction if key is a bytes row, and has no effect on a
// put_counter after it. A version check would make that put continue the counter, so that holds return their units to it.
func BuildCounterGuard(key string) kv.Operation { return kv.AddOrCreate(key, 0, 0, math.MaxInt64) }

// ErrMissingMin reports a negative counter for which neither the file nor an existing row has a min.
var ErrMissingMin = errors.New("a new counter with a negative value needs a min")

func (i *importer) checkDefinition(existing *kv.Row, record *rowfile.Record) error {
	put := i.buildPut(record)
	if !existing.Exists() && put.Number < put.Min {
		return fmt.Errorf("%w: key %q does not exist, and has counter %d", ErrMissingMin, put.Key, put.Number)
	}
	return CheckRedefinition(existing, &put)
}

// ErrPossibleRepeat reports an import that may repeat an earlier one, and needs an ID to show that it does not.
var ErrPossibleRepeat = errors.New("this may repeat an earlier import")

// checkOverwrite also refuses to undo additions unless the import has a new ID. A repeat looks like a new import
// if one row of its file has changed.
func (i *importer) checkOverwrite(existing *kv.Row, record *rowfile.Record) error {
	put := &record.Operation
	if err := i.checkDefinition(existing, record); err != nil && !i.options.Redefine {
		return err
	}
	if !i.hasNewID() && hasAdditions(existing) && (put.Kind != kv.OperationPutCounter || put.Number != existing.Counter) {
		return fmt.Errorf("%w: key %q has had additions since it was last set, and the file would undo them", ErrPossibleRepeat, put.Key)
	}
	return nil
}

// hasAdditions reports whether row has had an addition since its last put or change of bounds, or was created by one and has had neither.
func hasAdditions(row *kv.Row) bool {
	return row.Version.DeltaCount > 0 || row.CreationTimestamp != 0 && row.CreationTimestamp == row.Version.Timestamp
}

// checkStatedDefaults fails unless existing has the default bounds that record states.
func checkStatedDefaults(existing *kv.Row, record *rowfile.Record) error {
	statesMin, statesMax := getStatedDefaults(record)
	if put := &record.Operation; existing.Kind == kv.RowCounter && (statesMin && existing.Min != put.Min || statesMax && existing.Max != put.Max) {
		return fmt.Errorf("%w: key %q has other bounds than the file, and the earlier release did not record whether its file had them", ErrPossibleRepeat, put.Key)
	}
	return nil
}

// checkExistingRows applies check to every record of source and its current row, except in the batches that an interrupted import has finished.
func (i *importer) checkExistingRows(ctx context.Context, source *Source, check func(*kv.Row, *rowfile.Record) error) error {
	var lineErrors sharedErrorList
	err := visitBatches(ctx, source, i.client.GetShardCount(), i.batchPrefix, func(ctx context.Context, b *importBatch) error {
		if isFinished, err := i.isBatchFinished(ctx, b); isFinished || err != nil {
			return err
		}
		rows, err := i.readRows(ctx, b.records)
		if err != nil {
			return err
		}
		for index := range rows {
			if err := check(&rows[index], &b.records[index]); err != nil {
				_ = lineErrors.addError(&rowfile.LineError{Line: b.records[index].Line, Err: err})
			}
		}
		return nil
	})
	return cmp.Or(err, lineErrors.list.GetError())
}
