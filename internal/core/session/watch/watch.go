// Package watch follows the rows of prefixes. It polls one replica of each shard for the rows that have changed
// since the last answer, and changes the replica when that one is silent, not ready or behind. See journal/watch.md.
package watch

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// PollInterval is the time over which changes are coalesced, unless there are many readers.
	PollInterval = 100 * time.Millisecond
	// intervalPerReader limits the updates of all readers to 50,000 a second, up to maxPollInterval. An API server that cannot
	// send each update before the next sends resets, which cost it more (journal/watch.md).
	intervalPerReader, maxPollInterval = 20 * time.Microsecond, HeartbeatInterval / 2
	// HeartbeatInterval is the time without a change after which a State is published again.
	HeartbeatInterval = time.Second
)

// State is the rows of a prefix as its shard had applied them at Position. It never changes, and neither do its slices.
type State struct {
	Position wire.WatchPosition
	Rows     Rows
	// Changes has the rows that differ from the previous State, deleted ones included, in key order.
	Changes []kv.Entry
	// Staleness is the age of the last poll that a ready replica has answered.
	Staleness time.Duration
}

// Callback receives each State of a watch. An error ends the watch.
type Callback func(*State, error)

// Poller runs the watches of one session.
type Poller struct {
	router *exchange.Router
	// shards has the watches by their owners in shardMap.
	shards   []shardWatches
	shardMap keyspace.Map
	// dueTime is the earliest dueTime of the shards that have watches.
	dueTime  time.Duration
	interval time.Duration
}

// shardWatches are polled together, so that they share packets.
type shardWatches struct {
	replicaChoice
	watches []*Watch
	dueTime time.Duration
}

// Watch follows one prefix.
type Watch struct {
	poller   *Poller
	shard    keyspace.ShardID
	callback Callback
	// request has the position of rows.
	request wire.WatchRequest
	rows    Rows
	// pollTime is the start of the last poll, and confirmationTime that of the last successful one.
	pollTime, confirmationTime, publicationTime time.Duration
	// lastRefusal is that of the last poll that has failed.
	lastRefusal                    kv.RefusalReason
	hasState, isPolling, isStopped bool
}

// NewPoller returns a Poller that sends its requests through router.
func NewPoller(router *exchange.Router) *Poller {
	return &Poller{router: router, shards: make([]shardWatches, router.GetShardCount()), shardMap: router.GetKeyspace(), dueTime: exchange.Never, interval: PollInterval}
}

// SetWatchReaderCount adapts the poll interval to the number of readers that the process passes States to.
func (p *Poller) SetWatchReaderCount(readerCount int) {
	p.interval = min(max(time.Duration(readerCount)*intervalPerReader, PollInterval), maxPollInterval).Round(PollInterval / 10)
}

// StartWatch passes callback a State whenever the rows with prefix have changed, and at least every HeartbeatInterval.
// An unavailable shard delays the first State, and raises the Staleness of later ones. prefix must pass wire.ValidateWatchPrefix.
func (p *Poller) StartWatch(prefix string, callback Callback) *Watch {
	w := &Watch{poller: p, callback: callback, request: wire.WatchRequest{Prefix: prefix}}
	p.addWatch(w)
	w.startPoll()
	return w
}

func (p *Poller) addWatch(w *Watch) {
	w.shard = p.shardMap.GetShard(w.request.Prefix)
	shard := &p.shards[w.shard]
	if len(shard.watches) == 0 {
		shard.dueTime = p.computeNextPollTime(w.shard)
	}
	shard.watches, p.dueTime = append(shard.watches, w), min(p.dueTime, shard.dueTime)
}

// followKeyspace moves the watches of migrated slots. They keep their rows, and the new owner sends all of its own.
func (p *Poller) followKeyspace() {
	if p.shardMap.IsEqualTo(p.router.GetKeyspace()) {
		return
	}
	p.shardMap = p.router.GetKeyspace()
	p.shards = append(p.shards, make([]shardWatches, max(p.shardMap.GetShardCount()-len(p.shards), 0))...)
	var watches []*Watch
	for index := range p.shards {
		watches, p.shards[index].watches = append(watches, p.shards[index].watches...), nil
	}
	for _, w := range watches {
		p.addWatch(w)
	}
}

// computeNextPollTime spreads the shards over the interval, so that the readers of a server are not all woken at once.
func (p *Poller) computeNextPollTime(shard keyspace.ShardID) time.Duration {
	now, phase := p.router.GetTime(), p.interval*time.Duration(shard)/time.Duration(len(p.shards))
	return (now + p.interval - phase).Truncate(p.interval) + phase
}

