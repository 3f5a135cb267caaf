package txn

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	backupIdleTimeout = 30 * time.Second
	// maxPreservedBytes ends a backup that is read too slowly for the shard's write rate.
	maxPreservedBytes = 256 << 20
	// preservedRowOverheadBytes approximates the map entry of a preserved row.
	preservedRowOverheadBytes = 64
)

// backup keeps the shard readable as of one timestamp, by saving each row before the first write
// with a later timestamp. Timestamps order all conflicting transactions, so the rows of all shards
// at one timestamp are a prefix of the serial order.
type backup struct {
	timestamp uint64
	isCut     bool
	deadline  time.Duration
	// preserved maps a key to its stored value at timestamp, or to nil if it was absent.
	preserved      map[string][]byte
	preservedBytes int
	// existingKeys lists the keys with a non-nil preserved value. The store may have deleted them.
	existingKeys []string
}

// preserveRow is called before a row changes at timestamp. write is nil if the row is replaced.
func (l *leader) preserveRow(entry *lock.Entry, write *lock.Write, timestamp uint64) {
	b := l.backup
	value, isPreserved := b.preserved[entry.Key]
	switch {
	case timestamp > b.timestamp && !isPreserved:
		key := strings.Clone(entry.Key)
		if row := l.locks.GetRow(entry); row.Exists() {
			value = appendStoredValue(nil, key, row)
			b.existingKeys = append(b.existingKeys, key)
		}
		b.preserved[key] = value
		b.preservedBytes += len(key) + len(value) + preservedRowOverheadBytes
	case timestamp <= b.timestamp && isPreserved && write != nil:
		// Deltas commute, so this one was decided after a delta with a later timestamp.
		row := mustDecodeStoredValue(entry.Key, value)
		write.ApplyTo(&row, timestamp)
		b.preserved[strings.Clone(entry.Key)] = format.AppendRow(nil, &row)
	}
}

func (l *leader) sweepBackup() {
	if b := l.backup; b != nil && (l.now >= b.deadline || b.preservedBytes > maxPreservedBytes) {
		l.backup = nil
	}
}

func (l *leader) hasBackup(timestamp uint64) bool {
	return l.backup != nil && l.backup.timestamp == timestamp
}

func (l *leader) handleBackupArm(c caller, request *wire.Request) {
	switch timestamp := request.BackupTimestamp; {
	case timestamp == 0 || l.hasBackup(timestamp):
	case timestamp <= l.clock:
		l.sendRefusal(c, kv.RefusalConflict, 0)
		return
	case timestamp > maxHintTimestamp+maxHintTimestamp/2:
		l.sendInvalid(c, fmt.Errorf("backup timestamp %d would overflow the shard's clock", timestamp))
		return
	default:
		l.backup = &backup{timestamp: timestamp, deadline: l.now + backupIdleTimeout, preserved: map[string][]byte{}}
	}
	l.respondAfterBatch(c, &wire.Response{Timestamp: l.clock})
}

func (l *leader) handleBackupStep(c caller, request *wire.Request) {
	timestamp := request.BackupTimestamp
	switch {
	case request.Method == wire.MethodBackupEnd:
		if l.hasBackup(timestamp) {
			l.backup = nil
		}
		l.sendResponse(c, &wire.Response{})
	case !l.hasBackup(timestamp) || request.Method == wire.MethodBackupScan && !l.backup.isCut:
		l.sendRefusal(c, kv.RefusalConflict, 0)
	default:
		l.backup.deadline = l.now + backupIdleTimeout
		l.advanceClock(timestamp)
		l.submitPage(c, request, func(p *part) bool { return p.voteTimestamp <= timestamp })
	}
}

func (l *leader) answerBackupPage(page *pageRequest) {
	switch {
	case !l.hasBackup(page.backupTimestamp):
		l.sendRefusal(page.caller, kv.RefusalConflict, 0)
	case page.method == wire.MethodBackupCut:
		l.backup.isCut = true
		l.sendResponse(page.caller, &wire.Response{Timestamp: l.clock})
	default:
		page.prefix = ""
		rows, hasMore := l.readPage(page, true)
		l.sendResponse(page.caller, l.backup.rewindPage(page, rows, hasMore))
	}
}

// rewindPage turns a page of current rows into the same key range at the backup's timestamp.
func (b *backup) rewindPage(page *pageRequest, rows []wire.StoredRow, hasMore bool) *wire.Response {
	response := &wire.Response{HasMore: hasMore}
	if hasMore {
		response.ResumeAfter = rows[len(rows)-1].Key
	}
	rows = slices.DeleteFunc(rows, func(row wire.StoredRow) bool {
		_, isPreserved := b.preserved[row.Key]
		return isPreserved
	})
	for _, key := range b.existingKeys {
		if key > page.startAfter && (!hasMore || key <= response.ResumeAfter) {
			rows = append(rows, wire.StoredRow{Key: key, Value: b.preserved[key]})
		}
	}
	slices.SortFunc(rows, func(x, y wire.StoredRow) int { return strings.Compare(x.Key, y.Key) })
	byteCount := 0
	for index, row := range rows {
		if index == page.limit || byteCount >= 2*maxPageBytes {
			rows, response.HasMore, response.ResumeAfter = rows[:index], true, rows[index-1].Key
			break
		}
		byteCount += len(row.Key) + len(row.Value)
	}
	response.StoredRows = rows
	return response
}

func (l *leader) handleRestore(c caller, request *wire.Request) {
	if !l.hasCapacity(priorityHeadroom) {
		l.sendRefusal(c, kv.RefusalUnavailable, 0)
		return
	}
	rows := make([]kv.Row, len(request.StoredRows))
	for index, stored := range request.StoredRows {
		var err error
		if rows[index], err = l.decodeRestoredRow(stored); err != nil {
			l.sendInvalid(c, fmt.Errorf("restored row %.*q: %w", kv.MaxKeyBytes, stored.Key, err))
			return
		}
	}
	for index, stored := range request.StoredRows {
		// A later put must get a version that the restored row does not have.
		l.advanceClock(rows[index].Version.Timestamp)
		entry := l.locks.PinKey(stored.Key)
		if l.locks.IsAbsentAndUnlocked(entry) {
			l.writeRow(entry, rows[index], l.takeTimestamp())
		}
		l.locks.Unpin(entry)
		l.sealIfFull()
	}
	l.respondAfterBatch(c, &wire.Response{Timestamp: l.clock})
}

func (l *leader) decodeRestoredRow(stored wire.StoredRow) (kv.Row, error) {
	row, err := decodeStoredValue(stored.Key, stored.Value)
	switch {
	case err != nil:
		return row, err
	case len(row.Value) > kv.MaxValueBytes:
		return row, fmt.Errorf("value has %d bytes, the limit is %d", len(row.Value), kv.MaxValueBytes)
	case isOutcomeKey(stored.Key):
		return row, l.validateOwnTransactionID(strings.TrimPrefix(stored.Key, keyspace.OutcomePrefix))
	case row.Version.Timestamp == 0 || row.Version.Timestamp > 2*maxHintTimestamp:
		return row, fmt.Errorf("version timestamp %d is out of range", row.Version.Timestamp)
	case row.Counter < row.Min || row.Counter > row.Max:
		return row, fmt.Errorf("counter %d is outside its bounds [%d, %d]", row.Counter, row.Min, row.Max)
	}
	return row, l.validateOwnKey(stored.Key)
}
