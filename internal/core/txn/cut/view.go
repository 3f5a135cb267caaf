package cut

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// ViewTable has the rows of the open cuts on a replica in any role. A view is committed state, so a
// follower can serve it, and a change of leader does not affect it.
//
// Views are not durable. A replica has none for the cuts whose open record it has skipped, by a restart
// from a later checkpoint or by a state transfer, and its peers serve those.
type ViewTable struct {
	*env.Environment
	rows  rowstore.Rows
	state *batchlog.State
	open  *OpenList
	views map[uint64]*cutView
	// pendingRows are the preserved rows of pendingTimestamp, whose open record has yet to be applied.
	pendingTimestamp uint64
	pendingRows      []rowstore.Row
	// pendingMap is nil, except between a map record and the open record that follows it in its batch.
	pendingMap *keyspace.Map
	// discardedTimestamp is that of the last reader's cut that a client has closed on this replica.
	discardedTimestamp uint64
	// These count the pages and the reads of keys in the store's queue.
	backupPageCount, readerPageCount, readCount int
}

// NewViewTable returns a table without views. state and open are the applied ones.
func NewViewTable(e *env.Environment, rows rowstore.Rows, state *batchlog.State, open *OpenList) *ViewTable {
	return &ViewTable{Environment: e, rows: rows, state: state, open: open, views: map[uint64]*cutView{}}
}

// CountViews returns the number of cuts that this replica can serve.
func (t *ViewTable) CountViews() int { return len(t.views) }

// cutView is the store at the cut's open record, corrected by the rows that had changed since the cut.
type cutView struct {
	rows rowstore.View
	// slots is this shard's part of the cut's map. hasForeignRows is true if rows may also have others, which a view keeps through their purge.
	slots          *keyspace.SlotSet
	hasForeignRows bool
	encodedMap     []byte
	// preserved is in key order. An empty value stands for an absent row.
	preserved []rowstore.Row
	// openTime is the monotonic time at which this replica applied the open record.
	openTime time.Duration
}

func (t *ViewTable) addPreservedRow(timestamp uint64, row rowstore.Row) {
	if timestamp != t.pendingTimestamp {
		t.pendingTimestamp, t.pendingRows = timestamp, nil
	}
	t.pendingRows = append(t.pendingRows, row)
}

// openView opens no view if the replica started from a checkpoint among the preserved rows.
func (t *ViewTable) openView(timestamp uint64, preservedCount int) {
	if timestamp != t.pendingTimestamp {
		t.pendingRows = nil
	}
	if len(t.pendingRows) == preservedCount && timestamp != t.discardedTimestamp {
		t.views[timestamp] = t.newView()
	}
	t.pendingRows, t.pendingMap = nil, nil
}

func (t *ViewTable) closeView(timestamp uint64) {
	if view := t.views[timestamp]; view != nil {
		view.rows.Close()
		delete(t.views, timestamp)
	}
}

// CloseEndedViews follows a replacement of the store and the open list, which may have skipped close records.
func (t *ViewTable) CloseEndedViews() {
	for timestamp := range t.views {
		if !slices.Contains(*t.open, timestamp) {
			t.closeView(timestamp)
		}
	}
	t.pendingRows = nil
}

func (t *ViewTable) handleScan(replyTo env.ReplyAddress, request *wire.CutScanRequest, view *cutView) {
	isReaderCut, pageCount := wire.IsReaderCut(request.CutTimestamp), &t.backupPageCount
	selection := rowstore.Range{StartKey: strings.Clone(request.Page.StartKey), EndKey: rowstore.KeyLimit, RowLimit: request.Page.Limit, ByteLimit: env.MaxPageBytes}
	if isReaderCut {
		selection, pageCount = read.SelectClientRows(&request.Page), &t.readerPageCount
		if request.Page.Prefix == keyspace.ActiveHoldPrefix && !mutation.IsActive("snapshot-omits-active-holds") {
			selection.EndKey = keyspace.EndedHoldPrefix
		}
	}
	if *pageCount >= read.MaxReadingPageCount {
		t.SendRefusal(replyTo, kv.RefusalOverloaded, 0)
		return
	}
	*pageCount++
	if slots := t.getRequestedSlots(request, view); view.hasForeignRows || *slots != *view.slots {
		selection.Slots = slots
	}
	if mutation.IsActive("view-uses-current-visible-slots") {
		selection.Slots = t.VisibleSlots
	}
	view.rows.BeginScan(selection, func(page rowstore.Page) {
		*pageCount--
		if page = view.rewindPage(selection, page); selection.Slots != nil && !mutation.IsActive("snapshot-scan-returns-unrequested-preserved-rows") {
			page.Rows = slices.DeleteFunc(page.Rows, func(row rowstore.Row) bool { return !selection.Slots.ContainsKey(row.Key) })
		}
		t.SendResponse(replyTo, &wire.Response{MinIDTime: t.state.GetMinIDTime(), StoredRows: page.Rows, NextKey: page.NextKey})
	})
}

