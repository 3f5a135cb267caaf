package read

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxPageCount limits the pages that have not been answered.
	maxPageCount = 1024
	// MaxReadingPageCount limits the pages in the store's queue, each of which keeps a copy of rows.
	MaxReadingPageCount = 4
)

// Scanner answers pages from the applied rows, which the store reads off the event loop.
//
// A client may have heard of a commit that this shard has only prepared. So a page waits for the
// prepared writers in its range, then for a batch, and then for the store. Attempts coordinated
// here need no wait: one that is decided is in a batch, and no client has heard of the others.
type Scanner struct {
	*env.Environment
	rows    rowstore.Scanner
	log     *batchlog.Log
	manager *commit.Manager

	// waitingPages wait for writers, and confirmedPages for capacity in the store's queue.
	waitingPages, confirmedPages []*pageRequest
	// pageCount counts the unanswered pages, and readingCount those in the store's queue.
	pageCount, readingCount int
}

// NewScanner returns a scanner of rows.
func NewScanner(e *env.Environment, rows rowstore.Scanner, log *batchlog.Log, manager *commit.Manager) *Scanner {
	return &Scanner{Environment: e, rows: rows, log: log, manager: manager}
}

type pageRequest struct {
	replyTo   env.ReplyAddress
	selection rowstore.Range
	deadline  time.Duration
	writers   commit.WriterList
	// doubt is the refusal of a writer in doubt, if selection has been shortened to end before its key in the direction of the scan.
	doubt kv.RefusalReason
}

// getPrefixEnd returns the lowest key above all client keys with prefix. No byte of UTF-8 is 0xff.
func getPrefixEnd(prefix string) string { return min(prefix+"\xff", keyspace.HoldPrefix) }

// SelectClientRows returns the range of a request's page, which shares no memory with the request.
func SelectClientRows(request *wire.ScanRequest) rowstore.Range {
	startKey, endKey := max(request.Prefix, request.StartKey), getPrefixEnd(request.Prefix)
	if request.EndKey != "" {
		endKey = min(endKey, request.EndKey)
	}
	return rowstore.Range{
		StartKey: strings.Clone(startKey), EndKey: strings.Clone(endKey), RowLimit: request.Limit, ByteLimit: env.MaxPageBytes, IsReverse: request.IsReverse,
	}
}

// HandleScan queues the request for a page.
func (s *Scanner) HandleScan(request *env.Request, scan *wire.ScanRequest) {
	if s.pageCount >= maxPageCount {
		s.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	selection := SelectClientRows(scan)
	// A page that arrives before the adoption of its slots would not wait for the writers at their former owner.
	if selection.Slots = GetScanSlots(s.Environment, scan); !s.ownsPage(&selection) {
		s.SendWrongShard(request.ReplyTo)
		return
	}
	if strings.HasPrefix(scan.Prefix, keyspace.OutcomePrefix+keyspace.ImportIDPrefix) && !mutation.IsActive("scan-omits-import-ids") {
		selection.EndKey = scan.Prefix + "\xff"
	}
	writers := s.manager.ListPreparedWriters(selection.StartKey, selection.EndKey)
	s.pageCount++
	s.waitingPages = append(s.waitingPages, &pageRequest{request.ReplyTo, selection, s.Now + request.Timeout, writers, kv.RefusalNone})
}

// AdvancePages moves each page to its next wait.
func (s *Scanner) AdvancePages() {
	s.waitingPages = slices.DeleteFunc(s.waitingPages, func(page *pageRequest) bool {
		if refusal := s.manager.RemoveFinished(&page.writers); refusal != kv.RefusalNone {
			selection := &page.selection
			isReverse := selection.IsReverse && !mutation.IsActive("reverse-scan-skips-in-doubt-rows")
			selection.StartKey, selection.EndKey = s.manager.ExcludeInDoubtWriters(&page.writers, selection.StartKey, selection.EndKey, isReverse)
			page.doubt = refusal
		}
		switch {
		case page.doubt != kv.RefusalNone && page.selection.EndKey == page.selection.StartKey:
			s.refusePage(page, page.doubt)
		case len(page.writers) == 0:
			s.log.RunAfterBatch(page.replyTo, func() { s.confirmedPages = append(s.confirmedPages, page) })
		case s.Now >= page.deadline:
			s.refusePage(page, kv.RefusalTimeout)
		default:
			return false
		}
		return true
	})
	for len(s.confirmedPages) > 0 && s.readingCount < MaxReadingPageCount {
		switch page := pool.TakeFirst(&s.confirmedPages); {
		case s.Now >= page.deadline:
			s.refusePage(page, kv.RefusalTimeout)
		case !s.ownsPage(&page.selection) && !mutation.IsActive("scan-checks-ownership-on-arrival"):
			s.pageCount--
			s.SendWrongShard(page.replyTo)
		case !s.log.AcceptsAnswer(page.replyTo.Client, env.MaxPageBytes):
			s.refusePage(page, kv.RefusalUnavailable)
		default:
			s.readPage(page)
		}
	}
}

func (s *Scanner) refusePage(page *pageRequest, reason kv.RefusalReason) {
	s.pageCount--
	s.SendRefusal(page.replyTo, reason, 0)
}

// readPage answers even if the leader steps down meanwhile, because the rows are committed.
func (s *Scanner) readPage(page *pageRequest) {
	s.readingCount++
	if *page.selection.Slots == *s.OwnedSlots || mutation.IsActive("scan-returns-unrequested-slots") {
		page.selection.Slots = s.VisibleSlots
	}
	s.rows.BeginScan(page.selection, func(stored rowstore.Page) {
		s.readingCount--
		if page.doubt != kv.RefusalNone && stored.NextKey == "" && !mutation.IsActive("scan-ends-at-in-doubt-row") {
			// Even an empty page tells the session up to which key it can return the rows of other shards.
			if stored.NextKey = page.selection.EndKey; page.selection.IsReverse {
				stored.NextKey = page.selection.StartKey
			}
		}
		s.pageCount--
		s.Counters.Reads++
		s.SendResponse(page.replyTo, &wire.Response{StoredRows: stored.Rows, NextKey: stored.NextKey})
	})
}

// StepDown sends the clients of waiting pages to the next leader.
func (s *Scanner) StepDown() {
	for _, page := range slices.Concat(s.waitingPages, s.confirmedPages) {
		s.SendNotLeader(page.replyTo)
	}
}
