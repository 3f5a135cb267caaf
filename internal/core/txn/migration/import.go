package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// pullTimeout, plus the vote delay, is the time after which another replica is asked. A late answer is still accepted.
	pullTimeout = 500 * time.Millisecond
	// pollInterval follows an answer without progress.
	pollInterval = 20 * time.Millisecond
)

// importState is what a target's leader does not log.
type importState struct {
	// failureCount selects the next replica of the source after each pull that had no answer or protocol.PullUnavailable.
	failureCount int
	isPulling    bool
}

// sendPull asks a follower for rows, which spares the source's leader, and that leader for the outbox, whose end it has first.
func (m *Migrator) sendPull() {
	if m.isPulling {
		m.failureCount++
	}
	migration, cursor := &m.current.Migration, m.current.Cursor
	replica := m.peers.GetLeader(migration.Source).GetReplica() + m.failureCount
	if !cursor.HasAllRows {
		replica++
	}
	pull := protocol.SlotPull{ID: migration.ID, Cursor: cursor, ByteLimit: m.getStepBytes()}
	m.SendMessage(wire.GetNodeAddress(migration.Source, replica%keyspace.ReplicaCount), pull.AppendMessage(m.Scratch[:0]))
	m.isPulling, m.nextStepTime = true, m.Now+pullTimeout+m.peers.GetVoteDelay()
}

// HandleData processes a protocol.KindSlotData. It ignores one that does not continue at the current cursor.
func (m *Migrator) HandleData(from wire.Address, payload []byte) {
	r, record := codec.NewReader(payload[1:]), m.current
	data := protocol.ReadSlotData(&r)
	if r.Finish() != nil {
		m.Counters.MalformedMessages++
		return
	}
	if record.Phase != protocol.MigrationImporting || data.ID != record.Migration.ID || from.GetShard() != record.Migration.Source ||
		data.Cursor != record.Cursor && !mutation.IsActive("import-accepts-any-cursor") {
		return
	}
	m.isPulling, m.nextStepTime = false, m.Now+pollInterval
	//exhaustive:enforce
	switch data.Status {
	case protocol.PullServed:
		if !areRowRecordsOf(record.Migration.Slots, data.Records) {
			m.Counters.MalformedMessages++
			return
		}
		if data.NextCursor.HasAllRows != record.Cursor.HasAllRows {
			m.failureCount = 0
		}
		// One entry must have both the rows and the cursor.
		m.current.Cursor, m.nextStepTime = data.NextCursor, m.Now
		m.logRecords(append(m.current.AppendRecord(nil), data.Records...))
	case protocol.PullUnavailable:
		m.failureCount++
	case protocol.PullCanceled:
		m.beginPurge()
	case protocol.PullCaughtUp:
	}
}

// areRowRecordsOf reports whether records has only puts and deletes of keys in slots. Anything else could overwrite the
// shard's own rows, or stop every replica that applies it.
func areRowRecordsOf(slots *keyspace.SlotSet, records []byte) bool {
	r := codec.NewReader(records)
	for r.HasMore() {
		kind, key := protocol.RecordKind(r.ReadUint8()), r.ReadString()
		if kind != protocol.RecordPutRow && kind != protocol.RecordDeleteRow || key == "" || key >= rowstore.KeyLimit || !slots.ContainsKey(key) {
			return false
		}
		if kind == protocol.RecordPutRow {
			r.ReadBytes()
		}
	}
	return r.Finish() == nil
}
