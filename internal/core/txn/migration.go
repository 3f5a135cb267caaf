package txn

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
)

// ErrNotServing is the error of a call that needs the shard's leader.
var ErrNotServing = errors.New("this replica is not the serving leader")

// ExecuteShardCommand logs a step of package reshard. After any error, a later step may repeat or replace it.
func (e *Engine) ExecuteShardCommand(now time.Duration, command *ShardCommand) error {
	if e.env.Now = now; e.leader == nil {
		return ErrNotServing
	}
	return e.leader.migrator.ExecuteCommand(command)
}

// GetShardReport returns nil on a replica that does not serve.
func (e *Engine) GetShardReport() *ShardReport {
	if e.leader == nil {
		return nil
	}
	return e.leader.migrator.GetReport()
}

// SetCPUShortage slows the copies and purges of a leader by shortagePercent, which is from 0 to 100.
func (e *Engine) SetCPUShortage(shortagePercent int) {
	if e.leader != nil {
		e.leader.migrator.CPUShortagePercent = shortagePercent
	}
}

// GetMigrationState returns the state as of the last Apply.
func (e *Engine) GetMigrationState() migration.State { return e.state.migration }

// followOwnership follows each change of the applied state.
func (e *Engine) followOwnership() {
	if ownership := e.state.migration.Ownership; ownership != e.followedOwnership {
		e.followedOwnership = ownership
		if e.env.SetOwnership(ownership.Map, ownership.Slots); e.leader != nil {
			e.leader.expirer.SetOwnership(ownership)
		}
	}
	if e.env.VisibleSlots = nil; e.state.migration.MayHaveForeignRows() && !mutation.IsActive("imported-rows-are-visible") {
		e.env.VisibleSlots = e.env.OwnedSlots
	}
}
