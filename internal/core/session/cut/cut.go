// Package cut opens and reads cuts. A cut is the state of all shards at the timestamp of a barrier. A backup
// copies one, and a snapshot of the API is one.
package cut

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/session/barrier"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// cutDistance separates a cut from the clocks, so that none passes it before its shard is armed.
	cutDistance = 1 << 32
	// cutJitter keeps the cuts of concurrent clients apart.
	cutJitter = 1 << 30
	// A reader's cut has these instead, which leave a quarter of the limit for the difference between the shards' clocks.
	readerCutDistance, readerCutJitter = wire.MaxReaderCutDistance / 2, wire.ReaderCutStep
	// renewInterval is well below the time after which a shard closes an unused cut.
	renewInterval = 5 * time.Second
	// CloseTimeout limits the wait for shards to close a cut, which they also do after a timeout.
	CloseTimeout = time.Second
)

// Opener opens and closes cuts and snapshots, and takes restore points.
type Opener struct {
	router *exchange.Router
	reader *Reader
}

// NewOpener returns an Opener whose cuts are read through reader.
func NewOpener(reader *Reader) *Opener { return &Opener{router: reader.router, reader: reader} }

// Cut is the state of all shards at one timestamp, which is a prefix of the strict serial order.
// It includes every commit acknowledged before OpenCut. Its methods are calls on the session that opened it.
type Cut struct {
	Timestamp uint64
	// ShardMap says which shard has each slot of the cut.
	ShardMap keyspace.Map
	reader   *Reader
	shards   []cutShard
	// owner is set for a reader's cut until its barrier is complete, because another reader may choose the same timestamp.
	owner lock.Owner
}

type cutShard struct {
	nextKey   string
	renewTime time.Duration
}

// OpenCut makes one attempt at a cut. It ends with a *RefusedError if a shard changes its leader or
// is slow during that attempt. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
func (o *Opener) OpenCut(options exchange.Options, failedAttemptCount int, done func(*Cut, error)) {
	o.attemptCut(o.router.NewScope(options), false, failedAttemptCount, done)
}

func (o *Opener) attemptCut(scope exchange.Scope, isReaderCut bool, failedAttemptCount int, done func(*Cut, error)) {
	cut := &Cut{reader: o.reader}
	newArmRequest := func(highestClock uint64, deferralTimeout time.Duration) wire.Request {
		const lowBits = wire.ReaderCutFlag | (wire.BarrierAlignment - 1)
		owner := o.router.NewOwner()
		if isReaderCut {
			cut.Timestamp, cut.owner = (highestClock+readerCutDistance+o.router.GetRandom().Uint64N(readerCutJitter))&^lowBits|wire.ReaderCutFlag, owner
		} else {
			cut.Timestamp = (highestClock + cutDistance + o.router.GetRandom().Uint64N(cutJitter)) &^ lowBits
		}
		arm := &wire.CutArmRequest{CutTimestamp: cut.Timestamp, DeferralTimeout: deferralTimeout, IsMovable: failedAttemptCount > 0}
		if cut.ShardMap, cut.shards = o.router.GetKeyspace(), make([]cutShard, o.router.GetShardCount()); !cut.ShardMap.IsInitial() {
			arm.ShardMap = &cut.ShardMap
		}
		return wire.Request{Owner: owner, Body: arm}
	}
	finishAttempt := func(_ uint64, err error) {
		if err == nil && o.router.GetKeyspace().GetEpoch() != cut.ShardMap.GetEpoch() {
			// The capture may have omitted a shard of the cut's map.
			err = &exchange.RefusedError{Reason: kv.RefusalUnavailable}
		}
		switch {
		case err == nil:
			done(cut, nil)
		case cut.Timestamp == 0:
			done(nil, err)
		default:
			cut.Close(func() {
				// During a resharding, any map would be out of date again after the caller's pause.
				if exchange.IsWrongShard(err) && !o.router.GetKeyspace().IsEqualTo(cut.ShardMap) {
					o.attemptCut(scope, isReaderCut, failedAttemptCount, done)
				} else {
					done(nil, err)
				}
			})
		}
	}
	barrier.RunForCut(o.router, scope, failedAttemptCount, newArmRequest, func(timestamp uint64, err error) {
		// The leaders can move a reader's cut. After a failure, the cuts at other timestamps end with their barriers.
		if cut.Timestamp = max(cut.Timestamp, timestamp); err != nil {
			finishAttempt(0, err)
		} else {
			// Only one attempt can complete a barrier at timestamp. So a close needs no owner, which a new leader would not know.
			cut.owner = lock.Owner{}
			o.router.CallAllShards(scope, wire.Request{Body: &wire.CutCaptureRequest{CutTimestamp: timestamp}}, finishAttempt)
		}
	})
}

