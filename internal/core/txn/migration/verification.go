package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// queryInterval is the period of a verification's queries to the shards that have not answered.
const queryInterval = 40 * time.Millisecond

// lostIDCount bounds the distance by which the ID of a migration that all its shards have lost exceeds every remaining one.
const lostIDCount = 1 << 10

// verification compares a shard's slots with the maps of all other shards, after an accepted loss. A lost release would give a slot
// two owners, and a lost adoption none. The other party of each has it in its map. Until all have answered, the shard serves nothing.
type verification struct {
	recoveryEpoch format.RecoveryEpoch
	nextStepTime  time.Duration
	// shards, watermarks and lastID are the merge of the shard's own and those of all answers.
	shards     keyspace.Map
	watermarks protocol.Watermarks
	lastID     keyspace.MigrationID
	// answeredEpochs has the membership epoch of each shard that has answered.
	answeredEpochs map[keyspace.ShardID]keyspace.MembershipEpoch
	// released, unless it is nil, is a migration to this shard whose source still has the rows.
	released *protocol.Migration
	// queryEpochs has the recovery epoch of each shard that verifies its own slots meanwhile.
	queryEpochs map[keyspace.ShardID]format.RecoveryEpoch
}

// resetVerification discards all answers.
func (m *Migrator) resetVerification(queryEpochs map[keyspace.ShardID]format.RecoveryEpoch) {
	m.verification = &verification{
		recoveryEpoch: format.GetRecoveryEpoch(m.Term), shards: m.ownership.Map, lastID: m.current.LastID,
		answeredEpochs: map[keyspace.ShardID]keyspace.MembershipEpoch{}, queryEpochs: queryEpochs,
	}
}

// BeginVerification starts a verification if the term's recovery epoch has had none. It follows each rise of the log's format.
func (m *Migrator) BeginVerification() {
	recoveryEpoch := format.GetRecoveryEpoch(m.Term)
	if m.verification != nil || recoveryEpoch <= m.ownership.VerifiedEpoch || !m.Log.GetFormatVersion().Supports(format.FeatureMigrations) || mutation.IsActive("history-keeps-its-slots") {
		return
	}
	m.resetVerification(map[keyspace.ShardID]format.RecoveryEpoch{})
	if m.SetFrozenSlots(m.ownership.Slots); m.current.Phase == protocol.MigrationExporting {
		// The target may have changes that this log has lost.
		m.beginPurge()
	}
}

func (m *Migrator) newOwnershipMessage(recoveryEpoch format.RecoveryEpoch) *protocol.OwnershipMessage {
	return &protocol.OwnershipMessage{RecoveryEpoch: recoveryEpoch, Map: m.ownership.Map, Watermarks: m.getWatermarks(), LastID: m.current.LastID}
}

// advanceVerification requires that all steps are applied.
func (m *Migrator) advanceVerification() {
	v := m.verification
	if m.Now < v.nextStepTime {
		return
	}
	v.nextStepTime = m.Now + queryInterval
	// If all earlier members have lost an epoch, only the hint has it, from the cluster file.
	members, isComplete := v.shards, true
	if m.Shards.GetEpoch() > members.GetEpoch() && !mutation.IsActive("history-asks-only-its-members") {
		members = m.Shards
	}
	for shard := range keyspace.ShardID(members.GetShardCount()) {
		if _, hasAnswered := v.answeredEpochs[shard]; !hasAnswered && shard != m.Shard {
			isComplete = false
			m.sendToReplicas(shard, m.newOwnershipMessage(v.recoveryEpoch).AppendMessage(nil))
		}
	}
	if !isComplete {
		return
	}
	// The hint may have a release that no target has adopted. So its slots count only if no log knows where those of a removed shard went.
	if current, err := v.shards.WithEpochOf(members); err == nil {
		v.shards = current
	} else if merged, _, err := v.shards.MergeWith(members); err == nil {
		v.shards = merged
	}
	m.finishVerification()
}

// handleOwnershipQuery answers after a batch, so that no later leader has changed the slots before.
func (m *Migrator) handleOwnershipQuery(from wire.Address, query *protocol.OwnershipMessage) {
	// The sender may have lost what it has answered, and this shard's answer lets it keep a slot that it had released.
	if v := m.verification; v != nil && query.RecoveryEpoch > v.queryEpochs[from.GetShard()] && !mutation.IsActive("verification-keeps-abandoned-answer") {
		v.queryEpochs[from.GetShard()] = query.RecoveryEpoch
		m.resetVerification(v.queryEpochs)
	}
	answer, migration := m.newOwnershipMessage(query.RecoveryEpoch), m.current.Migration
	switch answer.IsAnswer = true; {
	case m.current.Phase == protocol.MigrationImporting && migration.Source == from.GetShard() && migration.SourceEpoch < query.RecoveryEpoch:
		// A replica of the abandoned recovery epoch could still hand the slots over.
		if !isReleasedIn(query.Map, &migration) && !isReleasedIn(m.ownership.Map, &migration) && !mutation.IsActive("import-outlives-the-history-of-its-source") {
			m.beginPurge()
		}
	case m.current.Phase == protocol.MigrationReleased && migration.Target == from.GetShard() && !mutation.IsActive("history-adopts-before-the-last-rows"):
		answer.Released = &migration
	case m.current.Phase == protocol.MigrationReleased && migration.Target != from.GetShard() && !mutation.IsActive("verification-spreads-unadopted-release"):
		// If this shard loses the release, it takes one in the log of another for proof of an adoption. An error means that
		// a verification has found a later owner.
		if earlier, err := answer.Map.WithoutMigration(migration.ID, migration.Slots, m.Shard); err == nil {
			answer.Map = earlier
		}
	}
	m.Log.SendAfterBatch(from, answer.AppendMessage(nil), 0)
}

