package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/watch"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// WatchUpdate is one step of a watch. All readers of a prefix share it, so it must not be modified.
type WatchUpdate struct {
	// IsReset is true if Entries has all rows, and replaces the reader's. The first update is a reset, and so is one
	// for a reader that has fallen behind.
	IsReset bool
	// Entries is in key order. Unless IsReset, it has the rows that have changed, with an absent Row for a deleted one.
	// It is empty in a heartbeat, which follows each second without a change.
	Entries []kv.Entry
	// Position identifies the state of the shard that the reader now has. For one prefix of one cluster, a higher string is a later state.
	Position string
	// Staleness is the time since a replica that has a leader last confirmed that state. It grows while the shard is unavailable.
	Staleness time.Duration
}

// ApplyTo changes rows, which has the result of all earlier updates of the watch, to the state of this one.
func (u *WatchUpdate) ApplyTo(rows map[string]kv.Row) {
	if u.IsReset {
		clear(rows)
	}
	for _, entry := range u.Entries {
		if entry.Row.Exists() {
			rows[entry.Key] = entry.Row
		} else {
			delete(rows, entry.Key)
		}
	}
}

// Watch yields the rows with prefix, which must contain a complete {tag}, and then their changes, at most ten times a second.
// Each state is one that the shard has committed, and is never older than the previous one. Followers serve it without locks,
// so it lags behind commits. All watches of one prefix through one Client cost the cluster as much as one.
//
// An error ends the sequence: that of ctx, a *RefusedError if the first update takes longer than the client's timeout, or
// kv.ErrInvalid if the rows exceed kv.MaxWatchRowCount or kv.MaxWatchBytes. A later outage only raises WatchUpdate.Staleness.
func (c *Client) Watch(ctx context.Context, prefix string) iter.Seq2[*WatchUpdate, error] {
	return func(yield func(*WatchUpdate, error) bool) {
		err := c.OfferUpdates(ctx, prefix, func(update *WatchUpdate) (bool, error) {
			if !yield(update, nil) {
				return true, errReaderLeft
			}
			return true, nil
		})
		if !errors.Is(err, errReaderLeft) {
			yield(nil, err)
		}
	}
}

var errReaderLeft = errors.New("the reader has ended the sequence")

// OfferUpdates is Watch for a server that forwards the updates, and returns the error that ends it or that accept returns.
// An update that is not accepted is offered again, or replaced by a reset, so a waiting reader keeps no outdated rows.
func (c *Client) OfferUpdates(ctx context.Context, prefix string, accept func(*WatchUpdate) (isAccepted bool, _ error)) error {
	if err := wire.ValidateWatchPrefix(prefix); err != nil {
		return err
	}
	// A select locks the channel of ctx, which thousands of readers may share.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shared := c.watches.joinWatch(c, prefix)
	defer c.watches.leaveWatch(prefix, shared)
	current := shared.latest.Load()
	if current.sequence == 0 && current.err == nil {
		if err := c.awaitFirstState(ctx, shared, current); err != nil {
			return err
		}
	}
	for lastSequence := uint64(0); ; {
		current = shared.latest.Load()
		if err := cmp.Or(ctx.Err(), current.err); err != nil {
			return err
		}
		update, sequence, superseded := current.change, current.sequence, current.superseded
		if lastSequence == 0 || current.sequence != lastSequence+1 {
			update = current.getReset()
		}
		if isAccepted, err := accept(update); err != nil {
			return err
		} else if !isAccepted {
			_ = retry.Sleep(ctx, watch.PollInterval) // The next iteration returns the error of ctx.
			continue
		}
		lastSequence = sequence
		select {
		case <-superseded:
		case <-ctx.Done():
		}
	}
}

func (c *Client) awaitFirstState(ctx context.Context, shared *sharedWatch, initial *publication) error {
	timer := time.NewTimer(cmp.Or(c.applyDefaults(c.options).Timeout, DefaultTimeout))
	defer timer.Stop()
	select {
	case <-initial.superseded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-timer.C:
		_, err := driver.Call(ctx, shared.loop, func(_ *session.Session, done func(struct{}, error)) { done(struct{}{}, shared.watch.GetRefusal()) })
		return err
	}
}

// publication is one state of a sharedWatch, or its error.
type publication struct {
	// sequence is 0 before the first state.
	sequence uint64
	// change is for the readers of the previous publication. The first of all others builds their reset.
	change     *WatchUpdate
	getReset   func() *WatchUpdate
	err        error
	superseded chan struct{}
}

