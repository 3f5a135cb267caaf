package bulk

import (
	"context"
	"fmt"
	"sync"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// newOverwriteCheck returns checkOverwrite, extended to a counter with additions whose value the file leaves unchanged.
// The put still replaces that counter, so an active hold could no longer return its units.
func (i *importer) newOverwriteCheck(ctx context.Context) func(*kv.Row, *rowfile.Record) error {
	getHeldKeys := sync.OnceValues(func() (map[string]bool, error) { return i.readHeldKeys(ctx) })
	return func(existing *kv.Row, record *rowfile.Record) error {
		if err := i.checkOverwrite(existing, record); err != nil || i.hasNewID() || !hasAdditions(existing) {
			return err
		}
		key := record.Operation.Key
		switch isHeld, err := getHeldKeys(); {
		case err != nil:
			return fmt.Errorf("%w: key %q has had additions, and its active holds cannot be listed: %w", ErrPossibleRepeat, key, err)
		case isHeld[key]:
			return fmt.Errorf("%w: key %q has an active hold, whose units would be lost", ErrPossibleRepeat, key)
		}
		return nil
	}
}

func (i *importer) readHeldKeys(ctx context.Context) (map[string]bool, error) {
	snapshot, err := i.client.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	isHeld := map[string]bool{}
	err = snapshot.VisitHolds(ctx, func(hold *kv.ActiveHold) error {
		for index := range hold.Reversal {
			isHeld[hold.Reversal[index].Key] = true
		}
		return nil
	})
	return isHeld, err
}
