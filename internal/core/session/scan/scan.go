// Package scan reads rows in key order, a page at a time, and merges the pages of the shards.
package scan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/cut"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// DefaultLimit is the page size of a Request whose Limit is 0.
const DefaultLimit = 1000

// Request selects one page of rows.
type Request struct {
	// Prefix may be empty. If it contains a complete {tag}, only one shard is read.
	Prefix string
	// StartAfter and EndBefore are the exclusive lower and upper bound of the keys, in either direction. An empty one does not apply.
	StartAfter, EndBefore string
	// IsReverse returns the highest keys first.
	IsReverse bool
	// Limit is the maximum number of rows, up to kv.MaxScanRowCount. A page may have fewer.
	Limit int
}

// Page is one page of rows in byte order of their keys, which is descending for a reverse scan.
type Page struct {
	Entries []kv.Entry
	// NextStartAfter continues a forward scan, and NextEndBefore a reverse one. Both are empty on the last page.
	NextStartAfter, NextEndBefore string
}

// GetLastKey returns the one of NextStartAfter and NextEndBefore that is set.
func (p Page) GetLastKey() string { return p.NextStartAfter + p.NextEndBefore }

// ContinueAfter returns the request for the rows that follow lastKey in its direction. If lastKey is empty, it returns r and false.
func (r Request) ContinueAfter(lastKey string) (next Request, hasMore bool) {
	switch {
	case lastKey == "":
	case r.IsReverse:
		r.EndBefore = min(lastKey, cmp.Or(r.EndBefore, lastKey))
	default:
		r.StartAfter = max(lastKey, r.StartAfter)
	}
	return r, lastKey != ""
}

// Callback receives the result of Scan or ScanShard.
type Callback func(Page, error)

// Validate returns an error that wraps kv.ErrInvalid if the request exceeds a limit.
func (r Request) Validate() error {
	if r.Limit < 0 || r.Limit > kv.MaxScanRowCount {
		return fmt.Errorf("%w: limit is %d, expected 0 to %d", kv.ErrInvalid, r.Limit, kv.MaxScanRowCount)
	}
	for _, text := range []string{r.Prefix, r.StartAfter, r.EndBefore} {
		if len(text) > kv.MaxKeyBytes || !utf8.ValidString(text) {
			return fmt.Errorf("%w: prefix or bound %.40q must be UTF-8 of at most %d bytes", kv.ErrInvalid, text, kv.MaxKeyBytes)
		}
	}
	if r.IsReverse && r.EndBefore != "" && r.StartAfter > r.EndBefore {
		return fmt.Errorf("%w: start_after %.40q is above end_before %.40q; start_after is the lower bound in a reverse scan too", kv.ErrInvalid, r.StartAfter, r.EndBefore)
	}
	return nil
}

// Scanner runs scans.
type Scanner struct {
	partialBudget exchange.PartialBudget
	router        *exchange.Router
	snapshots     *cut.Reader
}

// NewScanner returns a Scanner that reads current rows through router, and those of snapshots through snapshots.
func NewScanner(router *exchange.Router, snapshots *cut.Reader) *Scanner {
	return &Scanner{router: router, snapshots: snapshots}
}

type scanCall struct {
	exchange.ResponseCounter
	scanner *Scanner
	scope   exchange.Scope
	page    wire.ScanRequest
	parts   []scanPart
	// snapshotTimestamp is 0 for a scan of current rows.
	snapshotTimestamp uint64
	limit             int
	entries           []kv.Entry
	// needsSort is false while entries has the rows of one shard.
	needsSort bool
	// lastCompleteKey is the earliest last key of the shards that have more rows, or empty. Rows after
	// it cannot be returned, because such a shard may have rows before them.
	lastCompleteKey string
	// refusedKey is the earliest NextKey from which a shard has refused to continue after an empty page, with the error refusal.
	refusedKey string
	refusal    error
	done       Callback
}

// Scan returns a page of committed rows, merged from every shard that can own the prefix.
func (s *Scanner) Scan(options exchange.Options, request Request, done Callback) {
	s.scanSlots(s.router.NewScope(options), exchange.GetSnapshotTimestamp(options), allShards, request, done)
}