// sharedWatch passes the states of one watch to any number of readers, at a cost that does not depend on how fast they read.
type sharedWatch struct {
	loop   *driver.Loop
	latest atomic.Pointer[publication]
	// watch and chargedBytes belong to the goroutine of loop, and readerCount to watchTable.mutex.
	watch        *watch.Watch
	chargedBytes int64
	readerCount  int
}

// publishState is the watch.Callback.
func (w *sharedWatch) publishState(clusterID uint64, state *watch.State, err error) {
	previous := w.latest.Load()
	next := &publication{sequence: previous.sequence + 1, err: err, superseded: make(chan struct{})}
	if err == nil {
		position := formatWatchPosition(clusterID, state.Position)
		next.change = &WatchUpdate{Entries: state.Changes, Position: position, Staleness: state.Staleness}
		next.getReset = sync.OnceValue(func() *WatchUpdate {
			return &WatchUpdate{IsReset: true, Entries: state.Rows.ListEntries(), Position: position, Staleness: state.Staleness}
		})
	}
	w.latest.Store(next)
	close(previous.superseded)
}

// formatWatchPosition marks a slot's version with a letter that is above all hexadecimal digits.
func formatWatchPosition(clusterID uint64, position wire.WatchPosition) string {
	slotVersion := ""
	if position.SlotVersion != 0 {
		slotVersion = fmt.Sprintf("v%08x", position.SlotVersion)
	}
	return fmt.Sprintf("%016x%s%08x%016x", clusterID, slotVersion, position.RecoveryEpoch, position.LogIndex)
}

// watchTable has the watches of a Client by their prefixes.
type watchTable struct {
	mutex   sync.Mutex
	watches map[string]*sharedWatch
	// readerCount is the sum over all watches.
	readerCount atomic.Int64
	// chargedBytes is that sum too. It is limited only in a gateway, whose clients choose the prefixes.
	chargedBytes atomic.Int64
	isGateway    bool
}

// A gateway keeps maxWatchedBytes of the prefixes above smallWatchBytes. The limit on its streams bounds the others.
const maxWatchedBytes, smallWatchBytes = 96 << 20, 16 << 10

func newWatchTable(isGateway bool) *watchTable {
	return &watchTable{watches: map[string]*sharedWatch{}, isGateway: isGateway}
}

// chargeRows replaces the charge of shared with byteCount, and returns an error if it has grown past the limit.
func (t *watchTable) chargeRows(shared *sharedWatch, byteCount int64) error {
	if byteCount <= smallWatchBytes || !t.isGateway {
		byteCount = 0
	}
	addedBytes := byteCount - shared.chargedBytes
	if shared.chargedBytes = byteCount; addedBytes != 0 && t.chargedBytes.Add(addedBytes) > maxWatchedBytes && addedBytes > 0 {
		return fmt.Errorf("the server has its limit of %d bytes of watched rows; use another server: %w", maxWatchedBytes, &RefusedError{Reason: kv.RefusalOverloaded})
	}
	return nil
}

// stopWatch runs on the goroutine of shared.loop.
func (t *watchTable) stopWatch(shared *sharedWatch) {
	shared.watch.Stop()
	t.chargedBytes.Add(-shared.chargedBytes)
	shared.chargedBytes = 0
}

// joinWatch starts a watch unless prefix has one that has not failed. leaveWatch must follow.
func (t *watchTable) joinWatch(c *Client, prefix string) *sharedWatch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shared := t.watches[prefix]
	if shared == nil || shared.latest.Load().err != nil {
		shared = &sharedWatch{loop: c.getKeyLoop(prefix)}
		shared.latest.Store(&publication{superseded: make(chan struct{})})
		t.watches[prefix] = shared
		if err := shared.loop.PostTask(func(s *session.Session) {
			shared.watch = s.StartWatch(prefix, func(state *watch.State, err error) {
				if s.SetWatchReaderCount(int(t.readerCount.Load())); err == nil {
					err = t.chargeRows(shared, int64(state.Rows.GetBytes()))
				}
				// A closed session calls this before StartWatch returns.
				if err != nil && shared.watch != nil {
					t.stopWatch(shared)
				}
				shared.publishState(c.clusterID, state, err)
			})
		}); err != nil {
			shared.publishState(c.clusterID, nil, err)
		}
	}
	t.readerCount.Add(1)
	shared.readerCount++
	return shared
}

func (t *watchTable) leaveWatch(prefix string, shared *sharedWatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readerCount.Add(-1)
	if shared.readerCount--; shared.readerCount > 0 {
		return
	}
	if t.watches[prefix] == shared {
		delete(t.watches, prefix)
	}
	if shared.latest.Load().err == nil {
		_ = shared.loop.PostTask(func(*session.Session) { t.stopWatch(shared) }) // A closed client has no watches.
	}
}
