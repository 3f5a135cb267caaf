package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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

// checkRedefinitions applies CheckRedefinition to every record of source.
func (i *importer) checkRedefinitions(ctx context.Context, source *Source) error {
	var lineErrors sharedErrorList
	err := i.visitBatches(ctx, source, func(ctx context.Context, b *importBatch) error {
		rows, err := i.readRows(ctx, b.records)
		if err != nil {
			return err
		}
		for index := range rows {
			put := i.buildPut(&b.records[index])
			if err := CheckRedefinition(&rows[index], &put); err != nil {
				_ = lineErrors.addError(&rowfile.LineError{Line: b.records[index].Line, Err: err})
			}
		}
		return nil
	})
	return cmp.Or(err, lineErrors.list.GetError())
}
