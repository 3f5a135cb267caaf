// Package migration gives slots from one shard to another while they are served, and adds and removes shards that own none.
// See journal/slot-migration.md. Package reshard decides which of these steps to take.
//
// From its export record on, every replica of the source stores the changes of the slots in an outbox. The source offers the
// migration to the target, whose leader pulls the rows in pages, and then the outbox from its start. Changes are whole rows,
// so they correct whatever a page has missed, whichever replica served it. The target logs each answer with its cursor.
//
// Once the target has caught up, the source's leader freezes the slots in memory, waits until no request uses their rows, and
// logs their release. The target adopts them with the last changes, and the source then purges its rows.
//
//   - Only rows migrate, never a transaction in progress.
//   - Only the source decides a migration, and it reveals only applied state. A release is never undone.
//   - Only a shard's own log changes what it owns.
package migration

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// State is what the applied log holds about migrations and membership.
type State struct {
	protocol.MigrationRecord
	// OutboxBytes is the size of all chunks of a source, and so the offset of the next.
	OutboxBytes uint64
	// StartTime is that of the migration's last protocol.RecordMigrationTime, or 0.
	StartTime uint64
	// Ownership is replaced by each record, and never modified. Before the first, it is that of SetInitialOwnership.
	Ownership         *protocol.Ownership
	isOwnershipLogged bool
}

// NewJoiningState returns the state of a new shard with term, in a cluster whose map shards does not include it yet.
func NewJoiningState(shards keyspace.Map, term uint64) State {
	ownership := &protocol.Ownership{Map: shards, Slots: &keyspace.SlotSet{}, Role: protocol.RoleJoining, VerifiedEpoch: format.GetRecoveryEpoch(term)}
	return State{Ownership: ownership, isOwnershipLogged: true}
}

// SetInitialOwnership gives shard its slots of initialMap, unless it has logged others.
func (s *State) SetInitialOwnership(initialMap keyspace.Map, shard keyspace.ShardID) {
	if !s.isOwnershipLogged {
		s.Ownership = &protocol.Ownership{Map: initialMap, Slots: initialMap.GetShardSlots(shard)}
	}
}

// ApplyRecord applies what follows the kind of a record of protocol.ComponentMigration.
func (s *State) ApplyRecord(kind protocol.RecordKind, r *codec.Reader) {
	switch kind {
	case protocol.RecordOutboxSize:
		s.OutboxBytes = r.ReadUint()
	case protocol.RecordMigrationTime:
		s.StartTime = r.ReadUint()
	case protocol.RecordOwnership:
		s.Ownership, s.isOwnershipLogged = new(protocol.ReadOwnership(r)), true
	default:
		previousID := s.Migration.ID
		if s.MigrationRecord = protocol.ReadMigrationRecord(r); s.Migration.ID != previousID {
			s.OutboxBytes, s.StartTime = 0, 0
		}
	}
}

// AppendMetadata appends the records that recreate the state.
func (s *State) AppendMetadata(buffer []byte) []byte {
	if s.LastID != 0 || s.Phase != protocol.MigrationIdle {
		buffer = s.AppendRecord(buffer)
	}
	if s.OutboxBytes != 0 && !mutation.IsActive("checkpoint-omits-outbox-size") {
		buffer = codec.AppendUint(append(buffer, byte(protocol.RecordOutboxSize)), s.OutboxBytes)
	}
	if s.StartTime != 0 && !mutation.IsActive("checkpoint-omits-migration-time") {
		buffer = protocol.AppendTimeRecord(buffer, protocol.RecordMigrationTime, s.StartTime)
	}
	if s.isOwnershipLogged && !mutation.IsActive("checkpoint-omits-ownership") {
		buffer = s.Ownership.AppendRecord(buffer)
	}
	return buffer
}

// MayHaveForeignRows reports whether the store may have rows of slots that the shard does not own.
func (s *State) MayHaveForeignRows() bool {
	return s.Phase == protocol.MigrationImporting || s.HasForeignRows && !mutation.IsActive("purged-rows-are-visible")
}

func appendPutRecord(buffer []byte, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(protocol.RecordPutRow)), key), value)
}

func appendDeleteRecord(buffer []byte, key string) []byte {
	return codec.AppendBytes(append(buffer, byte(protocol.RecordDeleteRow)), key)
}
