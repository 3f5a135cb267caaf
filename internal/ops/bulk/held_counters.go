package bulk

import (
	"context"
	"fmt"
	"sync"

	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// newOverwriteCheck returns checkOverwrite, extended to every counter with an active hold.
// Even a put of the same value replaces that counter, so the hold could no longer return its units.
func (i *importer) newOverwriteCheck(ctx context.Context) func(*kv.Row, *rowfile.Record) error {
	getHeldKeys := sync.OnceValues(func() (map[string]bool, error) { return i.readHeldKeys(ctx) })
	return func(existing *kv.Row, record *rowfile.Record) error {
		if err := i.checkOverwrite(existing, record); err != nil || i.hasNewID() || !mayHaveHold(existing) {
			return err
		}
		key := record.Operation.Key
		switch isHeld, err := getHeldKeys(); {
		case err != nil:
			return fmt.Errorf("the active holds of key %q cannot be listed: %w", key, err)
		case isHeld[key]:
			return fmt.Errorf("%w: key %q has an active hold, whose units would be lost", ErrPossibleRepeat, key)
		}
		return nil
	}
}

// mayHaveHold reports whether row has changed since the put that last replaced it, or was created by an addition.
// A change of bounds or an update resets DeltaCount, but keeps the holds and sets CreationTimestamp.
func mayHaveHold(row *kv.Row) bool { return row.Version.DeltaCount > 0 || row.CreationTimestamp != 0 }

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