// AttachCut returns the cut at timestamp, without its ShardMap. Another session may have opened it. The first ReadPage of shard starts at startKey.
func (o *Opener) AttachCut(timestamp uint64, shard keyspace.ShardID, startKey string) *Cut {
	cut := &Cut{Timestamp: timestamp, reader: o.reader, shards: make([]cutShard, shard+1)}
	cut.shards[shard].nextKey = startKey
	return cut
}

// Close lets all shards discard the cut.
func (c *Cut) Close(done func()) {
	request := wire.Request{Owner: c.owner, Body: &wire.CutCloseRequest{CutTimestamp: c.Timestamp}}
	c.reader.router.CallAllShards(c.reader.router.NewScope(exchange.Options{Timeout: CloseTimeout}), request, func(uint64, error) { done() })
}

// Page has stored rows in key order, outcome rows included. It may be empty.
type Page struct {
	Rows    []rowstore.Row
	HasMore bool
	// NextKey is the start of the next page, if HasMore.
	NextKey string
	// MinIDTime is the time in Unix milliseconds below which the cut may lack the outcome of a UUIDv7.
	MinIDTime uint64
}

// ReadPage reads the next page of shard, of at most rowLimit rows. A shard that is not read for 30 s
// closes the cut. The error is then a *RefusedError, as it is when all replicas have restarted.
func (c *Cut) ReadPage(options exchange.Options, shard keyspace.ShardID, rowLimit int, done func(Page, error)) {
	reader, state := c.reader, &c.shards[shard]
	if now := reader.router.GetTime(); now >= state.renewTime {
		state.renewTime = now + renewInterval
		reader.sendInBackground(shard, &wire.CutRenewRequest{CutTimestamp: c.Timestamp})
	}
	request := &wire.CutScanRequest{CutTimestamp: c.Timestamp, Page: wire.ScanRequest{StartKey: state.nextKey, Limit: rowLimit}}
	reader.callReplicas(reader.router.NewScope(options), shard, request, func(response *wire.Response) {
		if err := exchange.GetError(response); err != nil {
			done(Page{}, fmt.Errorf("shard %d: %w", shard, err))
			return
		}
		state.nextKey = response.NextKey
		done(Page{Rows: slices.Clone(response.StoredRows), HasMore: response.NextKey != "", NextKey: response.NextKey, MinIDTime: response.MinIDTime}, nil)
	})
}

// MeasureBarrierRoundTrip passes done the round trip to the replica that receives the request of TakeRestorePoint. It makes one attempt.
func (o *Opener) MeasureBarrierRoundTrip(options exchange.Options, done func(roundTrip time.Duration, err error)) {
	startTime := o.router.GetTime()
	o.router.CallLeaderOnce(o.router.NewScope(options), wire.BarrierShard, &wire.Request{Body: &wire.MapRequest{}}, func(response *wire.Response) {
		done(o.router.GetTime()-startTime, exchange.GetError(response))
	})
}

// TakeRestorePoint makes one attempt to find a timestamp at which the transactions are a prefix of the strict serial
// order that has every commit acknowledged before the call. Its role, errors and failedAttemptCount are those of OpenCut.
// If onAdvance receives the timestamp that done receives later, that prefix has no transaction invoked after onAdvance.
func (o *Opener) TakeRestorePoint(options exchange.Options, failedAttemptCount int, onAdvance func(timestamp uint64), done func(timestamp uint64, err error)) {
	barrier.RequestRestorePoint(o.router, o.router.NewScope(options), failedAttemptCount, onAdvance, done)
}