func (m *Migrator) handleOwnershipAnswer(from wire.Address, answer *protocol.OwnershipMessage) {
	v := m.verification
	if v == nil || answer.RecoveryEpoch != v.recoveryEpoch {
		return
	}
	// A lower gap shows a delayed answer from before the sender's loss.
	if answer.Watermarks.Gap.EndCount < v.queryEpochs[from.GetShard()].GetFirstDeltaCount() && !mutation.IsActive("verification-accepts-abandoned-answer") {
		return
	}
	merged, _, err := v.shards.MergeWith(answer.Map)
	if err != nil {
		m.Counters.MalformedMessages++
		return
	}
	v.shards, v.answeredEpochs[from.GetShard()], v.lastID = merged, answer.Map.GetEpoch(), max(v.lastID, answer.LastID)
	if v.watermarks.RaiseTo(answer.Watermarks); answer.Released != nil && (v.released == nil || answer.Released.ID > v.released.ID) {
		v.released = answer.Released
	}
	m.MergeShards(merged)
}

// finishVerification logs the slots that the merged map gives to the shard, with whatever rows it has of them.
func (m *Migrator) finishVerification() {
	v, o, record := m.verification, &m.ownership, m.current
	slots := v.shards.GetShardSlots(m.Shard)
	isImporting := record.Phase == protocol.MigrationImporting
	switch {
	case v.released != nil && isImporting && record.Migration.IsSameAs(v.released):
	case v.released != nil && v.released.ID > record.LastID:
		record = protocol.MigrationRecord{LastID: v.released.ID, Phase: protocol.MigrationImporting, Migration: *v.released, HasForeignRows: true}
	// Any other import must continue, because its source may release the slots at any time.
	case isImporting && *selectOlderSlots(v.shards, &record.Migration) != *record.Migration.Slots:
		record.Phase, record.HasForeignRows = protocol.MigrationPurging, true
	}
	if record.Phase == protocol.MigrationImporting {
		slots = slots.ExcludeSlots(record.Migration.Slots)
	}
	// A restored branch would write its rows after their purge.
	lostSlots := o.Slots.ExcludeSlots(slots)
	if key, _ := m.Locks.FindUsedKey(lostSlots, ""); key != "" {
		return
	}
	if m.Locks.ForgetContention(lostSlots); *slots != *o.Slots {
		m.raiseWatermarks(v.watermarks)
		if record.HasForeignRows = true; record.Phase == protocol.MigrationIdle {
			record.Phase, record.Migration = protocol.MigrationPurging, protocol.Migration{Slots: lostSlots}
		}
	}
	o.Map, o.Slots, o.VerifiedEpoch = v.shards, slots, v.recoveryEpoch
	m.raiseSlotVersions()
	m.verifyRole()
	m.logOwnership()
	m.logStep(record)
}

// raiseSlotVersions supersedes the hints of clients and other shards. They may have a release that is lost, and that no target has adopted.
func (m *Migrator) raiseSlotVersions() {
	o, lastID := &m.ownership, m.verification.lastID
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		lastID = max(lastID, o.Map.GetSlotVersion(slot), m.Shards.GetSlotVersion(slot))
	}
	// A shard with a gap has had a loss too, so both parties may have lost the first migration.
	mayHaveMigrated := lastID > 0 || m.verification.watermarks.Gap.EndCount > 0 && !mutation.IsActive("verification-trusts-two-lost-logs")
	if raised, err := o.Map.WithMigration(lastID+lostIDCount, o.Slots, m.Shard); err == nil && mayHaveMigrated && !mutation.IsActive("history-keeps-slot-versions") {
		o.Map = raised
	}
}

// verifyRole repeats a lost activation or retirement that no controller would.
func (m *Migrator) verifyRole() {
	v, o := m.verification, &m.ownership
	hasAllMembers := true
	for shard := range keyspace.ShardID(o.Map.GetShardCount()) {
		hasAllMembers = hasAllMembers && (shard == m.Shard || v.answeredEpochs[shard] == o.Map.GetEpoch())
	}
	switch isMember := o.Map.HasShard(m.Shard); {
	case o.Role == protocol.RoleJoining && isMember && (hasAllMembers || o.Slots.CountSlots() > 0):
		o.Role = protocol.RoleActive
		m.raiseWatermarks(v.watermarks)
	case o.Role == protocol.RoleActive && !isMember:
		o.Role, o.RemainingShardCount = protocol.RoleRetired, o.Map.GetShardCount()
	}
}