// findPreserved returns the index of the first preserved row that is not below key.
func (v *cutView) findPreserved(key string) int {
	return sort.Search(len(v.preserved), func(index int) bool { return v.preserved[index].Key >= key })
}

// rewindPage turns a page of the store's view into a page at the cut's timestamp, without system keys.
func (v *cutView) rewindPage(selection rowstore.Range, page rowstore.Page) rowstore.Page {
	if selection.IsReverse {
		return v.rewindReversePage(selection, page)
	}
	endIndex := v.findPreserved(cmp.Or(page.NextKey, selection.EndKey))
	if mutation.IsActive("snapshot-page-exceeds-its-prefix") {
		endIndex = v.findPreserved(cmp.Or(page.NextKey, keyspace.SystemPrefix))
	}
	current, preserved := page.Rows, v.preserved[min(v.findPreserved(selection.StartKey), endIndex):endIndex]
	if len(preserved) == 0 && selection.EndKey <= keyspace.SystemPrefix {
		return page
	}
	result := rowstore.Page{Rows: make([]rowstore.Row, 0, len(current)), NextKey: page.NextKey}
	if keyspace.GetKeyClass(page.NextKey) == keyspace.SystemKey {
		// A feed may retain a gigabyte of system rows.
		result.NextKey = keyspace.OutcomePrefix
	}
	for byteCount := 0; len(current)+len(preserved) > 0; {
		var row rowstore.Row
		if len(preserved) == 0 || len(current) > 0 && current[0].Key < preserved[0].Key {
			row, current = current[0], current[1:]
		} else if row, preserved = preserved[0], preserved[1:]; len(current) > 0 && current[0].Key == row.Key {
			current = current[1:]
		}
		if len(result.Rows) == selection.RowLimit || byteCount >= 2*selection.ByteLimit {
			result.NextKey = row.Key
			break
		}
		if mutation.IsActive("backup-omits-holds") && keyspace.GetKeyClass(row.Key) == keyspace.HoldKey {
			continue
		}
		if len(row.Value) > 0 && keyspace.GetKeyClass(row.Key) != keyspace.SystemKey {
			result.Rows = append(result.Rows, row)
			byteCount += len(row.Key) + len(row.Value)
		}
	}
	return result
}

// rewindReversePage is rewindPage for a reverse page, which only a reader's cut has. It rewinds the rows in ascending order.
func (v *cutView) rewindReversePage(selection rowstore.Range, page rowstore.Page) rowstore.Page {
	startKey := cmp.Or(page.NextKey, selection.StartKey)
	// Only the highest of the preserved rows can be in the page.
	if index := v.findPreserved(selection.EndKey) - selection.RowLimit; index > 0 && v.preserved[index].Key > startKey {
		startKey, page.NextKey = v.preserved[index].Key, v.preserved[index].Key
	}
	rows := slices.DeleteFunc(page.Rows, func(row rowstore.Row) bool { return row.Key < startKey })
	if slices.Reverse(rows); !mutation.IsActive("reverse-snapshot-scan-reads-current-rows") {
		rows = v.rewindPage(rowstore.Range{StartKey: startKey, EndKey: selection.EndKey, RowLimit: math.MaxInt, ByteLimit: math.MaxInt / 2}, rowstore.Page{Rows: rows}).Rows
	}
	slices.Reverse(rows)
	byteCount := 0
	for index, row := range rows {
		if index == selection.RowLimit || byteCount >= 2*selection.ByteLimit {
			return rowstore.Page{Rows: rows[:index], NextKey: rows[index-1].Key}
		}
		byteCount += len(row.Key) + len(row.Value)
	}
	return rowstore.Page{Rows: rows, NextKey: page.NextKey}
}

