package migration

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// maxOutboxBytes is the size at which a source cancels its migration, so that an unreachable target cannot fill its disk.
	// 5,000 purchases a second on the migrating slots reach it in 100 minutes. The next export then has half as many slots.
	maxOutboxBytes = 8 << 30
	// offerInterval is the period of a source's offers. After the release, they also ask for the target's confirmation.
	offerInterval = 100 * time.Millisecond
	// A target has caught up for caughtUpDuration after a pull within its limit, or maxCaughtUpBytes, of the end of the outbox.
	// The slots pause until it has pulled that rest, so with the small pulls of a test, maxCaughtUpPullCount bounds it too.
	maxCaughtUpBytes     = 256 << 10
	maxCaughtUpPullCount = 64
	caughtUpDuration     = 100 * time.Millisecond
	// A drain fails after minDrainTimeout or drainVoteCount vote delays without a write to its slots. That timeout grows by its first value
	// after each drainFailuresPerIncrease failures, so that slow transactions cannot prevent a release. A drain lasts at most
	// maxDrainTimeoutFactor times that first value.
	minDrainTimeout                                 = 200 * time.Millisecond
	drainVoteCount                                  = 4
	drainFailuresPerIncrease, maxDrainTimeoutFactor = 4, 8
	// refusalInterval is the period of Dependencies.RefuseFrozenRequests, whose wounds may be lost.
	refusalInterval = 20 * time.Millisecond
	// freezeRetryDelay lets the requests that a failed drain has refused proceed.
	freezeRetryDelay = 500 * time.Millisecond
)

// exportState is what a source's leader does not log.
type exportState struct {
	// The slots may be frozen from nextFreezeTime until caughtUpEnd.
	nextFreezeTime, caughtUpEnd time.Duration
	// isFrozen is true from the freeze until a release or cancellation is applied, or the drain fails.
	isFrozen                       bool
	drainDeadline, nextRefusalTime time.Duration
	drainFailureCount              int
	// Each growth of the outbox beyond drainedOutboxBytes moves drainDeadline to drainTimeout later, up to maxDrainDeadline.
	drainTimeout, maxDrainDeadline time.Duration
	drainedOutboxBytes             uint64
	// usedKey is the last key that has delayed the drain.
	usedKey  string
	throttle writeThrottle
}

// beginExport logs the export of migration, unless the shard already has it.
func (m *Migrator) beginExport(migration protocol.Migration) error {
	switch current := &m.current.Migration; {
	case migration.Source != m.Shard || migration.Target == m.Shard || migration.Slots == nil:
		return fmt.Errorf("migration %d is from shard %d to shard %d, expected one with slots from shard %d to another", migration.ID, migration.Source, migration.Target, m.Shard)
	case m.current.Phase != protocol.MigrationIdle && current.ID == migration.ID && current.Target == migration.Target && *current.Slots == *migration.Slots:
		return nil
	case migration.ID <= m.current.LastID && !mutation.IsActive("canceled-migration-begins"):
		return fmt.Errorf("migration ID is %d, expected more than %d", migration.ID, m.current.LastID)
	case !m.mayExport():
		return fmt.Errorf("shard %d has another migration, with ID %d", m.Shard, current.ID)
	case !m.ownership.Slots.ContainsSlots(migration.Slots):
		return fmt.Errorf("shard %d does not own the slots %v", m.Shard, migration.Slots.ExcludeSlots(m.ownership.Slots))
	}
	if _, err := m.ownership.Map.WithMigration(migration.ID, migration.Slots, migration.Target); err != nil {
		return err
	}
	m.unfreezeSlots()
	migration.SourceEpoch, m.exportState = format.GetRecoveryEpoch(m.Term), exportState{}
	m.logCopyStart(protocol.MigrationRecord{LastID: migration.ID, Phase: protocol.MigrationExporting, Migration: migration, HasForeignRows: m.current.HasForeignRows})
	return nil
}

// cancelExport ends the export with id unless it is released, or keeps it from beginning. The target learns that from its next pull.
func (m *Migrator) cancelExport(id keyspace.MigrationID) {
	record := m.current
	mayCancel := record.Phase == protocol.MigrationExporting || record.Phase == protocol.MigrationReleased && mutation.IsActive("cancel-after-release")
	if record.LastID = max(record.LastID, id); mayCancel && record.Migration.ID == id {
		record.Phase, record.Handover = protocol.MigrationPurging, nil
	}
	if record != m.current {
		m.logStep(record)
	}
}

// ObservePull receives each valid pull that reaches this leader, with its PullServer.GetAnswerBytes.
func (m *Migrator) ObservePull(pull *protocol.SlotPull, answerBytes int) {
	if !m.Applied.isSourceOf(pull) || !pull.Cursor.HasAllRows {
		return
	}
	maxBacklogBytes := max(answerBytes, maxCaughtUpPullCount*min(answerBytes, maxCaughtUpBytes/maxCaughtUpPullCount))
	isCaughtUp := pull.Cursor.OutboxOffset+uint64(maxBacklogBytes) >= m.Applied.OutboxBytes
	if m.throttle.recordPull(m.Now, pull, m.Applied.OutboxBytes, isCaughtUp); isCaughtUp {
		m.caughtUpEnd = m.Now + caughtUpDuration
	}
}

