// Package watch serves the polls of watches, on a replica in any role. It keeps a copy of the applied rows of each prefix that is
// being polled, with the log index of each row's last change. Log indexes are equal on all replicas, so a client can continue at any.
// It holds nothing for a client, takes no lock and logs nothing. See journal/watch.md.
package watch

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxTableBytes limits the memory of all prefixes. New ones are refused from half of it, which leaves the others capacity to grow.
	maxTableBytes = 128 << 20
	// idleTimeout is the time after its last poll at which a prefix is removed.
	idleTimeout = 10 * time.Second
	// sweepInterval is also the lifetime of the error of an oversized prefix.
	sweepInterval = time.Second
	// maxScanCount limits the pages in the store's queue, and maxWaiterCount the requests that wait for one prefix.
	maxScanCount, maxWaiterCount = 4, 256
	// A prefix may exceed its limits by transientSizeFactor between two polls, as within a batch that adds rows before it deletes others.
	transientSizeFactor = 2
)

// Replica is the state of the replication layer that a Table needs.
type Replica interface {
	// GetAppliedIndex includes the entry that is being applied.
	GetAppliedIndex() uint64
	// IsReady is false while the replica has no leader, is far behind it, or installs a state transfer.
	IsReady() bool
	// MayServeRows is false at a follower with damaged files, which is then not ready either.
	MayServeRows() bool
}

// Table has the watched prefixes of one replica.
type Table struct {
	*env.Environment
	// Replica must be set before the first request.
	Replica  Replica
	state    *batchlog.State
	observer observedRows

	// prefixes has the values of byPrefix in a deterministic order, and those that were removed since the last sweep.
	prefixes []*watchedPrefix
	byPrefix map[string]*watchedPrefix
	// prefixLengths has the distinct lengths of prefixes, in ascending order.
	prefixLengths []int
	memoryBytes   int

	loadQueue     []*watchedPrefix
	scanCount     int
	nextSweepTime time.Duration
	responseRows  []wire.StoredRow
	// ownedSlots includes the slots of all prefixes.
	ownedSlots *keyspace.SlotSet
}

// NewTable returns a table without prefixes. rows and state are the applied ones.
func NewTable(e *env.Environment, rows rowstore.Rows, state *batchlog.State) *Table {
	t := &Table{Environment: e, state: state, byPrefix: map[string]*watchedPrefix{}}
	t.observer = observedRows{Rows: rows, table: t}
	return t
}

// GetApplyTarget returns the rows to which a batch must be applied. Without prefixes, that is the store itself.
func (t *Table) GetApplyTarget() rowstore.Rows {
	if len(t.byPrefix) == 0 {
		return t.observer.Rows
	}
	return &t.observer
}

// observedRows copies the writes to a store into the table.
type observedRows struct {
	rowstore.Rows
	table *Table
}

func (o *observedRows) Put(key string, value []byte) {
	o.Rows.Put(key, value)
	o.table.recordChange(key, value)
}

func (o *observedRows) Delete(key string) {
	if o.Rows.Delete(key); !mutation.IsActive("watch-ignores-deletions") {
		o.table.recordChange(key, nil)
	}
}

func (t *Table) recordChange(key string, value []byte) {
	if keyspace.GetKeyClass(key) != keyspace.ClientKey {
		return
	}
	for _, length := range t.prefixLengths {
		if length > len(key) {
			return
		}
		if p := t.byPrefix[key[:length]]; p != nil && p.state != stateOversized {
			previousBytes, logIndex := p.memoryBytes, t.Replica.GetAppliedIndex()
			p.setRow(key, value, logIndex)
			p.discardExcessTombstones(logIndex)
			t.enforceLimits(p, previousBytes)
		}
	}
}

// enforceLimits follows a change of the rows of p, whose memoryBytes was previousBytes.
func (t *Table) enforceLimits(p *watchedPrefix, previousBytes int) {
	if t.memoryBytes += p.memoryBytes - previousBytes; p.exceedsLimits(transientSizeFactor) {
		t.markOversized(p)
	} else if t.memoryBytes > maxTableBytes && p.memoryBytes > previousBytes {
		t.removePrefix(p)
	}
}

func (t *Table) markOversized(p *watchedPrefix) {
	t.memoryBytes -= p.memoryBytes
	p.discardRows()
	t.memoryBytes += p.memoryBytes
	p.state, p.expiryTime = stateOversized, t.Now+sweepInterval
	t.answerWaiters(p)
}

func (t *Table) removePrefix(p *watchedPrefix) {
	delete(t.byPrefix, p.prefix)
	t.memoryBytes -= p.memoryBytes
	p.discardRows()
	p.state = stateRemoved
	t.answerWaiters(p)
}

// RemoveAllPrefixes follows a replacement of the store's content.
func (t *Table) RemoveAllPrefixes() {
	if !mutation.IsActive("watch-survives-state-transfer") {
		t.removePrefixes(func(*watchedPrefix) bool { return true })
	}
}

// RemoveForeignPrefixes follows each batch. The purge of a released slot must not appear as deletions, nor its later import as changes.
func (t *Table) RemoveForeignPrefixes() {
	if t.ownedSlots != t.OwnedSlots {
		t.ownedSlots = t.OwnedSlots
		t.removePrefixes(func(p *watchedPrefix) bool { return !t.OwnedSlots.ContainsKey(p.prefix) })
	}
}

func (t *Table) removePrefixes(isSelected func(*watchedPrefix) bool) {
	t.prefixLengths = t.prefixLengths[:0]
	t.prefixes = slices.DeleteFunc(t.prefixes, func(p *watchedPrefix) bool {
		if p.state != stateRemoved && isSelected(p) {
			t.removePrefix(p)
		}
		if p.state != stateRemoved {
			t.addPrefixLength(len(p.prefix))
		}
		return p.state == stateRemoved
	})
}

