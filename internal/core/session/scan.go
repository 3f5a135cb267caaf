package session

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// DefaultScanLimit is the page size of a ScanRequest whose Limit is 0.
const DefaultScanLimit = 1000

// ScanRequest selects one page of rows.
type ScanRequest struct {
	// Prefix may be empty. If it contains a complete {tag}, only one shard is read.
	Prefix string
	// StartAfter is an exclusive lower bound: empty, or the NextStartAfter of the previous page.
	StartAfter string
	// Limit is the maximum number of rows, up to kv.MaxScanRowCount. A page may have fewer.
	Limit int
}

// ScanPage is one page of rows in ascending byte order of their keys.
type ScanPage struct {
	Entries []kv.Entry
	// NextStartAfter continues the scan. It is empty on the last page.
	NextStartAfter string
}

// ScanCallback receives the result of Scan or ScanShard.
type ScanCallback func(ScanPage, error)

// Validate returns an error that wraps kv.ErrInvalid if the request exceeds a limit.
func (r ScanRequest) Validate() error {
	if r.Limit < 0 || r.Limit > kv.MaxScanRowCount {
		return fmt.Errorf("%w: limit is %d, expected 0 to %d", kv.ErrInvalid, r.Limit, kv.MaxScanRowCount)
	}
	for _, text := range []string{r.Prefix, r.StartAfter} {
		if len(text) > kv.MaxKeyBytes || !utf8.ValidString(text) {
			return fmt.Errorf("%w: prefix or start key %.40q must be UTF-8 of at most %d bytes", kv.ErrInvalid, text, kv.MaxKeyBytes)
		}
	}
	return nil
}

type scanCall struct {
	responseCounter
	session *Session
	scope   callScope
	request wire.Request
	limit   int
	entries []kv.Entry
	// needsSort is false while entries has the rows of one shard.
	needsSort bool
	// lastCompleteKey is the lowest last key of the shards that have more rows, or empty. Rows above
	// it cannot be returned, because such a shard may have rows below them.
	lastCompleteKey string
	done            ScanCallback
}

// Scan returns a page of committed rows, merged from every shard that can own the prefix.
func (s *Session) Scan(options Options, request ScanRequest, done ScanCallback) {
	if _, hasTag := keyspace.GetTag(request.Prefix); hasTag {
		s.ScanShard(options, s.shardMap.GetShard(request.Prefix), request, done)
		return
	}
	s.scanShards(options, 0, len(s.routes), request, done)
}

// ScanShard returns a page of the committed rows of one shard.
func (s *Session) ScanShard(options Options, shard keyspace.ShardID, request ScanRequest, done ScanCallback) {
	s.scanShards(options, shard, 1, request, done)
}

func (s *Session) scanShards(options Options, firstShard keyspace.ShardID, shardCount int, request ScanRequest, done ScanCallback) {
	call := &scanCall{responseCounter: responseCounter{remainingCount: shardCount}, limit: cmp.Or(request.Limit, DefaultScanLimit), done: done}
	// Keys hash evenly, so twice the mean row count per shard, plus 8, nearly always fills the page.
	shardLimit := min(call.limit, 2*call.limit/shardCount+8)
	call.session, call.scope = s, s.newScope(options)
	call.request = wire.Request{Method: wire.MethodScan, Prefix: request.Prefix, Limit: shardLimit, CutTimestamp: options.snapshotTimestamp}
	for offset := range keyspace.ShardID(shardCount) {
		call.requestPage(firstShard+offset, request.StartAfter+"\x00")
	}
}

func (c *scanCall) requestPage(shard keyspace.ShardID, startKey string) {
	if c.request.StartKey = startKey; c.request.CutTimestamp != 0 {
		c.request.Method = wire.MethodCutScan
		c.session.callSnapshot(c.scope, shard, c.request, func(response *wire.Response) { c.handleResponse(int(shard), response, false) })
		return
	}
	c.session.startExchange(exchangeConfig{callScope: c.scope, shard: shard, groupIndex: int32(shard), handler: c}, &c.request)
}

func (c *scanCall) handleResponse(shard int, response *wire.Response, _ bool) {
	if response.NextKey != "" && len(response.StoredRows) == 0 {
		// The shard has passed only deleted rows so far.
		c.requestPage(keyspace.ShardID(shard), response.NextKey)
		return
	}
	c.acceptResponse(response, 0, 0)
	if response.NextKey != "" {
		if lastKey := response.StoredRows[len(response.StoredRows)-1].Key; c.lastCompleteKey == "" || lastKey < c.lastCompleteKey {
			c.lastCompleteKey = lastKey
		}
	}
	c.decodeRows(response.StoredRows)
	switch {
	case c.remainingCount > 0:
	case c.err != nil:
		c.done(ScanPage{}, c.err)
	default:
		c.done(c.mergePage(), nil)
	}
}

// decodeRows appends one shard's rows to entries. The node sends them as they are stored, which spares its event loop.
func (c *scanCall) decodeRows(rows []wire.StoredRow) {
	c.needsSort, c.entries = len(c.entries) > 0, slices.Grow(c.entries, len(rows))
	for _, stored := range rows {
		row, err := format.DecodeRow(stored.Value)
		if err != nil {
			c.err = fmt.Errorf("decode the row of %s: %w", keyspace.DescribeKey(stored.Key), err)
		}
		row.Version.ClusterID = c.session.config.ClusterID
		c.entries = append(c.entries, kv.Entry{Key: stored.Key, Row: row})
	}
}

func (c *scanCall) mergePage() ScanPage {
	if c.needsSort {
		slices.SortFunc(c.entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	}
	byteCount := 0
	for index := range c.entries {
		entry := &c.entries[index]
		byteCount += len(entry.Row.Value)
		if index == c.limit || byteCount > kv.MaxReadBytes || c.lastCompleteKey != "" && entry.Key > c.lastCompleteKey {
			return ScanPage{Entries: c.entries[:index], NextStartAfter: c.entries[index-1].Key}
		}
	}
	return ScanPage{Entries: c.entries, NextStartAfter: c.lastCompleteKey}
}
