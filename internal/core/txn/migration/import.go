package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// pullTimeout, plus the vote delay, is the time after which another replica is asked. A late answer is still accepted.
	pullTimeout = 500 * time.Millisecond
	// followerRetryInterval is the period in which a target that gets its rows from the source's leader asks the followers again.
	followerRetryInterval = time.Second
	// pollInterval follows an answer without progress.
	pollInterval = 20 * time.Millisecond
	// outboxBytesPerSecond is the rate at which a target reads the outbox before format.FeatureSourceSizedAnswers, as far as env.MaxPageBytes allows.
	outboxBytesPerSecond = 6 << 20
)

// importState is what a target's leader does not log.
type importState struct {
	// failureCount selects the next replica of the source after each pull that had no answer or protocol.PullUnavailable.
	failureCount          int
	isPulling             bool
	nextFollowerRetryTime time.Duration
	// pullTime is that of the last pull. pullInterval preceded the last pull that did not overlap a log round.
	pullTime, pullInterval time.Duration
}

// handleOffer begins the import of migration, or tells its source that it has ended. The source repeats an offer that has no answer.
func (m *Migrator) handleOffer(from wire.Address, migration *protocol.Migration) {
	record := m.current
	isNew := migration.ID > record.LastID || mutation.IsActive("ended-import-begins-again")
	mayImport := isNew && m.ownership.Role == protocol.RoleActive && *migration.Slots.ExcludeSlots(m.ownership.Slots) == *migration.Slots
	switch {
	case migration.Target != m.Shard || migration.Source != from.GetShard() || m.checkReadiness() != nil || m.ownership.Role == protocol.RoleJoining:
	case !m.Shards.HasShard(migration.Source):
	case record.Phase == protocol.MigrationImporting && record.Migration.IsSameAs(migration):
		if !record.Cursor.HasAllRows {
			break
		}
		// The sender leads the source, and only its pulls let it freeze or throttle the slots.
		if !mutation.IsActive("outbox-pulls-stay-with-a-follower") {
			m.failureCount = from.GetReplica() + keyspace.ReplicaCount - m.Peers.GetLeader(migration.Source).GetReplica()
		}
		// A source sends an offer as soon as it has released the slots.
		if !m.isPulling {
			m.nextStepTime = m.Now
		}
	case mayImport && (record.Phase == protocol.MigrationIdle || record.Phase == protocol.MigrationPurging && mutation.IsActive("import-over-old-rows")):
		m.importState = importState{}
		m.logCopyStart(protocol.MigrationRecord{LastID: migration.ID, Phase: protocol.MigrationImporting, Migration: *migration})
	case mayImport && record.Phase == protocol.MigrationPurging:
	default:
		// Two sources that offer each other their slots would otherwise wait forever.
		if isNew {
			record.LastID = migration.ID
			m.logStep(record)
		}
		m.Log.SendAfterBatch(from, (&protocol.SlotOffer{Migration: *migration, IsEnded: true}).AppendMessage(nil), 0)
	}
}

// sendPull asks a follower for rows, which spares the source's leader, and that leader for the outbox, whose end it has first.
func (m *Migrator) sendPull() {
	if m.isPulling {
		m.failureCount++
	}
	migration, cursor := &m.current.Migration, m.current.Cursor
	replica := m.Peers.GetLeader(m.ReserveShard(migration.Source)).GetReplica() + m.failureCount
	if !cursor.HasAllRows {
		replica++
	}
	if m.stepBatch == 0 {
		m.pullInterval = m.Now - m.pullTime
	}
	pull := protocol.SlotPull{ID: migration.ID, SourceEpoch: migration.SourceEpoch, Cursor: cursor, ByteLimit: m.getPullBytes()}
	m.SendMessage(wire.GetNodeAddress(migration.Source, replica%keyspace.ReplicaCount), pull.AppendMessage(m.Scratch[:0]))
	m.isPulling, m.pullTime, m.nextStepTime = true, m.Now, m.Now+pullTimeout+m.Peers.GetVoteDelay()
	if !m.Shards.HasShard(migration.Source) {
		m.endImport()
	}
}

// getPullBytes grows with the interval between pulls of the outbox while the source may run a release that never exceeds SlotPull.ByteLimit.
func (m *Migrator) getPullBytes() int {
	isSizedBySource := m.Log.GetFormatVersion().Supports(format.FeatureSourceSizedAnswers) || mutation.IsActive("pulls-from-an-old-source-stay-small")
	if isSizedBySource || !m.current.Cursor.HasAllRows || m.Options.StagedChunkBytes != 0 {
		return m.getStepBytes()
	}
	return max(m.getStepBytes(), int(min(m.pullInterval.Seconds()*outboxBytesPerSecond, env.MaxPageBytes)))
}

