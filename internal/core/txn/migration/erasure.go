package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// An outbox and the rows of an import have values that clients have since deleted or replaced. With Options.ErasureTime their age
// is limited: a source cancels its export, and a target that gets no answer erases its rows. See journal/erasure.md.

const (
	// copyAgeDivisor leaves the rest of Options.ErasureTime to the purge, and to the rewrite of the files.
	copyAgeDivisor = 12
	// minSourceSilence lets a target ask each replica of its source twice. One that answers ends an old import itself.
	minSourceSilence = 3 * time.Second
)

// erasureState is not logged.
type erasureState struct {
	// copyStartTime is the time since which the shard has kept its outbox or its imported rows.
	copyStartTime time.Duration
	// answerTime is that of the last answer of the source, or of the start of the import or the term.
	answerTime time.Duration
	// hasExpiredExport lasts from the cancellation of an export for its age until a release.
	hasExpiredExport bool
}

// continueCopyAge begins a term. Without a logged time, or with one from a clock that is ahead, the age starts again.
func (m *Migrator) continueCopyAge() {
	m.copyStartTime, m.answerTime = m.Now, m.Now
	if startTime, now := m.Applied.StartTime, m.GetUnixMilliseconds(); startTime != 0 && startTime < now {
		m.copyStartTime -= time.Duration(min(now-startTime, uint64(m.Options.ErasureTime.Milliseconds()))) * time.Millisecond
	}
}

// logCopyStart is logStep for a record with an empty outbox, or without imported rows.
func (m *Migrator) logCopyStart(record protocol.MigrationRecord) {
	m.copyStartTime, m.answerTime = m.Now, m.Now
	if m.logStep(record); m.Log.GetFormatVersion().Supports(format.FeatureMigrationTime) {
		m.logRecords(protocol.AppendTimeRecord(nil, protocol.RecordMigrationTime, m.GetUnixMilliseconds()))
	}
}

func (m *Migrator) isCopyTooOld() bool {
	return m.Options.ErasureTime > 0 && m.Now-m.copyStartTime >= m.Options.ErasureTime/copyAgeDivisor
}

// mustEraseImport is false if the source may have purged its rows, after an adoption that this shard has lost.
func (m *Migrator) mustEraseImport() bool {
	return m.isCopyTooOld() && m.Now-m.answerTime >= minSourceSilence && !isReleasedIn(m.ownership.Map, &m.current.Migration) &&
		!mutation.IsActive("import-outlives-erasure-time")
}

// beginImportErasure starts the import again, because the source may have released the slots, and then keeps their rows and its outbox.
// The cursor is reset first. So the next leader may continue over the remaining rows, which the outbox corrects.
func (m *Migrator) beginImportErasure() {
	record := m.current
	if !mutation.IsActive("erased-import-keeps-its-cursor") {
		record.Cursor = protocol.ImportCursor{}
	}
	m.importState, m.remainingRanges = importState{}, []rowstore.Range{{EndKey: rowstore.KeyLimit, Slots: record.Migration.Slots}}
	m.logStep(record)
}

// isErasingImport requires protocol.MigrationImporting.
func (m *Migrator) isErasingImport() bool { return m.remainingRanges != nil }
