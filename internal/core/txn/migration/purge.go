package migration

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// A step deletes as many rows as would fill it with keys of usualKeyBytes, and at least minPurgedRowCount.
const usualKeyBytes, minPurgedRowCount = 32, 4

// purgeState is not logged. The next leader starts again, and passes the deleted rows.
type purgeState struct {
	// remainingRanges is nil before the first page.
	remainingRanges []rowstore.Range
}

// mayExport reports whether the shard is idle, or has only rows of other shards left to purge. The next purge then deletes
// those too, so a busy shard that gives slots to several others scans its rows once less for each. A series of exports would
// delay that purge without a limit, which Options.ErasureTime does not permit.
func (m *Migrator) mayExport() bool {
	return m.current.Phase == protocol.MigrationIdle || m.Options.ErasureTime == 0 &&
		m.current.Phase == protocol.MigrationPurging && len(m.remainingRanges) > 0 && (m.remainingRanges[0].Slots != nil || mutation.IsActive("export-over-old-outbox"))
}

func (m *Migrator) beginPurge() {
	record := m.current
	record.HasForeignRows = record.HasForeignRows || record.Phase == protocol.MigrationImporting
	record.Phase, record.Handover = protocol.MigrationPurging, nil
	m.logStep(record)
}

// listPurgeRanges returns the outbox, and the rows of the slots that the shard does not own. So no state of
// a migration can make a purge delete a row that the shard serves.
func (m *Migrator) listPurgeRanges() []rowstore.Range {
	ranges := []rowstore.Range{{StartKey: OutboxPrefix, EndKey: outboxEndKey}}
	if mutation.IsActive("purge-deletes-owned-rows") {
		return append(ranges, rowstore.Range{EndKey: rowstore.KeyLimit, Slots: m.current.Migration.Slots})
	}
	if m.current.HasForeignRows {
		foreignSlots := keyspace.SelectSlots(func(slot keyspace.Slot) bool { return !m.OwnedSlots.ContainsSlot(slot) })
		ranges = append(ranges, rowstore.Range{EndKey: rowstore.KeyLimit, Slots: foreignSlots})
	}
	return ranges
}

// purgePage logs the deletion of the next rows. The purge record is applied, so the store has all rows that the migration
// has written. The page may arrive after a step-down, and its deletions then go to a batch that is never proposed.
func (m *Migrator) purgePage() {
	if m.remainingRanges == nil {
		m.remainingRanges = m.listPurgeRanges()
	}
	selection := m.remainingRanges[0]
	// A step has only the keys of its page.
	selection.RowLimit, selection.ByteLimit, m.nextStepTime = min(max(m.getStepBytes()/usualKeyBytes, minPurgedRowCount), pageRowCount), env.MaxPageBytes, env.Never
	id, phase := m.current.Migration.ID, m.current.Phase
	m.Rows.BeginScan(selection, func(page rowstore.Page) {
		if m.current.Phase != phase || m.current.Migration.ID != id {
			return
		}
		var records []byte
		for _, row := range page.Rows {
			records = appendDeleteRecord(records, row.Key)
		}
		if m.nextStepTime, m.pacedBytes = m.Now, len(records); records != nil {
			m.logRecords(records)
		}
		if m.remainingRanges[0].StartKey = page.NextKey; page.NextKey == "" {
			m.remainingRanges = m.remainingRanges[1:]
		}
		switch {
		case len(m.remainingRanges) > 0:
		case phase == protocol.MigrationImporting:
			m.remainingRanges = nil
			m.logCopyStart(m.current)
		default:
			m.logStep(protocol.MigrationRecord{LastID: m.current.LastID})
		}
	})
}
