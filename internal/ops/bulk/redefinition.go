package bulk

import (
	"context"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// ErrRedefinition is wrapped by the errors of CheckRedefinition.
var ErrRedefinition = errors.New("the write would redefine a row")

// CheckRedefinition fails if put would change the kind of the existing row, or replace one of its
// bounds by a default. hasMin and hasMax are false for a bound of put that the user did not give.
func CheckRedefinition(existing *kv.Row, put *kv.Operation, hasMin, hasMax bool) error {
	var change string
	switch isCounter := existing.Kind == kv.RowCounter; {
	case isCounter && put.Kind == kv.OperationPut:
		change = "is a counter, and would become a bytes row"
	case existing.Kind == kv.RowBytes && put.Kind == kv.OperationPutCounter:
		change = "is a bytes row, and would become a counter"
	case isCounter && !hasMin && existing.Min != put.Min:
		change = fmt.Sprintf("would lose its min of %d", existing.Min)
	case isCounter && !hasMax && existing.Max != put.Max:
		change = fmt.Sprintf("would lose its max of %d", existing.Max)
	default:
		return nil
	}
	return fmt.Errorf("%w: key %q %s", ErrRedefinition, put.Key, change)
}

// checkRedefinitions applies CheckRedefinition to every record of source.
func (i *importer) checkRedefinitions(ctx context.Context, source *Source) error {
	return i.visitBatches(ctx, source, func(ctx context.Context, b *importBatch) error {
		rows, err := i.readRows(ctx, b.records)
		if err != nil {
			return err
		}
		for index := range rows {
			record := &b.records[index]
			if err := CheckRedefinition(&rows[index], &record.Operation, record.HasMin, record.HasMax); err != nil {
				return &rowfile.LineError{Line: record.Line, Err: err}
			}
		}
		return nil
	})
}