// handleData ignores an answer that does not continue at the current cursor.
func (m *Migrator) handleData(from wire.Address, data *protocol.SlotData) {
	record := m.current
	isCurrent := record.Migration.IsSameAs(&protocol.Migration{ID: data.ID, Source: from.GetShard(), SourceEpoch: data.SourceEpoch})
	if record.Phase != protocol.MigrationImporting || !isCurrent || m.verification != nil || data.Cursor != record.Cursor && !mutation.IsActive("import-accepts-any-cursor") {
		return
	}
	if m.isErasingImport() {
		return
	}
	if m.isPulling, m.nextStepTime = false, m.Now+pollInterval; data.Status != protocol.PullUnavailable {
		m.answerTime = m.Now
	}
	//exhaustive:enforce
	switch data.Status {
	case protocol.PullServed:
		lastRecordOffset, isValid := checkRowRecords(record.Migration.Slots, data.Records)
		if !isValid {
			m.Counters.MalformedMessages++
			return
		}
		if data.NextCursor.HasAllRows != record.Cursor.HasAllRows {
			m.failureCount = 0
		} else if !record.Cursor.HasAllRows {
			m.returnToFollowers(from)
		}
		// One entry must have both the rows and the cursor.
		m.current.Cursor, m.nextStepTime = data.NextCursor, m.Now
		// A source that exceeds the limit of the pull needs the full rate too. The next pull then overlaps the log round,
		// except the first of the outbox, which can make the source freeze the slots.
		isUrgent, hasUnappliedStep := lastRecordOffset >= 2*m.getStepBytes() || !record.Cursor.HasAllRows && separatesHotSlots(m.Shards, &record.Migration), m.stepBatch != 0
		if m.pacedBytes = len(data.Records); isUrgent {
			m.pacedBytes = 0
		}
		if m.logRecords(append(m.current.AppendRecord(nil), data.Records...)); data.Handover != nil {
			m.adoptSlots(data.Handover)
		} else if isUrgent && !hasUnappliedStep && data.NextCursor.HasAllRows == record.Cursor.HasAllRows {
			m.sendPull()
		}
	case protocol.PullUnavailable:
		m.failureCount++
	case protocol.PullCanceled:
		m.endImport()
	case protocol.PullCaughtUp:
	}
}

// returnToFollowers follows a page of rows from sender. The followers of an overloaded source apply its export late,
// and its leader would serve all further pages far more slowly.
func (m *Migrator) returnToFollowers(sender wire.Address) {
	if sender == m.Peers.GetLeader(sender.GetShard()) && m.Now >= m.nextFollowerRetryTime && !mutation.IsActive("late-followers-leave-the-copy-to-the-leader") {
		m.failureCount, m.nextFollowerRetryTime = 0, m.Now+followerRetryInterval
	}
}

// endImport follows the end of the source's export without a handover.
func (m *Migrator) endImport() {
	if migration := &m.current.Migration; isReleasedIn(m.ownership.Map, migration) {
		// The source has purged the slots after an adoption that this shard has lost.
		m.adoptSlots(&protocol.Handover{HoldClocks: m.Expirer.ReadSlotClocks(migration.Slots)})
	} else {
		m.beginPurge()
	}
}

// selectOlderSlots returns the slots of migration for which shards has neither its release nor a later one.
func selectOlderSlots(shards keyspace.Map, migration *protocol.Migration) *keyspace.SlotSet {
	return keyspace.SelectSlots(func(slot keyspace.Slot) bool {
		return migration.Slots.ContainsSlot(slot) && shards.GetSlotVersion(slot) < migration.ID
	})
}

func isReleasedIn(shards keyspace.Map, migration *protocol.Migration) bool {
	return selectOlderSlots(shards, migration).CountSlots() == 0
}

// adoptSlots ends an import whose last rows are logged. The shard serves the slots once the open batch is applied.
func (m *Migrator) adoptSlots(handover *protocol.Handover) {
	migration, o := m.current.Migration, &m.ownership
	// Only after an accepted loss can the map already have this migration, or a later one.
	if adopted, err := o.Map.WithMigration(migration.ID, selectOlderSlots(o.Map, &migration), m.Shard); err == nil {
		o.Map = adopted
	}
	adoptedSlots := migration.Slots.ExcludeSlots(migration.Slots.ExcludeSlots(o.Map.GetShardSlots(m.Shard)))
	o.Slots, o.HoldClockOffsets = o.Slots.IncludeSlots(adoptedSlots), m.Expirer.ContinueSlotClocks(adoptedSlots, handover.HoldClocks)
	m.raiseWatermarks(handover.Watermarks)
	if m.logOwnership(); m.current.HasForeignRows || *adoptedSlots != *migration.Slots {
		m.beginPurge()
	} else {
		m.logStep(protocol.MigrationRecord{LastID: m.current.LastID})
	}
}

// checkRowRecords reports whether records has only puts and deletes of keys in slots. Anything else could overwrite the
// shard's own rows, or stop every replica that applies it.
func checkRowRecords(slots *keyspace.SlotSet, records []byte) (lastRecordOffset int, isValid bool) {
	r := codec.NewReader(records)
	for r.HasMore() {
		lastRecordOffset = len(records) - r.CountRemainingBytes()
		kind, key := protocol.RecordKind(r.ReadUint8()), r.ReadString()
		if kind != protocol.RecordPutRow && kind != protocol.RecordDeleteRow || key == "" || key >= rowstore.KeyLimit || !slots.ContainsKey(key) {
			return 0, false
		}
		if kind == protocol.RecordPutRow {
			r.ReadBytes()
		}
	}
	return lastRecordOffset, r.Finish() == nil
}
