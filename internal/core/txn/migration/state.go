// Package migration copies the rows of slots from one shard to another while the first serves them, and deletes the copies of a
// canceled migration. No slot changes its owner yet, and no request starts a migration. See journal/slot-migration.md.
//
// From its export record on, every replica of the source stores the changes of the slots in an outbox. The target's leader
// pulls the current rows in pages, and then the outbox from its start. Changes are whole rows, so they correct whatever a page has
// missed, whichever replica served it. The target logs each answer with its cursor, so a change of leader repeats at most one pull.
//
// Only the source decides a migration, and it reveals only applied state.
package migration

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// State is what the applied log holds about migrations.
type State struct {
	protocol.MigrationRecord
	// OutboxBytes is the size of all chunks of a source, and so the offset of the next.
	OutboxBytes uint64
}

// ApplyRecord applies what follows the kind of a record of protocol.ComponentMigration.
func (s *State) ApplyRecord(kind protocol.RecordKind, r *codec.Reader) {
	if kind == protocol.RecordOutboxSize {
		s.OutboxBytes = r.ReadUint()
	} else if s.MigrationRecord = protocol.ReadMigrationRecord(r); s.Phase == protocol.MigrationIdle {
		s.OutboxBytes = 0
	}
}

// AppendMetadata appends the records that recreate the state.
func (s *State) AppendMetadata(buffer []byte) []byte {
	if s.LastID != 0 {
		buffer = s.AppendRecord(buffer)
	}
	if s.OutboxBytes != 0 && !mutation.IsActive("checkpoint-omits-outbox-size") {
		buffer = codec.AppendUint(append(buffer, byte(protocol.RecordOutboxSize)), s.OutboxBytes)
	}
	return buffer
}

// MayHaveForeignRows reports whether the store may have rows of slots that the shard does not own.
func (s *State) MayHaveForeignRows() bool {
	return s.Phase == protocol.MigrationImporting || s.Phase == protocol.MigrationPurging && !mutation.IsActive("purged-rows-are-visible")
}

func appendPutRecord(buffer []byte, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, byte(protocol.RecordPutRow)), key), value)
}

func appendDeleteRecord(buffer []byte, key string) []byte {
	return codec.AppendBytes(append(buffer, byte(protocol.RecordDeleteRow)), key)
}