// GetWatchDueTime returns the time at which AdvanceWatches must run again, or exchange.Never.
func (p *Poller) GetWatchDueTime() time.Duration { return p.dueTime }

// AdvanceWatches starts the polls and publishes the heartbeats that are due.
func (p *Poller) AdvanceWatches(now time.Duration) {
	if p.followKeyspace(); now < p.dueTime {
		return
	}
	p.dueTime = exchange.Never
	for index := range p.shards {
		shard := &p.shards[index]
		if len(shard.watches) > 0 && now >= shard.dueTime {
			shard.dueTime = p.computeNextPollTime(keyspace.ShardID(index))
			for _, w := range shard.watches {
				w.advanceWatch(now)
			}
			shard.watches = slices.DeleteFunc(shard.watches, func(w *Watch) bool { return w.isStopped })
		}
		if len(shard.watches) > 0 {
			p.dueTime = min(p.dueTime, shard.dueTime)
		}
	}
}

// FailWatches ends the watches of shard with err.
func (p *Poller) FailWatches(shard keyspace.ShardID, err error) {
	p.followKeyspace()
	for _, w := range p.shards[shard].watches {
		w.failWatch(err)
	}
}

// Stop ends the watch without a further call of its callback.
func (w *Watch) Stop() { w.isStopped, w.rows = true, Rows{} }

// GetRefusal returns why the watch has no State yet.
func (w *Watch) GetRefusal() error {
	reason := kv.RefusalUnavailable
	if w.lastRefusal == kv.RefusalOverloaded {
		reason = w.lastRefusal
	}
	return fmt.Errorf("no replica of shard %d serves the watch: %w", w.shard, &exchange.RefusedError{Reason: reason})
}

func (w *Watch) failWatch(err error) {
	if !w.isStopped {
		w.Stop()
		w.callback(nil, err)
	}
}

func (w *Watch) advanceWatch(now time.Duration) {
	if w.poller.router.IsClosed() {
		w.failWatch(&exchange.RefusedError{Reason: kv.RefusalUnavailable})
	}
	if w.hasState && !w.isStopped && now-w.publicationTime > HeartbeatInterval-w.poller.interval {
		w.publishState(nil)
	}
	if !w.isStopped && !w.isPolling {
		w.startPoll()
	}
}

func (w *Watch) startPoll() {
	router, shard := w.poller.router, &w.poller.shards[w.shard]
	w.isPolling, w.pollTime = true, router.GetTime()
	replica := shard.selectReplica(w.pollTime, router.GetLeader(w.shard))
	scope := router.NewScope(exchange.Options{Timeout: shard.getTimeout()})
	// A watch has one small request at a time, so it is exempt from the memory limit.
	router.StartExchange(exchange.Spec{Scope: scope, Shard: w.shard, Handler: w, IsDirect: true, IsContinuation: true, GroupIndex: int32(replica)}, &wire.Request{Body: &w.request})
}

// HandleResponse implements exchange.Handler.
func (w *Watch) HandleResponse(replica int, response *wire.Response, _ bool) {
	router, shard := w.poller.router, &w.poller.shards[w.shard]
	now := router.GetTime()
	switch w.isPolling = false; {
	case w.isStopped:
	case response.Code == wire.CodeWrongShard:
		// Either the next poll goes to another shard, or this replica has yet to apply the adoption.
		shard.recordFailure(now, replica, false)
	case response.Code == wire.CodeRefused:
		w.lastRefusal = response.Outcome.Refusal
		router.RequestKeyspace()
		shard.recordFailure(now, replica, now-w.pollTime >= minPollTimeout)
	case response.Code != wire.CodeOK:
		w.failWatch(exchange.GetError(response))
	default:
		shard.recordLatency(now - w.pollTime)
		w.applyResponse(response)
	}
}

func (w *Watch) applyResponse(response *wire.Response) {
	received, err := decodeRows(response.StoredRows, response.HasAllRows, w.poller.router.GetClusterID())
	if err != nil {
		w.failWatch(err)
		return
	}
	var changes []kv.Entry
	w.rows, changes = w.rows.applyChanges(received, response.HasAllRows)
	w.request.Position, w.confirmationTime = response.WatchPosition, w.pollTime
	if len(changes) > 0 || !w.hasState {
		w.hasState = true
		w.publishState(changes)
	}
}

func (w *Watch) publishState(changes []kv.Entry) {
	w.publicationTime = w.poller.router.GetTime()
	w.callback(&State{Position: w.request.Position, Rows: w.rows, Changes: changes, Staleness: w.publicationTime - w.confirmationTime}, nil)
}