// ScanShard returns a page of the committed rows whose slots belong to shard in the initial map, wherever they are now.
// So consecutive pages miss no row, whatever migrates between them.
func (s *Scanner) ScanShard(options exchange.Options, shard keyspace.ShardID, request Request, done Callback) {
	s.scanSlots(s.router.NewScope(options), exchange.GetSnapshotTimestamp(options), int(shard), request, done)
}

// scanSlots starts again if a slot is no longer on the shard that it has asked. initialShard is that of ScanShard, or allShards.
func (s *Scanner) scanSlots(scope exchange.Scope, snapshotTimestamp uint64, initialShard int, request Request, done Callback) {
	call := &scanCall{scanner: s, scope: scope, snapshotTimestamp: snapshotTimestamp, limit: cmp.Or(request.Limit, DefaultLimit)}
	call.page = wire.ScanRequest{Prefix: request.Prefix, StartKey: request.StartAfter + "\x00", EndKey: request.EndBefore, IsReverse: request.IsReverse}
	call.done = func(page Page, err error) {
		if exchange.IsWrongShard(err) {
			s.scanSlots(scope, snapshotTimestamp, initialShard, request, done)
		} else {
			done(page, err)
		}
	}
	if snapshotTimestamp == 0 {
		call.requestParts(divideScan(s.router.GetKeyspace(), initialShard, request.Prefix))
		return
	}
	likelyShard := divideScan(s.router.GetKeyspace(), initialShard, request.Prefix)[0].shard
	s.snapshots.FindSnapshotMap(scope, snapshotTimestamp, likelyShard, func(shardMap keyspace.Map, err error) {
		if err != nil {
			done(Page{}, err)
		} else {
			call.requestParts(divideScan(shardMap, initialShard, request.Prefix))
		}
	})
}

func (c *scanCall) requestParts(parts []scanPart) {
	// Keys hash evenly, so twice the mean row count per shard, plus 8, nearly always fills the page.
	c.parts, c.RemainingCount, c.page.Limit = parts, len(parts), min(c.limit, 2*c.limit/len(parts)+8)
	for partIndex := range parts {
		c.requestPage(partIndex, c.page, c)
	}
}

func (c *scanCall) requestPage(partIndex int, page wire.ScanRequest, handler exchange.Handler) {
	shard := c.parts[partIndex].shard
	page.Slots = c.parts[partIndex].slots
	if c.snapshotTimestamp != 0 && !mutation.IsActive("snapshot-scan-reads-current-rows") {
		request := &wire.CutScanRequest{CutTimestamp: c.snapshotTimestamp, Page: page}
		c.scanner.snapshots.CallSnapshot(c.scope, shard, request, func(response *wire.Response) { handler.HandleResponse(partIndex, response, false) })
		return
	}
	c.scanner.router.StartExchange(exchange.Spec{Scope: c.scope, Shard: shard, GroupIndex: int32(partIndex), Handler: handler}, &wire.Request{Body: &page})
}

// continueShard follows an empty page. The part has no rows before nextKey, so its refusal does not affect those of other shards.
func (c *scanCall) continueShard(partIndex int, nextKey string) {
	page := c.page
	if page.IsReverse {
		page.EndKey = nextKey
	} else {
		page.StartKey = nextKey
	}
	c.requestPage(partIndex, page, exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeRefused {
			if c.refusal == nil || c.compareKeys(nextKey, c.refusedKey) < 0 {
				c.refusedKey, c.refusal = nextKey, exchange.GetError(response)
			}
			response = &wire.Response{}
		}
		c.HandleResponse(partIndex, response, false)
	}))
}

func (c *scanCall) HandleResponse(partIndex int, response *wire.Response, _ bool) {
	if response.NextKey != "" && len(response.StoredRows) == 0 {
		// The shard has passed only deleted rows so far, or has reached a row that is in doubt.
		c.continueShard(partIndex, response.NextKey)
		return
	}
	c.AcceptResponse(response, 0, 0)
	if response.NextKey != "" {
		c.limitPage(response.StoredRows[len(response.StoredRows)-1].Key)
	}
	c.decodeRows(response.StoredRows)
	addedBytes := 0
	for _, stored := range response.StoredRows {
		addedBytes += len(stored.Key) + len(stored.Value)
	}
	if !c.RetainBytes(&c.scanner.partialBudget, addedBytes) {
		c.entries, c.lastCompleteKey = nil, ""
	}
	switch {
	case c.RemainingCount > 0:
	case c.Err != nil:
		c.done(Page{}, c.Err)
	default:
		c.done(c.mergePage())
	}
}

