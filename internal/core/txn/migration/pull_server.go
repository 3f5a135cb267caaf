package migration

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// pageRowCount bounds the time for which the rows of one page, or their deletions, occupy an event loop.
const pageRowCount = 4096

// PullServer answers the pulls of a target from the applied state of a replica in any role.
type PullServer struct {
	*env.Environment
	rows  rowstore.Scanner
	state *State
	// isReading limits the server to one page in the store's queue.
	isReading bool
}

// NewPullServer returns the server of a replica. rows and state are the applied ones.
func NewPullServer(e *env.Environment, rows rowstore.Scanner, state *State) *PullServer {
	return &PullServer{Environment: e, rows: rows, state: state}
}

// HandlePull answers a protocol.KindSlotPull. isReady is false while the replica must not read its store, or is far behind.
func (s *PullServer) HandlePull(from wire.Address, payload []byte, isReady bool) {
	r := codec.NewReader(payload[1:])
	pull := protocol.ReadSlotPull(&r)
	if r.Finish() != nil || pull.Cursor.NextKey >= rowstore.KeyLimit {
		s.Counters.MalformedMessages++
		return
	}
	data := protocol.SlotData{ID: pull.ID, Cursor: pull.Cursor, Status: protocol.PullUnavailable}
	switch isExporting := s.state.Phase == protocol.MigrationExporting && s.state.Migration.ID == pull.ID; {
	case !isExporting && (pull.ID <= s.state.LastID || mutation.IsActive("lagging-source-cancels-import")):
		data.Status = protocol.PullCanceled
	case !isExporting || !isReady || s.isReading:
	case pull.Cursor.OutboxOffset < s.state.OutboxBytes || !pull.Cursor.HasAllRows:
		s.readPage(from, &pull)
		return
	case s.IsServing:
		data.Status = protocol.PullCaughtUp
	}
	s.SendMessage(from, data.AppendMessage(s.Scratch[:0]))
}

// readPage answers with rows or with chunks, as the cursor requires.
func (s *PullServer) readPage(target wire.Address, pull *protocol.SlotPull) {
	data := protocol.SlotData{ID: pull.ID, Cursor: pull.Cursor, NextCursor: pull.Cursor, Status: protocol.PullServed}
	selection := rowstore.Range{RowLimit: pageRowCount, ByteLimit: min(pull.ByteLimit, env.MaxPageBytes)}
	addPage := addChunks
	if pull.Cursor.HasAllRows {
		selection.StartKey, selection.EndKey = getChunkKey(pull.Cursor.OutboxOffset), outboxEndKey
	} else {
		selection.StartKey, selection.EndKey, selection.Slots, addPage = pull.Cursor.NextKey, rowstore.KeyLimit, s.state.Migration.Slots, addRows
	}
	outboxBytes := s.state.OutboxBytes
	s.isReading = true
	s.rows.BeginScan(selection, func(page rowstore.Page) {
		if addPage(&data, page); mutation.IsActive("import-skips-changes-during-its-copy") && !data.Cursor.HasAllRows && data.NextCursor.HasAllRows {
			data.NextCursor.OutboxOffset = outboxBytes
		}
		s.isReading = false
		s.SendMessage(target, data.AppendMessage(s.Scratch[:0]))
	})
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
