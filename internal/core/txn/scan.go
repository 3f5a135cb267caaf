package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxPageBytes ends a page early, which bounds the time that it holds the event loop.
	maxPageBytes = 1 << 20
	// maxPageCount limits the pages that wait for writers, and those that wait for one batch.
	maxPageCount = 1024
)

// scanner answers pages from the applied rows.
//
// A client may have heard of a commit that this shard has only prepared, so a page first waits for
// the prepared writers in its range.
type scanner struct {
	*environment
	rows        RowStore
	log         *batchLog
	participant *participant

	// waitingPages wait for writers. After that a page belongs to a batch.
	waitingPages []*pageRequest
}

// pageRequest is a scan page or a backup step. It waits for the prepared attempts that it must
// observe, then for a batch, and then reads the applied rows. Attempts coordinated here need no
// wait: one that is decided is in a batch, and no client has heard of the others.
type pageRequest struct {
	replyTo replyAddress
	// answer is called once the batch is applied.
	answer             func(*pageRequest)
	prefix, startAfter string
	limit              int
	backupTimestamp    uint64
	deadline           time.Duration
	writers            []attemptID
}

func (s *scanner) submitPage(request *clientRequest, answer func(*pageRequest), mustObserve func(*branch) bool) {
	if len(s.waitingPages)+len(s.log.open.pages) >= maxPageCount {
		s.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	request.takePayload(nil)
	page := &pageRequest{
		replyTo: request.replyTo, answer: answer, prefix: request.Prefix, startAfter: request.StartAfter, limit: request.Limit,
		backupTimestamp: request.BackupTimestamp, deadline: s.now + request.Timeout,
	}
	for _, b := range s.participant.branches.Select(func(b *branch) bool { return b.locks.IsHolding() && mustObserve(b) }) {
		page.writers = append(page.writers, b.id)
	}
	s.waitingPages = append(s.waitingPages, page)
}

func (s *scanner) handleScan(request *clientRequest) {
	s.submitPage(request, s.answerPage, func(b *branch) bool {
		return slices.ContainsFunc(b.locks.Steps, func(step lock.Step) bool {
			return step.Kind.IsWrite() && step.Key > request.StartAfter && strings.HasPrefix(step.Key, request.Prefix)
		})
	})
}

// advancePages moves the pages whose writers have finished to the open batch.
func (s *scanner) advancePages() {
	s.waitingPages = slices.DeleteFunc(s.waitingPages, func(page *pageRequest) bool {
		refusal := kv.RefusalNone
		page.writers = slices.DeleteFunc(page.writers, func(id attemptID) bool {
			b := s.participant.findBranch(id)
			if b != nil {
				refusal = max(refusal, b.locks.GetDoubt())
			}
			return b == nil
		})
		switch {
		case len(page.writers) == 0:
			s.log.answerPageAfterBatch(page)
		case refusal != kv.RefusalNone:
			s.sendRefusal(page.replyTo, refusal, 0)
		case s.now >= page.deadline:
			s.sendRefusal(page.replyTo, kv.RefusalTimeout, 0)
		default:
			return false
		}
		return true
	})
}

func (s *scanner) answerPage(page *pageRequest) {
	s.counters.Reads++
	rows, hasMore := s.readPage(page, false)
	response := wire.Response{Entries: make([]kv.Entry, len(rows)), HasMore: hasMore}
	for index, stored := range rows {
		response.Entries[index] = kv.Entry{Key: stored.Key, Row: mustDecodeStoredValue(stored.Key, stored.Value)}
	}
	s.sendResponse(page.replyTo, &response)
}

// readPage copies the applied rows of a page into one buffer.
func (s *scanner) readPage(page *pageRequest, includesOutcomes bool) (rows []wire.StoredRow, hasMore bool) {
	var keys strings.Builder
	var values []byte
	s.rows.Scan(max(page.prefix, page.startAfter+"\x00"), func(key string, value []byte) bool {
		class := keyspace.GetKeyClass(key)
		if !strings.HasPrefix(key, page.prefix) || class != keyspace.ClientKey && !includesOutcomes {
			return false
		}
		if class == keyspace.SystemKey {
			return true
		}
		if hasMore = len(rows) == page.limit || keys.Len()+len(values) >= maxPageBytes; hasMore {
			return false
		}
		keys.WriteString(key)
		values = append(values, value...)
		rows = append(rows, wire.StoredRow{Key: keys.String()[keys.Len()-len(key):], Value: values[len(values)-len(value):]})
		return true
	})
	return rows, hasMore
}

// stepDown sends the clients of waiting pages to the next leader.
func (s *scanner) stepDown() {
	for _, page := range s.waitingPages {
		s.sendNotLeader(page.replyTo)
	}
}
