package migration

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// pageRowCount bounds the time for which the rows of one page, or their deletions, occupy an event loop.
	pageRowCount = 4096
	// A page of rows has at least 1/outboxPageDivisor of the size of the outbox, so a copy reaches its full rate far below maxOutboxBytes.
	outboxPageDivisor = 256
	// An answer from the outbox has catchUpFactor times what was written between two pulls. Each pull reduces that by 1/catchUpDecayDivisor.
	catchUpFactor, catchUpDecayDivisor = 4, 8
)

// PullServer answers the pulls of a target from the applied state of a replica in any role.
type PullServer struct {
	*env.Environment
	rows   rowstore.Rows
	log    *batchlog.State
	state  *State
	outbox *OutboxWriter
	// isReading limits the server to one page in the store's queue.
	isReading bool
	view      copyView
	// catchUpBytes is the size of an answer from the outbox, which had previousOutboxBytes at the last pull.
	catchUpBytes, previousOutboxBytes uint64
}

// NewPullServer returns the server of a replica. rows, log and state are the applied ones.
func NewPullServer(e *env.Environment, rows rowstore.Rows, log *batchlog.State, state *State, outbox *OutboxWriter) *PullServer {
	return &PullServer{Environment: e, rows: rows, log: log, state: state, outbox: outbox}
}

// isSourceOf reports whether the shard has the rows and the outbox that pull asks for.
func (s *State) isSourceOf(pull *protocol.SlotPull) bool {
	isSource := s.Phase == protocol.MigrationExporting || s.Phase == protocol.MigrationReleased
	return isSource && s.Migration.ID == pull.ID && s.Migration.SourceEpoch == pull.SourceEpoch
}

// hasEnded reports whether the shard, which is not the source of pull, never will be again. Otherwise the replica lags.
func (s *PullServer) hasEnded(pull *protocol.SlotPull) bool {
	recoveryEpoch := s.log.GetRecoveryEpochStart().RecoveryEpoch
	return recoveryEpoch > pull.SourceEpoch || recoveryEpoch == pull.SourceEpoch && pull.ID <= s.state.LastID || mutation.IsActive("lagging-source-cancels-import")
}

// HandlePull answers a protocol.KindSlotPull, and returns it unless it is malformed. isReady is false while the replica must
// not read its store, or is far behind.
func (s *PullServer) HandlePull(from wire.Address, payload []byte, isReady bool) *protocol.SlotPull {
	r := codec.NewReader(payload[1:])
	pull := protocol.ReadSlotPull(&r)
	if r.Finish() != nil || pull.Cursor.NextKey >= rowstore.KeyLimit {
		s.Counters.MalformedMessages++
		return nil
	}
	data := protocol.SlotData{ID: pull.ID, SourceEpoch: pull.SourceEpoch, Cursor: pull.Cursor, NextCursor: pull.Cursor, Status: protocol.PullUnavailable}
	s.measureWrites()
	byteLimit := s.GetAnswerBytes(&pull)
	switch offset := pull.Cursor.OutboxOffset; {
	case !s.state.isSourceOf(&pull) && s.hasEnded(&pull):
		data.Status = protocol.PullCanceled
	case !s.state.isSourceOf(&pull) || !isReady || s.isReading:
	case !pull.Cursor.HasAllRows:
		migration := &s.state.Migration
		s.readPage(from, data, rowstore.Range{
			StartKey: pull.Cursor.NextKey, EndKey: rowstore.KeyLimit, ByteLimit: byteLimit, Slots: migration.Slots, IsUrgent: separatesHotSlots(s.Shards, migration),
		})
		return &pull
	case offset < s.state.OutboxBytes:
		if data.Records = s.outbox.appendRecentChunks(nil, offset, byteLimit); data.Records == nil {
			s.readPage(from, data, rowstore.Range{StartKey: getChunkKey(offset), EndKey: outboxEndKey, ByteLimit: byteLimit, IsUrgent: byteLimit > pull.ByteLimit})
			return &pull
		}
		data.Status, data.NextCursor.OutboxOffset = protocol.PullServed, offset+uint64(len(data.Records))
	case s.state.Phase == protocol.MigrationReleased:
		data.Status = protocol.PullServed
	case s.IsServing:
		data.Status = protocol.PullCaughtUp
	}
	s.sendData(from, &data, s.state)
	return &pull
}

// measureWrites is called once for each pull.
func (s *PullServer) measureWrites() {
	writtenBytes := s.state.OutboxBytes - min(s.previousOutboxBytes, s.state.OutboxBytes)
	s.catchUpBytes = min(max(s.catchUpBytes-s.catchUpBytes/catchUpDecayDivisor, catchUpFactor*writtenBytes), env.MaxPageBytes)
	s.previousOutboxBytes = s.state.OutboxBytes
}

// GetAnswerBytes returns pull.ByteLimit, or more if the migration would otherwise fall behind the writes, which only the source knows.
func (s *PullServer) GetAnswerBytes(pull *protocol.SlotPull) int {
	var minBytes uint64
	switch {
	case s.Options.StagedChunkBytes != 0 || mutation.IsActive("slow-pulls-stay-small"):
	case !pull.Cursor.HasAllRows:
		minBytes = s.state.OutboxBytes / outboxPageDivisor
	case s.state.Phase == protocol.MigrationReleased:
		minBytes = env.MaxPageBytes
	default:
		minBytes = s.catchUpBytes
	}
	return int(min(max(uint64(pull.ByteLimit), minBytes), env.MaxPageBytes))
}

// readPage answers with rows or with chunks, as the cursor requires.
func (s *PullServer) readPage(target wire.Address, data protocol.SlotData, selection rowstore.Range) {
	state := *s.state
	s.isReading, data.Status, selection.RowLimit = true, protocol.PullServed, pageRowCount
	var rows rowstore.Scanner = s.rows
	if !data.Cursor.HasAllRows {
		rows = s.getCopiedRows()
	}
	rows.BeginScan(selection, func(page rowstore.Page) {
		if data.Cursor.HasAllRows {
			addChunks(&data, page)
		} else if addRows(&data, page); data.NextCursor.HasAllRows && mutation.IsActive("import-skips-changes-during-its-copy") {
			data.NextCursor.OutboxOffset = state.OutboxBytes
		}
		if s.isReading = false; data.NextCursor.HasAllRows {
			s.CloseView()
		}
		s.sendData(target, &data, &state)
	})
}

// sendData adds the handover if data, which was read in state, has the last changes of released slots.
func (s *PullServer) sendData(target wire.Address, data *protocol.SlotData, state *State) {
	if data.Status == protocol.PullServed && data.NextCursor.HasAllRows && (data.NextCursor.OutboxOffset == state.OutboxBytes || mutation.IsActive("handover-precedes-last-changes")) {
		data.Handover = state.Handover
	}
	s.SendMessage(target, data.AppendMessage(s.Scratch[:0]))
}

func addRows(data *protocol.SlotData, page rowstore.Page) {
	for _, row := range page.Rows {
		data.Records = appendPutRecord(data.Records, row.Key, row.Value)
	}
	data.NextCursor = protocol.ImportCursor{NextKey: page.NextKey, HasAllRows: page.NextKey == ""}
}

func addChunks(data *protocol.SlotData, page rowstore.Page) {
	for _, chunk := range page.Rows {
		data.Records = append(data.Records, chunk.Value...)
	}
	data.NextCursor.OutboxOffset += uint64(len(data.Records))
}