// HandleViewRequest answers a page or a read of keys, in any role.
func (t *ViewTable) HandleViewRequest(replyTo env.ReplyAddress, request wire.CutBody) {
	timestamp := request.GetCutTimestamp()
	switch view := t.views[timestamp]; {
	case wire.IsReaderCut(timestamp) && t.IsServing && t.state.GetClock() >= timestamp && !slices.Contains(*t.open, timestamp):
		// A leader whose clock has passed the cut has applied its open record, if any client received the cut.
		t.SendResponse(replyTo, &wire.Response{Code: wire.CodeCutClosed, Leader: wire.NoLeader})
	case view == nil && timestamp != t.discardedTimestamp && !slices.Contains(*t.open, timestamp) && !mutation.IsActive("lagging-replica-has-lost-the-cut"):
		// The open record may have committed although this replica has not applied it.
		t.SendRefusal(replyTo, kv.RefusalInDoubt, 0)
	case view == nil:
		t.SendRefusal(replyTo, kv.RefusalConflict, 0)
	case t.Now >= computeFinalDeadline(timestamp, view.openTime):
		// A leader that has restarted since the opening does not know the cut's age. The client closes a cut that no replica serves.
		t.SendRefusal(replyTo, kv.RefusalConflict, 0)
	case t.Sender.GetUnsentBytes(replyTo.Client) >= batchlog.MaxBacklogBytes:
		t.SendRefusal(replyTo, kv.RefusalOverloaded, 0)
	case request.GetMethod() == wire.MethodCutMap:
		t.SendResponse(replyTo, &wire.Response{ShardMap: view.encodedMap})
	case !t.coversRequest(view, request) && !mutation.IsActive("view-ignores-ownership"):
		t.SendResponse(replyTo, &wire.Response{Code: wire.CodeWrongShard, ShardMap: view.encodedMap})
	case request.GetMethod() == wire.MethodCutRead:
		t.handleRead(replyTo, request.(*wire.CutReadRequest), view)
	default:
		t.handleScan(replyTo, request.(*wire.CutScanRequest), view)
	}
}

func (t *ViewTable) handleRead(replyTo env.ReplyAddress, request *wire.CutReadRequest, view *cutView) {
	if t.readCount >= maxViewReadCount {
		t.SendRefusal(replyTo, kv.RefusalOverloaded, 0)
		return
	}
	// The store has the rows of the keys that are not preserved.
	fetched := make([]lock.FetchedRow, len(request.Keys))
	var storedKeys []string
	var storedIndexes []int
	valueBytes := 0
	for index, key := range request.Keys {
		position := view.findPreserved(key)
		if position < len(view.preserved) && view.preserved[position].Key == key && !mutation.IsActive("snapshot-key-read-ignores-preserved-row") {
			value := view.preserved[position].Value
			fetched[index].Row = protocol.DecodeFoundValue(key, value, len(value) > 0)
			valueBytes += len(fetched[index].Row.Value)
		} else {
			storedKeys, storedIndexes = append(storedKeys, strings.Clone(key)), append(storedIndexes, index)
		}
	}
	t.readCount++
	view.rows.BeginRead(storedKeys, kv.MaxReadBytes+len(storedKeys)*storedRowOverheadBytes, func(values [][]byte) {
		t.readCount--
		for position, value := range values {
			row := protocol.DecodeFoundValue(storedKeys[position], value, len(value) > 0)
			fetched[storedIndexes[position]].Row, valueBytes = row, valueBytes+len(row.Value)
		}
		if len(values) < len(storedKeys) || valueBytes > kv.MaxReadBytes {
			t.RejectOversizedRead(replyTo)
		} else {
			t.SendResponse(replyTo, &wire.Response{Fetched: fetched})
		}
	})
}