// advanceExport requires that the current record is applied.
func (m *Migrator) advanceExport() {
	migration := &m.current.Migration
	if m.Now >= m.nextStepTime {
		m.nextStepTime = m.Now + offerInterval
		m.sendToReplicas(migration.Target, (&protocol.SlotOffer{Migration: *migration}).AppendMessage(nil))
	}
	switch {
	case !m.Shards.HasShard(migration.Target):
		m.beginPurge()
	case m.current.Phase == protocol.MigrationReleased:
		m.hasExpiredExport = false
	case m.Applied.OutboxBytes >= maxOutboxBytes:
		m.maxExportSlotCount = (migration.Slots.CountSlots() + 1) / 2
		m.beginPurge()
	case m.Applied.OutboxBytes > 0 && m.isCopyTooOld() && !mutation.IsActive("outbox-outlives-erasure-time"):
		m.hasExpiredExport = true
		m.beginPurge()
	case m.isFrozen:
		m.advanceDrain()
	// An armed cut would fail. A holder in doubt would outlast the drain.
	case m.Now >= m.nextFreezeTime && m.Now < m.caughtUpEnd && !m.Cuts.HasArmedCuts() && !m.Options.DisableReleases:
		if _, isInDoubt := m.Locks.FindUsedKey(migration.Slots, ""); isInDoubt {
			m.nextFreezeTime = m.Now + freezeRetryDelay
			return
		}
		timeoutFactor := min(1+m.drainFailureCount/drainFailuresPerIncrease, maxDrainTimeoutFactor)
		baseTimeout := max(minDrainTimeout, drainVoteCount*m.Peers.GetVoteDelay())
		m.drainTimeout, m.maxDrainDeadline = time.Duration(timeoutFactor)*baseTimeout, m.Now+maxDrainTimeoutFactor*baseTimeout
		m.drainDeadline, m.drainedOutboxBytes = m.Now+m.drainTimeout, m.Applied.OutboxBytes
		m.isFrozen, m.nextRefusalTime = true, m.Now
		m.SetFrozenSlots(migration.Slots)
		m.advanceDrain()
	case m.throttle.isExceeded(m.Now, m.Applied.OutboxBytes):
		m.SetFrozenSlots(migration.Slots)
	default:
		m.SetFrozenSlots(nil)
	}
}

// advanceDrain releases the frozen slots once no request uses their rows, and the store has all their writes.
func (m *Migrator) advanceDrain() {
	if m.Now >= m.nextRefusalTime {
		m.nextRefusalTime = m.Now + refusalInterval
		m.RefuseFrozenRequests()
	}
	// The holders on an overloaded shard finish slowly, and a new drain would have as many.
	if m.Applied.OutboxBytes > m.drainedOutboxBytes && !mutation.IsActive("drain-ignores-its-progress") {
		m.drainDeadline, m.drainedOutboxBytes = min(m.Now+m.drainTimeout, m.maxDrainDeadline), m.Applied.OutboxBytes
	}
	var isInDoubt bool
	switch m.usedKey, isInDoubt = m.Locks.FindUsedKey(m.current.Migration.Slots, m.usedKey); {
	case m.usedKey == "" || mutation.IsActive("release-without-drain"):
		m.releaseSlots()
	case isInDoubt || m.Now >= m.drainDeadline:
		m.drainFailureCount, m.nextFreezeTime = m.drainFailureCount+1, m.Now+freezeRetryDelay
		m.unfreezeSlots()
	}
}

func (m *Migrator) unfreezeSlots() {
	m.isFrozen = false
	m.SetFrozenSlots(nil)
}

// releaseSlots leaves the slots frozen. Once its batch is applied, they belong to the target.
func (m *Migrator) releaseSlots() {
	record, migration := m.current, m.current.Migration
	released, err := m.ownership.Map.WithMigration(migration.ID, migration.Slots, migration.Target)
	if err != nil {
		panic(fmt.Sprintf("release the slots of migration %d: %v", migration.ID, err))
	}
	if !mutation.IsActive("release-keeps-contended-entries") {
		// The slots could return while such an entry still has its row.
		m.Locks.ForgetContention(migration.Slots)
	}
	m.maxExportSlotCount = min(2*m.maxExportSlotCount, keyspace.SlotCount)
	record.Phase, record.HasForeignRows = protocol.MigrationReleased, true
	record.Handover = &protocol.Handover{Watermarks: m.getWatermarks(), HoldClocks: m.Expirer.ReadSlotClocks(migration.Slots)}
	if mutation.IsActive("handover-omits-clock") {
		record.Handover.Clock = 0
	}
	if mutation.IsActive("handover-omits-min-id-time") {
		record.Handover.MinIDTime = 0
	}
	m.ownership.Map, m.ownership.Slots = released, m.ownership.Slots.ExcludeSlots(migration.Slots)
	m.logOwnership()
	m.logStep(record)
	if mutation.IsActive("unfreeze-after-release-proposal") {
		m.unfreezeSlots()
	}
	if mutation.IsActive("handover-precedes-applied-release") {
		cursor := protocol.ImportCursor{HasAllRows: true, OutboxOffset: m.Applied.OutboxBytes}
		data := protocol.SlotData{ID: migration.ID, SourceEpoch: migration.SourceEpoch, Cursor: cursor, NextCursor: cursor, Handover: record.Handover}
		m.sendToReplicas(migration.Target, data.AppendMessage(nil))
	}
}

// handleOfferEnd purges released slots, and cancels any other export.
func (m *Migrator) handleOfferEnd(migration *protocol.Migration) {
	isSource := m.current.Phase == protocol.MigrationExporting || m.current.Phase == protocol.MigrationReleased
	if isSource && m.current.Migration.IsSameAs(migration) && m.verification == nil {
		m.beginPurge()
	}
}
