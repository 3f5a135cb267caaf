package txn

import (
	"slices"
	"strings"
	"time"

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

// pageRequest is a scan page or a backup step. It waits for the prepared attempts that it must
// observe, then for a batch, and then reads the applied rows. Attempts coordinated here need no
// wait: one that is decided is in a batch, and no client has heard of the others.
type pageRequest struct {
	caller
	prefix, startAfter string
	limit              int
	backupTimestamp    uint64
	deadline           time.Duration
	writers            []attemptID
}

func (l *leader) submitPage(c caller, request *wire.Request, mustObserve func(*part) bool) {
	if len(l.waitingPages)+len(l.log.open.pages) >= maxPageCount {
		l.sendRefusal(c, kv.RefusalOverloaded, 0)
		return
	}
	l.takePayload(nil)
	page := &pageRequest{
		caller: c, prefix: request.Prefix, startAfter: request.StartAfter, limit: request.Limit,
		backupTimestamp: request.BackupTimestamp, deadline: l.now + request.Timeout,
	}
	for _, p := range l.parts.Select(func(p *part) bool { return p.locks.IsHolding() && mustObserve(p) }) {
		page.writers = append(page.writers, p.id)
	}
	l.waitingPages = append(l.waitingPages, page)
}

func (l *leader) handleScan(c caller, request *wire.Request) {
	l.submitPage(c, request, func(p *part) bool {
		return slices.ContainsFunc(p.locks.Steps, func(step lock.Step) bool {
			return step.Kind.IsWrite() && step.Key > request.StartAfter && strings.HasPrefix(step.Key, request.Prefix)
		})
	})
}

// advancePages moves the pages whose writers have finished to the open batch.
func (l *leader) advancePages() {
	l.waitingPages = slices.DeleteFunc(l.waitingPages, func(page *pageRequest) bool {
		refusal := kv.RefusalNone
		page.writers = slices.DeleteFunc(page.writers, func(id attemptID) bool {
			p := l.findPart(id)
			if p != nil {
				refusal = max(refusal, p.locks.GetDoubt())
			}
			return p == nil
		})
		switch {
		case len(page.writers) == 0:
			l.log.open.pages = append(l.log.open.pages, page)
			l.scheduleBatch(0)
		case refusal != kv.RefusalNone:
			l.sendRefusal(page.caller, refusal, 0)
		case l.now >= page.deadline:
			l.sendRefusal(page.caller, kv.RefusalTimeout, 0)
		default:
			return false
		}
		return true
	})
}

func (l *leader) answerPage(page *pageRequest) {
	if page.method != wire.MethodScan {
		l.answerBackupPage(page)
		return
	}
	l.counters.Reads++
	rows, hasMore := l.readPage(page, false)
	response := wire.Response{Entries: make([]kv.Entry, len(rows)), HasMore: hasMore}
	for index, stored := range rows {
		response.Entries[index] = kv.Entry{Key: stored.Key, Row: mustDecodeStoredValue(stored.Key, stored.Value)}
	}
	l.sendResponse(page.caller, &response)
}

// readPage copies the applied rows of a page into one buffer.
func (l *leader) readPage(page *pageRequest, includesOutcomes bool) (rows []wire.StoredRow, hasMore bool) {
	var keys strings.Builder
	var values []byte
	l.rows.Scan(max(page.prefix, page.startAfter+"\x00"), func(key string, value []byte) bool {
		if !strings.HasPrefix(key, page.prefix) || isOutcomeKey(key) && !includesOutcomes {
			return false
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
