package txn

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// ErrNotServing is the error of a call that needs the shard's leader.
var ErrNotServing = errors.New("this replica is not the serving leader")

// BeginMigration is migration.Migrator.BeginMigration.
func (e *Engine) BeginMigration(now time.Duration, m protocol.Migration) error {
	if e.env.Now = now; e.leader == nil {
		return ErrNotServing
	}
	return e.leader.migrator.BeginMigration(m)
}

// CancelMigration is migration.Migrator.CancelMigration.
func (e *Engine) CancelMigration(now time.Duration, m protocol.Migration) error {
	if e.env.Now = now; e.leader == nil {
		return ErrNotServing
	}
	return e.leader.migrator.CancelMigration(m)
}

// GetMigrationState returns the state as of the last Apply.
func (e *Engine) GetMigrationState() migration.State { return e.state.migration }

// updateVisibleSlots follows each change of the applied state.
func (e *Engine) updateVisibleSlots() {
	if e.env.VisibleSlots = nil; e.state.migration.MayHaveForeignRows() && !mutation.IsActive("imported-rows-are-visible") {
		e.env.VisibleSlots = e.env.OwnedSlots
	}
}