// compareKeys orders keys in the direction of the scan.
func (c *scanCall) compareKeys(a, b string) int {
	if c.page.IsReverse {
		return strings.Compare(b, a)
	}
	return strings.Compare(a, b)
}

func (c *scanCall) buildPage(entries []kv.Entry, lastKey string) Page {
	if c.page.IsReverse {
		return Page{Entries: entries, NextEndBefore: lastKey}
	}
	return Page{Entries: entries, NextStartAfter: lastKey}
}

// limitPage moves lastCompleteKey back to lastKey.
func (c *scanCall) limitPage(lastKey string) {
	if c.lastCompleteKey == "" || c.compareKeys(lastKey, c.lastCompleteKey) < 0 {
		c.lastCompleteKey = lastKey
	}
}

// decodeRows appends one shard's rows to entries. The node sends them as they are stored, which spares its event loop.
func (c *scanCall) decodeRows(rows []wire.StoredRow) {
	c.needsSort, c.entries = len(c.entries) > 0, slices.Grow(c.entries, len(rows))
	for _, stored := range rows {
		row, err := format.DecodeRow(stored.Value)
		if err != nil {
			c.Err = fmt.Errorf("decode the row of %s: %w", keyspace.DescribeKey(stored.Key), err)
		}
		row.Version.ClusterID = c.scanner.router.GetClusterID()
		c.entries = append(c.entries, kv.Entry{Key: stored.Key, Row: row})
	}
}

func (c *scanCall) mergePage() (Page, error) {
	if c.needsSort {
		slices.SortFunc(c.entries, func(a, b kv.Entry) int { return c.compareKeys(a.Key, b.Key) })
	}
	if c.refusal != nil {
		c.entries = slices.DeleteFunc(c.entries, func(entry kv.Entry) bool {
			return (entry.Key < c.refusedKey) == c.page.IsReverse && !mutation.IsActive("merged-page-passes-in-doubt-row")
		})
		if len(c.entries) == 0 {
			return Page{}, c.refusal
		}
		c.limitPage(c.entries[len(c.entries)-1].Key)
	}
	byteCount := 0
	for index := range c.entries {
		entry := &c.entries[index]
		byteCount += len(entry.Row.Value)
		if index == c.limit || byteCount > kv.MaxReadBytes || c.lastCompleteKey != "" && c.compareKeys(entry.Key, c.lastCompleteKey) > 0 {
			return c.buildPage(c.entries[:index], c.entries[index-1].Key), nil
		}
	}
	return c.buildPage(c.entries, c.lastCompleteKey), nil
}

// maxPageReversalCount limits a HoldPage. A reversal of a few stored bytes takes hundreds in memory.
const maxPageReversalCount = 64 * kv.MaxHoldAdditionCount

// HoldPage has active holds in the order of their IDs.
type HoldPage struct {
	Holds []kv.ActiveHold
	// NextStartAfter continues the scan. It is empty on the last page.
	NextStartAfter string
}

// ScanHolds returns a page of the active holds whose ID is above startAfter. options must be from AtSnapshot.
func (s *Scanner) ScanHolds(options exchange.Options, startAfter string, done func(HoldPage, error)) {
	request := Request{Prefix: keyspace.ActiveHoldPrefix, StartAfter: keyspace.ActiveHoldPrefix + startAfter}
	s.Scan(options, request, func(page Page, err error) {
		result := HoldPage{Holds: make([]kv.ActiveHold, len(page.Entries)), NextStartAfter: keyspace.GetHoldID(page.NextStartAfter)}
		reversalCount := 0
		for index, entry := range page.Entries {
			hold, err := format.DecodeActiveHold(entry.Row.Value)
			if err != nil {
				done(HoldPage{}, fmt.Errorf("decode %s: %w", keyspace.DescribeKey(entry.Key), err))
				return
			}
			if reversalCount += len(hold.Reversal); reversalCount > maxPageReversalCount {
				result.Holds, result.NextStartAfter = result.Holds[:index], result.Holds[index-1].TransactionID
				break
			}
			result.Holds[index] = kv.ActiveHold{TransactionID: keyspace.GetHoldID(entry.Key), Timestamp: entry.Row.Version.Timestamp, Deadline: hold.Deadline, Reversal: hold.Reversal}
		}
		done(result, err)
	})
}
