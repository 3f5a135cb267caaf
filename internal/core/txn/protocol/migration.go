package protocol

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Migration gives Slots from the shard Source to the shard Target. Slots is never modified.
type Migration struct {
	ID     keyspace.MigrationID `json:"id"`
	Source keyspace.ShardID     `json:"source"`
	Target keyspace.ShardID     `json:"target"`
	Slots  *keyspace.SlotSet    `json:"slots"`
	// SourceEpoch is the recovery epoch of the export. A source that has lost that record may use ID again.
	SourceEpoch format.RecoveryEpoch `json:"-"`
}

// IsSameAs reports whether both values come from one export record.
func (m *Migration) IsSameAs(other *Migration) bool {
	return m.ID == other.ID && m.Source == other.Source && m.SourceEpoch == other.SourceEpoch
}

func (m *Migration) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, uint64(m.ID)), uint64(m.Source)), uint64(m.Target))
	return codec.AppendUint(m.Slots.AppendTo(buffer), uint64(m.SourceEpoch))
}

func readMigration(r *codec.Reader) Migration {
	readShard := func() keyspace.ShardID { return keyspace.ShardID(r.ReadBounded(keyspace.SlotCount - 1)) }
	return Migration{ID: readMigrationID(r), Source: readShard(), Target: readShard(), Slots: keyspace.ReadSlotSet(r), SourceEpoch: readRecoveryEpoch(r)}
}

// Handover is what a target needs besides the rows, as of their release.
type Handover struct {
	Watermarks
	// HoldClocks has the hold clock of each released slot.
	HoldClocks *SlotTimes
}

// appendHandover appends handover, which may be nil.
func appendHandover(buffer []byte, handover *Handover) []byte {
	if buffer = codec.AppendFlags(buffer, handover != nil); handover == nil {
		return buffer
	}
	return handover.HoldClocks.appendTo(handover.appendTo(buffer))
}

func readHandover(r *codec.Reader) *Handover {
	var isPresent bool
	if r.ReadFlags(&isPresent); !isPresent {
		return nil
	}
	return &Handover{Watermarks: readWatermarks(r), HoldClocks: readSlotTimes(r)}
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
	// MigrationPurging deletes the outbox, and the rows of other shards' slots.
	MigrationPurging
	// MigrationReleased is that of a source that no longer owns the slots, and keeps their rows until the target has adopted them.
	MigrationReleased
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
	// The other fields are zero in MigrationIdle.
	Migration Migration
	Cursor    ImportCursor
	// HasForeignRows is true if the store may have rows of unowned slots, besides those of a running import.
	HasForeignRows bool
	// Handover is nil except in MigrationReleased.
	Handover *Handover
}

// AppendRecord appends a RecordMigration.
func (m *MigrationRecord) AppendRecord(buffer []byte) []byte {
	body := append(codec.AppendUint(nil, uint64(m.LastID)), byte(m.Phase))
	if m.Phase != MigrationIdle {
		body = appendHandover(codec.AppendFlags(m.Cursor.appendTo(m.Migration.appendTo(body)), m.HasForeignRows), m.Handover)
	}
	return codec.AppendBytes(append(buffer, byte(RecordMigration)), body)
}

// ReadMigrationRecord reads what follows the kind of a RecordMigration.
func ReadMigrationRecord(r *codec.Reader) MigrationRecord {
	body := codec.NewReader(r.ReadBytes())
	record := MigrationRecord{LastID: readMigrationID(&body), Phase: MigrationPhase(body.ReadUint8())}
	if record.Phase != MigrationIdle {
		record.Migration, record.Cursor = readMigration(&body), readImportCursor(&body)
		body.ReadFlags(&record.HasForeignRows)
		record.Handover = readHandover(&body)
	}
	if body.Finish() != nil || record.Phase >= migrationPhaseCount || (record.Phase == MigrationReleased) != (record.Handover != nil) {
		r.Fail()
	}
	return record
}

// SlotOffer comes from the source of Migration, and asks the target to import it. With IsEnded, it is the target's
// answer that it will log no further step of Migration: it has adopted the slots if they are released, and otherwise never will.
type SlotOffer struct {
	Migration Migration
	IsEnded   bool
}

// AppendMessage appends a KindSlotOffer.
func (o *SlotOffer) AppendMessage(buffer []byte) []byte {
	return codec.AppendFlags(o.Migration.appendTo(append(buffer, byte(KindSlotOffer))), o.IsEnded)
}

// ReadSlotOffer reads what follows the kind of a KindSlotOffer.
func ReadSlotOffer(r *codec.Reader) SlotOffer {
	offer := SlotOffer{Migration: readMigration(r)}
	r.ReadFlags(&offer.IsEnded)
	return offer
}

// SlotPull asks a replica of a migration's source for what follows Cursor.
type SlotPull struct {
	ID          keyspace.MigrationID
	SourceEpoch format.RecoveryEpoch
	Cursor      ImportCursor
	// The answer ends with the row or chunk that takes it to ByteLimit, which is positive. The source may raise that.
	ByteLimit int
}

// AppendMessage appends a KindSlotPull.
func (p *SlotPull) AppendMessage(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(KindSlotPull)), uint64(p.ID)), uint64(p.SourceEpoch))
	return codec.AppendCount(p.Cursor.appendTo(buffer), p.ByteLimit)
}

// ReadSlotPull reads what follows the kind of a KindSlotPull.
func ReadSlotPull(r *codec.Reader) SlotPull {
	pull := SlotPull{ID: readMigrationID(r), SourceEpoch: readRecoveryEpoch(r), Cursor: readImportCursor(r), ByteLimit: r.ReadBounded(math.MaxInt32)}
	if pull.ByteLimit == 0 {
		r.Fail()
	}
	return pull
}

// PullStatus is the kind of a SlotData.
type PullStatus uint8

// The statuses.
const (
	// PullServed has records, of which there may be none, and a NextCursor after Cursor or a Handover.
	PullServed PullStatus = iota
	// PullCaughtUp says that the source's leader has applied nothing after Cursor.
	PullCaughtUp
	// PullUnavailable asks to try another replica.
	PullUnavailable
	// PullCanceled says that the source has ended the migration. It comes from applied state.
	PullCanceled
	pullStatusCount
)

// SlotData answers the SlotPull with ID, SourceEpoch and Cursor.
type SlotData struct {
	ID                 keyspace.MigrationID
	SourceEpoch        format.RecoveryEpoch
	Cursor, NextCursor ImportCursor
	Status             PullStatus
	// Records has only RecordPutRow and RecordDeleteRow.
	Records []byte
	// Handover is nil unless the source has released the slots, and Records has their last changes.
	Handover *Handover
}

// AppendMessage appends a KindSlotData.
func (d *SlotData) AppendMessage(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, byte(KindSlotData)), uint64(d.ID)), uint64(d.SourceEpoch))
	buffer = append(d.NextCursor.appendTo(d.Cursor.appendTo(buffer)), byte(d.Status))
	return appendHandover(codec.AppendBytes(buffer, d.Records), d.Handover)
}

// ReadSlotData reads what follows the kind of a KindSlotData. Records shares the memory of r.
func ReadSlotData(r *codec.Reader) SlotData {
	data := SlotData{
		ID: readMigrationID(r), SourceEpoch: readRecoveryEpoch(r), Cursor: readImportCursor(r), NextCursor: readImportCursor(r),
		Status: PullStatus(r.ReadUint8()), Records: r.ReadBytes(), Handover: readHandover(r),
	}
	if data.Status >= pullStatusCount {
		r.Fail()
	}
	return data
}