func (t *Table) addPrefixLength(length int) {
	if index, found := slices.BinarySearch(t.prefixLengths, length); !found {
		t.prefixLengths = slices.Insert(t.prefixLengths, index, length)
	}
}

func (t *Table) getPosition(prefix string) wire.WatchPosition {
	position := wire.WatchPosition{RecoveryEpoch: uint64(t.state.GetRecoveryEpochStart().RecoveryEpoch), LogIndex: t.Replica.GetAppliedIndex()}
	if !mutation.IsActive("watch-position-omits-slot-version") {
		position.SlotVersion = t.AppliedMap.GetKeyVersion(prefix)
	}
	return position
}

// HandlePoll answers a valid request, once its prefix is loaded.
func (t *Table) HandlePoll(replyTo env.ReplyAddress, request *wire.WatchRequest) {
	if !t.OwnedSlots.ContainsKey(request.Prefix) && !mutation.IsActive("watch-ignores-ownership") {
		t.SendWrongShard(replyTo)
		return
	}
	isBehindClient := t.getPosition(request.Prefix).Compare(request.Position) < 0 && !mutation.IsActive("watch-goes-back-at-lagging-replica")
	if isBehindClient || !t.Replica.IsReady() && !mutation.IsActive("watch-stays-at-isolated-replica") {
		t.refusePoll(replyTo, kv.RefusalUnavailable)
		return
	}
	p := t.byPrefix[request.Prefix]
	if p == nil {
		if t.memoryBytes >= maxTableBytes/2 {
			t.refusePoll(replyTo, kv.RefusalOverloaded)
			return
		}
		p = newWatchedPrefix(request.Prefix, t.Replica.GetAppliedIndex())
		t.prefixes, t.byPrefix[p.prefix], t.loadQueue = append(t.prefixes, p), p, append(t.loadQueue, p)
		t.memoryBytes += p.memoryBytes
		t.addPrefixLength(len(p.prefix))
	}
	if p.state != stateOversized {
		p.expiryTime = t.Now + idleTimeout
	}
	switch {
	case p.state >= stateLoaded:
		t.answerPoll(p, replyTo, request.Position)
	case len(p.waiters) < maxWaiterCount:
		p.waiters = append(p.waiters, waitingRequest{replyTo, request.Position})
	default:
		t.refusePoll(replyTo, kv.RefusalOverloaded)
	}
}

// refusePoll is not counted as a refusal, because it only sends the client to another replica.
func (t *Table) refusePoll(replyTo env.ReplyAddress, reason kv.RefusalReason) {
	t.SendResponse(replyTo, &wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Status: kv.StatusRefused, Refusal: reason}})
}

func (t *Table) answerWaiters(p *watchedPrefix) {
	for _, waiter := range p.waiters {
		t.answerPoll(p, waiter.replyTo, waiter.position)
	}
	p.waiters = nil
}

func (t *Table) answerPoll(p *watchedPrefix, replyTo env.ReplyAddress, known wire.WatchPosition) {
	switch {
	case p.state == stateRemoved:
		t.refusePoll(replyTo, kv.RefusalUnavailable)
	case p.state == stateOversized || p.exceedsLimits(1):
		t.SendInvalid(replyTo, fmt.Errorf("prefix %.40q exceeds the limit of a watch, %d rows and %d bytes; watch a longer prefix", p.prefix, kv.MaxWatchRowCount, kv.MaxWatchBytes))
	case t.Sender.GetUnsentBytes(replyTo.Client) >= batchlog.MaxBacklogBytes:
		t.refusePoll(replyTo, kv.RefusalOverloaded)
	default:
		response := wire.Response{WatchPosition: t.getPosition(p.prefix)}
		response.StoredRows, response.HasAllRows = p.appendChanges(t.responseRows, known, response.WatchPosition)
		t.SendResponse(replyTo, &response)
		t.responseRows = pool.ResetSlice(response.StoredRows)
	}
}

// AdvanceWatches begins pages and removes idle prefixes. It returns the time of the next required call.
// The store must not be installing a state transfer.
func (t *Table) AdvanceWatches() time.Duration {
	if len(t.prefixes) > 0 && t.Now >= t.nextSweepTime {
		t.nextSweepTime = t.Now + sweepInterval
		t.removePrefixes(func(p *watchedPrefix) bool { return t.Now >= p.expiryTime })
	}
	for len(t.loadQueue) > 0 && t.scanCount < maxScanCount {
		if p := pool.TakeFirst(&t.loadQueue); p.state == stateQueued {
			t.beginPage(p)
		}
	}
	if len(t.prefixes) == 0 {
		return env.Never
	}
	return t.nextSweepTime
}

func (t *Table) beginPage(p *watchedPrefix) {
	t.scanCount++
	p.state = stateScanning
	// No byte of UTF-8 is 0xff.
	selection := rowstore.Range{StartKey: p.nextKey, EndKey: p.prefix + "\xff", RowLimit: kv.MaxScanRowCount, ByteLimit: env.MaxPageBytes}
	t.observer.BeginScan(selection, func(page rowstore.Page) {
		if t.scanCount--; p.state != stateScanning {
			return
		}
		previousBytes := p.memoryBytes
		p.addPage(page.Rows)
		switch t.enforceLimits(p, previousBytes); {
		case p.state != stateScanning:
		case page.NextKey != "":
			p.state, p.nextKey, t.loadQueue = stateQueued, page.NextKey, append(t.loadQueue, p)
		default:
			p.state = stateLoaded
			t.answerWaiters(p)
		}
	})
}
