package watch

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// rowOverheadBytes and prefixOverheadBytes estimate the memory besides keys and values.
	rowOverheadBytes, prefixOverheadBytes = 112, 512
	// maxTombstoneCount limits the deleted rows of a loaded prefix. Beyond it they are discarded, and its clients get all rows.
	maxTombstoneCount = 256
)

type prefixState uint8

const (
	// stateQueued waits for its next page to begin, and stateScanning for that page.
	stateQueued prefixState = iota
	stateScanning
	stateLoaded
	// stateOversized has no rows, and answers with an error until it expires.
	stateOversized
	// stateRemoved is no longer in the table.
	stateRemoved
)

type watchedRow struct {
	key string
	// value is empty for a tombstone.
	value []byte
	// changeIndex is the log index of the last change, or 0 for a row from a page.
	changeIndex uint64
}

// waitingRequest is a request that arrived before its prefix was loaded.
type waitingRequest struct {
	replyTo  env.ReplyAddress
	position wire.WatchPosition
}

// watchedPrefix is a copy of the applied rows with one prefix.
type watchedPrefix struct {
	prefix string
	state  prefixState
	// nextKey starts the next page.
	nextKey string
	waiters []waitingRequest

	rows       []watchedRow
	rowIndexes map[string]int
	// liveCount and liveBytes exclude the tombstones. memoryBytes includes them, and the overhead.
	liveCount, liveBytes, memoryBytes int
	// rows has every change above historyIndex, the last of which is at lastChangeIndex.
	historyIndex, lastChangeIndex uint64
	expiryTime                    time.Duration
}

func newWatchedPrefix(prefix string, logIndex uint64) *watchedPrefix {
	prefix = strings.Clone(prefix)
	return &watchedPrefix{prefix: prefix, nextKey: prefix, rowIndexes: map[string]int{}, historyIndex: logIndex, memoryBytes: prefixOverheadBytes + len(prefix)}
}

// setRow copies key and value. An empty value deletes the row.
func (p *watchedPrefix) setRow(key string, value []byte, changeIndex uint64) {
	index, found := p.rowIndexes[key]
	if !found {
		index, key = len(p.rows), strings.Clone(key)
		p.rows, p.rowIndexes[key] = append(p.rows, watchedRow{key: key}), index
		p.memoryBytes += rowOverheadBytes + len(key)
	}
	row := &p.rows[index]
	p.countRow(row, -1)
	if len(value) > cap(row.value) || len(value) < cap(row.value)/2 {
		row.value = make([]byte, 0, len(value))
	}
	row.value, row.changeIndex, p.lastChangeIndex = append(row.value[:0], value...), changeIndex, max(p.lastChangeIndex, changeIndex)
	p.countRow(row, 1)
}

func (p *watchedPrefix) countRow(row *watchedRow, sign int) {
	if p.memoryBytes += sign * cap(row.value); len(row.value) > 0 {
		p.liveCount += sign
		p.liveBytes += sign * (len(row.key) + len(row.value))
	}
}

// addPage keeps the rows that have changed since the page began. A change during the load therefore leaves a tombstone.
func (p *watchedPrefix) addPage(rows []wire.StoredRow) {
	for _, row := range rows {
		if _, hasChanged := p.rowIndexes[row.Key]; !hasChanged || mutation.IsActive("watch-page-overwrites-later-change") {
			p.setRow(row.Key, row.Value, 0)
		}
	}
}

func (p *watchedPrefix) exceedsLimits(factor int) bool {
	return p.liveCount > factor*kv.MaxWatchRowCount || p.liveBytes > factor*kv.MaxWatchBytes
}

// discardExcessTombstones makes the clients below logIndex get all rows.
func (p *watchedPrefix) discardExcessTombstones(logIndex uint64) {
	if p.state != stateLoaded || len(p.rows)-p.liveCount <= maxTombstoneCount {
		return
	}
	rows := p.rows
	p.discardRows()
	for _, row := range rows {
		if len(row.value) > 0 {
			p.setRow(row.key, row.value, row.changeIndex)
		}
	}
	if !mutation.IsActive("watch-forgets-deletions-silently") {
		p.historyIndex = logIndex
	}
}

func (p *watchedPrefix) discardRows() {
	p.rows, p.rowIndexes, p.liveCount, p.liveBytes, p.memoryBytes = nil, map[string]int{}, 0, 0, prefixOverheadBytes+len(p.prefix)
}

// appendChanges appends the rows for a client at known, which is at most current. They share the memory of p.
func (p *watchedPrefix) appendChanges(rows []wire.StoredRow, known, current wire.WatchPosition) (_ []wire.StoredRow, hasAllRows bool) {
	hasHistory := known.LogIndex >= p.historyIndex || known.LogIndex > 0 && mutation.IsActive("watch-delta-precedes-its-history")
	hasAllRows = !hasHistory || known.SlotVersion != current.SlotVersion || known.RecoveryEpoch != current.RecoveryEpoch || len(p.rows) > kv.MaxWatchRowCount
	if !hasAllRows && p.lastChangeIndex <= known.LogIndex {
		return rows, false
	}
	for _, row := range p.rows {
		if hasAllRows && len(row.value) > 0 || !hasAllRows && row.changeIndex > known.LogIndex {
			rows = append(rows, wire.StoredRow{Key: row.key, Value: row.value})
		}
	}
	return rows, hasAllRows
}
