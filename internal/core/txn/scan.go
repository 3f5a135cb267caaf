package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxPageBytes ends a page early, which bounds the time that encoding it holds the event loop.
	maxPageBytes = 1 << 20
	// maxPageCount limits the pages that have not been answered.
	maxPageCount = 1024
	// maxReadingPageCount limits the pages in the store's queue, each of which keeps a copy of rows.
	maxReadingPageCount = 4
)

// scanner answers pages from the applied rows, which the store reads off the event loop.
//
// A client may have heard of a commit that this shard has only prepared. So a page waits for the
// prepared writers in its range, then for a batch, and then for the store. Attempts coordinated
// here need no wait: one that is decided is in a batch, and no client has heard of the others.
type scanner struct {
	*environment
	rows        rowstore.Scanner
	log         *batchLog
	participant *participant

	// waitingPages wait for writers, and confirmedPages for room in the store's queue.
	waitingPages, confirmedPages []*pageRequest
	// pageCount counts the unanswered pages, and readingCount those in the store's queue.
	pageCount, readingCount int
}

type pageRequest struct {
	replyTo   replyAddress
	selection rowstore.Range
	deadline  time.Duration
	writers   writerList
}

// getPrefixEnd returns the lowest key above all client keys with prefix. No byte of UTF-8 is 0xff.
func getPrefixEnd(prefix string) string { return min(prefix+"\xff", keyspace.HoldPrefix) }

// selectClientRows returns the range of a request's page, which shares no memory with the request.
func selectClientRows(request *clientRequest) rowstore.Range {
	return rowstore.Range{
		StartKey: strings.Clone(max(request.Prefix, request.StartKey)), EndKey: getPrefixEnd(request.Prefix),
		RowLimit: request.Limit, ByteLimit: maxPageBytes,
	}
}

func (s *scanner) handleScan(request *clientRequest) {
	if s.pageCount >= maxPageCount {
		s.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	selection := selectClientRows(request)
	writers := s.participant.listWriters(func(b *branch) bool {
		return slices.ContainsFunc(b.locks.Steps, func(step lock.Step) bool {
			return step.Kind.IsWrite() && step.Key >= selection.StartKey && step.Key < selection.EndKey
		})
	})
	s.participant.recallBlocks(writers)
	s.pageCount++
	s.waitingPages = append(s.waitingPages, &pageRequest{request.replyTo, selection, s.now + request.Timeout, writers})
}

// advancePages moves each page to its next wait.
func (s *scanner) advancePages() {
	s.waitingPages = slices.DeleteFunc(s.waitingPages, func(page *pageRequest) bool {
		switch refusal := page.writers.removeFinished(s.participant); {
		case len(page.writers) == 0:
			s.log.runAfterBatch(page.replyTo, func() { s.confirmedPages = append(s.confirmedPages, page) })
		case refusal != kv.RefusalNone:
			s.refusePage(page, refusal)
		case s.now >= page.deadline:
			s.refusePage(page, kv.RefusalTimeout)
		default:
			return false
		}
		return true
	})
	for len(s.confirmedPages) > 0 && s.readingCount < maxReadingPageCount {
		switch page := pool.TakeFirst(&s.confirmedPages); {
		case s.now >= page.deadline:
			s.refusePage(page, kv.RefusalTimeout)
		case !s.log.acceptsAnswer(page.replyTo.client, maxPageBytes):
			s.refusePage(page, kv.RefusalUnavailable)
		default:
			s.readPage(page)
		}
	}
}

func (s *scanner) refusePage(page *pageRequest, reason kv.RefusalReason) {
	s.pageCount--
	s.sendRefusal(page.replyTo, reason, 0)
}

// readPage answers even if the leader steps down meanwhile, because the rows are committed.
func (s *scanner) readPage(page *pageRequest) {
	s.readingCount++
	s.rows.BeginScan(page.selection, func(stored rowstore.Page) {
		s.readingCount--
		s.pageCount--
		s.counters.Reads++
		s.sendResponse(page.replyTo, &wire.Response{StoredRows: stored.Rows, NextKey: stored.NextKey})
	})
}

// stepDown sends the clients of waiting pages to the next leader.
func (s *scanner) stepDown() {
	for _, page := range slices.Concat(s.waitingPages, s.confirmedPages) {
		s.sendNotLeader(page.replyTo)
	}
}

// writerList is a set of prepared branches, and of own attempts, that a request waits for.
type writerList []attemptID

func (p *participant) listWriters(isSelected func(*branch) bool) (writers writerList) {
	for _, b := range p.branches.Select(func(b *branch) bool { return b.locks.IsHolding() && isSelected(b) }) {
		writers = append(writers, b.id)
	}
	return writers
}

// removeFinished shortens the list up to a writer that has not finished, and returns the refusal
// that this writer causes if it is in doubt.
func (w *writerList) removeFinished(p *participant) kv.RefusalReason {
	for ; len(*w) > 0; *w = (*w)[1:] {
		if b := p.findBranch((*w)[0]); b != nil {
			return b.locks.GetDoubt()
		}
		if p.coordinator.findTransaction((*w)[0]) != nil {
			break
		}
	}
	return kv.RefusalNone
}
