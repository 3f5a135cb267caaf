package protocol

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Migration gives Slots from the shard Source to the shard Target. Slots is never modified.
type Migration struct {
	ID             keyspace.MigrationID
	Source, Target keyspace.ShardID
	Slots          *keyspace.SlotSet
}

// MigrationPhase is a shard's step in a Migration. The numbers are part of the stored format.
type MigrationPhase uint8

// The phases.
const (
	MigrationIdle MigrationPhase = iota
	// MigrationExporting is that of a source that stores the changes of the slots in its outbox.
	MigrationExporting
	// MigrationImporting is that of a target that copies rows and changes.
	MigrationImporting
	// MigrationPurging deletes the outbox, and the rows of the slots unless the shard owns them.
	MigrationPurging
	migrationPhaseCount
)

// ImportCursor is the progress of a target. It first copies the rows from NextKey on. Once HasAllRows is true, it
// copies the source's outbox from the byte OutboxOffset on.
type ImportCursor struct {
	NextKey      string
	HasAllRows   bool
	OutboxOffset uint64
}

func (c *ImportCursor) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendFlags(codec.AppendBytes(buffer, c.NextKey), c.HasAllRows), c.OutboxOffset)
}

func readImportCursor(r *codec.Reader) ImportCursor {
	cursor := ImportCursor{NextKey: string(r.ReadBytes())}
	r.ReadFlags(&cursor.HasAllRows)
	cursor.OutboxOffset = r.ReadUint()
	return cursor
}

func readMigrationID(r *codec.Reader) keyspace.MigrationID {
	return keyspace.MigrationID(r.ReadBounded(math.MaxUint32))
}

// MigrationRecord is all that a shard logs about migrations. Each record replaces the previous one.
type MigrationRecord struct {
	// LastID is the highest ID that the shard has begun or canceled. It begins no migration up to that ID.
	LastID keyspace.MigrationID
	Phase  MigrationPhase
	// Migration and Cursor are zero in MigrationIdle.
	Migration Migration
	Cursor    ImportCursor
}

// AppendRecord appends a RecordMigration.
func (m *MigrationRecord) AppendRecord(buffer []byte) []byte {
	body := append(codec.AppendUint(nil, uint64(m.LastID)), byte(m.Phase))
	if migration := &m.Migration; m.Phase != MigrationIdle {
		body = codec.AppendUint(codec.AppendUint(codec.AppendUint(body, uint64(migration.ID)), uint64(migration.Source)), uint64(migration.Target))
		body = m.Cursor.appendTo(migration.Slots.AppendTo(body))
	}
	return codec.AppendBytes(append(buffer, byte(RecordMigration)), body)
}

// ReadMigrationRecord reads what follows the kind of a RecordMigration.
func ReadMigrationRecord(r *codec.Reader) MigrationRecord {
	body := codec.NewReader(r.ReadBytes())
	readShard := func() keyspace.ShardID { return keyspace.ShardID(body.ReadBounded(keyspace.SlotCount - 1)) }
	record := MigrationRecord{LastID: readMigrationID(&body), Phase: MigrationPhase(body.ReadUint8())}
	if record.Phase != MigrationIdle {
		record.Migration = Migration{ID: readMigrationID(&body), Source: readShard(), Target: readShard(), Slots: keyspace.ReadSlotSet(&body)}
		record.Cursor = readImportCursor(&body)
	}
	if body.Finish() != nil || record.Phase >= migrationPhaseCount {
		r.Fail()
	}
	return record
}

// SlotPull asks a replica of a migration's source for what follows Cursor.
type SlotPull struct {
	ID     keyspace.MigrationID
	Cursor ImportCursor
	// The answer ends with the row or chunk that takes it to ByteLimit, which is positive.
	ByteLimit int
}

// AppendMessage appends a KindSlotPull.
func (p *SlotPull) AppendMessage(buffer []byte) []byte {
	return codec.AppendCount(p.Cursor.appendTo(codec.AppendUint(append(buffer, byte(KindSlotPull)), uint64(p.ID))), p.ByteLimit)
}

// ReadSlotPull reads what follows the kind of a KindSlotPull.
func ReadSlotPull(r *codec.Reader) SlotPull {
	pull := SlotPull{ID: readMigrationID(r), Cursor: readImportCursor(r), ByteLimit: r.ReadBounded(math.MaxInt32)}
	if pull.ByteLimit == 0 {
		r.Fail()
	}
	return pull
}

// PullStatus is the kind of a SlotData.
type PullStatus uint8

// The statuses.
const (
	// PullServed has records, of which there may be none, and a NextCursor after Cursor.
	PullServed PullStatus = iota
	// PullCaughtUp says that the source's leader has applied nothing after Cursor.
	PullCaughtUp
	// PullUnavailable asks to try another replica.
	PullUnavailable
	// PullCanceled says that the source will never release the slots. It comes from applied state.
	PullCanceled
	pullStatusCount
)

// SlotData answers the SlotPull with ID and Cursor.
type SlotData struct {
	ID                 keyspace.MigrationID
	Cursor, NextCursor ImportCursor
	Status             PullStatus
	// Records has only RecordPutRow and RecordDeleteRow.
	Records []byte
}

// AppendMessage appends a KindSlotData.
func (d *SlotData) AppendMessage(buffer []byte) []byte {
	buffer = d.NextCursor.appendTo(d.Cursor.appendTo(codec.AppendUint(append(buffer, byte(KindSlotData)), uint64(d.ID))))
	return codec.AppendBytes(append(buffer, byte(d.Status)), d.Records)
}

// ReadSlotData reads what follows the kind of a KindSlotData. Records shares the memory of r.
func ReadSlotData(r *codec.Reader) SlotData {
	data := SlotData{ID: readMigrationID(r), Cursor: readImportCursor(r), NextCursor: readImportCursor(r), Status: PullStatus(r.ReadUint8()), Records: r.ReadBytes()}
	if data.Status >= pullStatusCount {
		r.Fail()
	}
	return data
}
