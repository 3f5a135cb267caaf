package migration

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// maxOutboxBytes is the size at which a source cancels its migration, so that an unreachable target cannot fill its disk.
const maxOutboxBytes = 1 << 30

var (
	// ErrBusy is wrapped by the error of a shard that has another migration. The call can succeed later.
	ErrBusy = errors.New("the shard has another migration")
	// ErrSuperseded is wrapped by the error of a shard that will never begin a migration, or has ended it.
	ErrSuperseded = errors.New("the migration ID is used up")
)

// Migrator runs the migration of a shard during one term of its leader. It has at most one step in the log.
type Migrator struct {
	*env.Environment
	rows    rowstore.Scanner
	log     *batchlog.Log
	peers   *peer.Table
	pacer   *flow.BulkPacer
	applied *State

	// current includes the open batch.
	current protocol.MigrationRecord
	// stepBatch, unless it is 0, has the last step, which was logged at stepTime.
	stepBatch uint64
	stepTime  time.Duration
	// nextStepTime is that of the next pull or page. It is env.Never while the store reads a page.
	nextStepTime time.Duration
	importState
	purgeState
}

// NewMigrator returns the migrator of a leader that begins its term with applied.
func NewMigrator(e *env.Environment, rows rowstore.Scanner, log *batchlog.Log, peers *peer.Table, pacer *flow.BulkPacer, applied *State) *Migrator {
	return &Migrator{Environment: e, rows: rows, log: log, peers: peers, pacer: pacer, applied: applied, current: applied.MigrationRecord}
}

// BeginMigration logs the export or the import of migration, unless the shard already has it. Only the applied State shows
// that the call has had an effect, so the caller repeats it until then.
func (m *Migrator) BeginMigration(migration protocol.Migration) error {
	if err := m.checkFormat(); err != nil {
		return err
	}
	switch current := m.current.Migration; {
	case m.current.Phase != protocol.MigrationIdle && current.ID == migration.ID:
		if current.Source != migration.Source || current.Target != migration.Target || *current.Slots != *migration.Slots {
			return fmt.Errorf("migration %d gives the slots %v from shard %d to shard %d, expected a new ID for another migration", current.ID, current.Slots, current.Source, current.Target)
		}
		return nil
	case migration.ID <= m.current.LastID && !mutation.IsActive("canceled-migration-begins"):
		return fmt.Errorf("%w: ID is %d, expected more than %d", ErrSuperseded, migration.ID, m.current.LastID)
	case m.current.Phase != protocol.MigrationIdle:
		return fmt.Errorf("%w, with ID %d", ErrBusy, current.ID)
	}
	phase, err := m.validateMigration(&migration)
	if err == nil {
		m.importState, m.purgeState = importState{}, purgeState{}
		m.logStep(protocol.MigrationRecord{LastID: migration.ID, Phase: phase, Migration: migration})
	}
	return err
}

// validateMigration returns the first phase of this shard in migration.
func (m *Migrator) validateMigration(migration *protocol.Migration) (protocol.MigrationPhase, error) {
	isSource := migration.Source == m.Shard
	if isSource == (migration.Target == m.Shard) || int(migration.Source) >= m.Shards.GetShardCount() {
		return 0, fmt.Errorf("migration %d is from shard %d to shard %d, expected shard %d and another one below %d",
			migration.ID, migration.Source, migration.Target, m.Shard, m.Shards.GetShardCount())
	}
	if _, err := m.Shards.WithMigration(migration.ID, migration.Slots, migration.Target); err != nil {
		return 0, err
	}
	// A map is only a hint for the slots of other shards, so a target checks only that it owns none.
	for slot := range migration.Slots.IterateSlots() {
		if m.OwnedSlots.ContainsSlot(slot) != isSource {
			return 0, fmt.Errorf("slot %d belongs to shard %d, expected the source %d", slot, m.Shards.GetSlotShard(slot), migration.Source)
		}
	}
	if isSource {
		return protocol.MigrationExporting, nil
	}
	return protocol.MigrationImporting, nil
}

// CancelMigration makes the source of migration end it, or never begin it. The target learns that from its next pull.
func (m *Migrator) CancelMigration(migration protocol.Migration) error {
	if migration.Source != m.Shard {
		return fmt.Errorf("shard %d cannot cancel migration %d, whose source is shard %d", m.Shard, migration.ID, migration.Source)
	}
	if err := m.checkFormat(); err != nil {
		return err
	}
	record := m.current
	if record.LastID = max(record.LastID, migration.ID); record.Phase == protocol.MigrationExporting && record.Migration.ID == migration.ID {
		record.Phase = protocol.MigrationPurging
	}
	if record != m.current {
		m.logStep(record)
	}
	return nil
}

func (m *Migrator) checkFormat() error {
	if version := m.log.GetFormatVersion(); !version.Supports(format.FeatureMigrations) {
		return fmt.Errorf("shard %d has format %d, and a migration needs format %d; finalize the upgrade first", m.Shard, version, format.FeatureMigrations)
	}
	return nil
}

// logStep replaces the shard's record. The next step waits until that is applied.
func (m *Migrator) logStep(record protocol.MigrationRecord) {
	m.current = record
	m.logRecords(record.AppendRecord(nil))
}

// logRecords adds records, which are not empty, to the open batch as a step.
func (m *Migrator) logRecords(records []byte) {
	m.log.AddStateRecord(records)
	m.log.ScheduleBatch(0)
	m.stepBatch, m.stepTime = m.log.GetOpenSequence(), m.Now
	m.log.SealIfFull()
}

func (m *Migrator) getStepBytes() int {
	return cmp.Or(m.Options.StagedChunkBytes, m.pacer.GetChunkBytes())
}

// GetNextDeadline returns env.Never while a step is in the log, whose progress causes the next call of AdvanceMigration.
func (m *Migrator) GetNextDeadline() time.Duration {
	if m.stepBatch != 0 || m.current.Phase == protocol.MigrationIdle || m.current.Phase == protocol.MigrationExporting {
		return env.Never
	}
	return m.nextStepTime
}

// AdvanceMigration begins the next step if it is due.
func (m *Migrator) AdvanceMigration() {
	if m.stepBatch != 0 && m.log.IsApplied(m.stepBatch) {
		// A target that reads the outbox does not pause, because it must outpace the source's writes.
		if m.stepBatch = 0; m.current.Phase != protocol.MigrationImporting || !m.current.Cursor.HasAllRows {
			m.nextStepTime = max(m.nextStepTime, m.Now+m.pacer.GetChunkPause(m.Now, m.Now-m.stepTime))
		}
	}
	switch {
	case m.current.Phase == protocol.MigrationExporting && m.applied.OutboxBytes >= maxOutboxBytes && m.applied.Migration.ID == m.current.Migration.ID:
		m.beginPurge()
	case m.Now < m.GetNextDeadline():
	case m.current.Phase == protocol.MigrationImporting:
		m.sendPull()
	default:
		m.purgePage()
	}
}
