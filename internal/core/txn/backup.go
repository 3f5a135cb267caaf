package txn

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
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

// backupServer runs this shard's side of at most one backup.
type backupServer struct {
	*environment
	locks   *lock.Table
	log     *batchLog
	writer  *rowWriter
	scanner *scanner

	backup *backup
}

func (s *backupServer) endBackup() { s.backup, s.writer.observer = nil, nil }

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

// observeWrite preserves a row that changes after the backup's timestamp.
func (s *backupServer) observeWrite(entry *lock.Entry, write lock.Write, timestamp uint64) {
	b := s.backup
	value, isPreserved := b.preserved[entry.Key]
	switch {
	case timestamp > b.timestamp && !isPreserved:
		key := strings.Clone(entry.Key)
		if row := s.locks.GetRow(entry); row.Exists() {
			value = appendStoredValue(nil, key, row)
			b.existingKeys = append(b.existingKeys, key)
		}
		b.preserved[key] = value
		b.preservedBytes += len(key) + len(value) + preservedRowOverheadBytes
	case timestamp <= b.timestamp && isPreserved && write != (lock.Write{}):
		// Deltas commute, so this one was decided after a delta with a later timestamp.
		row := mustDecodeStoredValue(entry.Key, value)
		write.ApplyTo(&row, timestamp)
		b.preserved[strings.Clone(entry.Key)] = format.AppendRow(nil, &row)
	}
}

func (s *backupServer) sweepBackup() {
	if b := s.backup; b != nil && (s.now >= b.deadline || b.preservedBytes > maxPreservedBytes) {
		s.endBackup()
	}
}

func (s *backupServer) hasBackup(timestamp uint64) bool {
	return s.backup != nil && s.backup.timestamp == timestamp
}

func (s *backupServer) handleBackupArm(request *clientRequest) {
	switch timestamp := request.BackupTimestamp; {
	case timestamp == 0 || s.hasBackup(timestamp):
	case timestamp <= s.log.clock:
		s.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
		return
	case timestamp > maxHintTimestamp+maxHintTimestamp/2:
		s.sendInvalid(request.replyTo, fmt.Errorf("backup timestamp %d would overflow the shard's clock", timestamp))
		return
	default:
		s.backup = &backup{timestamp: timestamp, deadline: s.now + backupIdleTimeout, preserved: map[string][]byte{}}
		s.writer.observer = s
	}
	s.log.respondAfterBatch(request.replyTo, &wire.Response{Timestamp: s.log.clock})
}

func (s *backupServer) handleBackupStep(request *clientRequest) {
	timestamp := request.BackupTimestamp
	switch {
	case request.Method == wire.MethodBackupEnd:
		if s.hasBackup(timestamp) {
			s.endBackup()
		}
		s.sendResponse(request.replyTo, &wire.Response{})
	case !s.hasBackup(timestamp) || request.Method == wire.MethodBackupScan && !s.backup.isCut:
		s.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
	default:
		s.backup.deadline = s.now + backupIdleTimeout
		s.log.advanceClock(timestamp)
		s.scanner.submitPage(request, s.answerBackupPage, func(b *branch) bool { return b.voteTimestamp <= timestamp })
	}
}

func (s *backupServer) answerBackupPage(page *pageRequest) {
	switch {
	case !s.hasBackup(page.backupTimestamp):
		s.sendRefusal(page.replyTo, kv.RefusalConflict, 0)
	case page.replyTo.method == wire.MethodBackupCut:
		s.backup.isCut = true
		s.sendResponse(page.replyTo, &wire.Response{Timestamp: s.log.clock})
	default:
		page.prefix = ""
		rows, hasMore := s.scanner.readPage(page, true)
		s.sendResponse(page.replyTo, s.backup.rewindPage(page, rows, hasMore))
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
