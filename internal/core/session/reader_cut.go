package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The snapshots of the API are readers' cuts. Such a cut is named by its timestamp alone, so any session can read it.

const (
	// reopenDelay is the mean pause after the first failed attempt at a snapshot. It doubles up to maxReopenDelay.
	reopenDelay, maxReopenDelay = 20 * time.Millisecond, 500 * time.Millisecond
	// discardTimeout limits the wait for a follower to confirm a close, which its log also tells it.
	discardTimeout = 200 * time.Millisecond
)

// ErrSnapshotExpired reports a read of a snapshot that no longer exists.
var ErrSnapshotExpired = errors.New("snapshot expired: it was closed, was not read for " + kv.SnapshotIdleTimeout.String() + ", is older than " +
	kv.MaxSnapshotAge.String() + ", or all replicas of a shard have restarted; open a new snapshot and repeat all its reads")

// AtSnapshot returns options with which Read, Scan and ScanShard use the snapshot with this timestamp.
func AtSnapshot(options Options, timestamp uint64) Options {
	options.snapshotTimestamp = timestamp
	return options
}

// OpenSnapshot takes a reader's cut and returns its timestamp. It repeats failed attempts until the deadline.
func (s *Session) OpenSnapshot(options Options, done func(timestamp uint64, err error)) {
	s.attemptSnapshot(s.newScope(options), 0, done)
}

func (s *Session) attemptSnapshot(scope callScope, failedAttemptCount int, done func(timestamp uint64, err error)) {
	s.attemptCut(scope, true, failedAttemptCount, func(cut *Cut, err error) {
		if err == nil {
			done(cut.Timestamp, nil)
			return
		}
		refused, isRefused := errors.AsType[*RefusedError](err)
		if !isRefused || s.isClosed {
			done(0, err)
			return
		}
		delay := min(reopenDelay<<min(failedAttemptCount, maxBackoffDoublings), maxReopenDelay)
		retryTime := s.config.Clock() + max(delay/2+time.Duration(s.random.Int64N(int64(delay))), refused.RetryAfter)
		switch {
		case retryTime+maxReopenDelay < scope.deadline:
			// The delayed request is the timer.
			handler := handlerFunc(func(int, *wire.Response, bool) { s.attemptSnapshot(scope, failedAttemptCount+1, done) })
			s.startExchange(exchangeConfig{callScope: scope, handler: handler, startTime: retryTime}, &wire.Request{Method: wire.MethodValidate})
		case refused.Reason == kv.RefusalOverloaded:
			done(0, fmt.Errorf("too many snapshots are open, or were opened recently: %w", err))
		default:
			done(0, fmt.Errorf("open a snapshot, attempt %d: %w", failedAttemptCount+1, err))
		}
	})
}

// CloseSnapshot closes a snapshot for all its readers. A shard that does not answer lets it expire.
func (s *Session) CloseSnapshot(timestamp uint64, done func()) {
	request := wire.Request{Method: wire.MethodCutClose, CutTimestamp: timestamp}
	s.callAllShards(s.newScope(Options{Timeout: closeTimeout}), request, func(uint64, error) {
		scope, remainingCount := s.newScope(Options{Timeout: discardTimeout}), len(s.routes)*keyspace.ReplicaCount
		handler := handlerFunc(func(int, *wire.Response, bool) {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		})
		for node := range wire.Address(remainingCount) {
			s.startExchange(exchangeConfig{callScope: scope, shard: node.GetShard(), handler: handler, isDirect: true, groupIndex: int32(node.GetReplica())}, &request)
		}
	})
}

// cutRenewal says when this session last renewed a snapshot.
type cutRenewal struct {
	timestamp uint64
	time      time.Duration
}

// callSnapshot is callReplicas for a snapshot. A successful read keeps the snapshot open on all shards.
func (s *Session) callSnapshot(scope callScope, shard keyspace.ShardID, request wire.Request, done func(*wire.Response)) {
	s.callReplicas(scope, shard, request, func(response *wire.Response) {
		isRead := response.Code == wire.CodeOK
		if response.Outcome.Refusal == kv.RefusalConflict {
			response.Code = wire.CodeCutClosed
		}
		if done(response); isRead {
			s.renewSnapshot(request.CutTimestamp)
		}
	})
}

func (s *Session) renewSnapshot(timestamp uint64) {
	now := s.config.Clock()
	s.cutRenewals = slices.DeleteFunc(s.cutRenewals, func(renewal cutRenewal) bool { return now >= renewal.time+renewInterval })
	if slices.ContainsFunc(s.cutRenewals, func(renewal cutRenewal) bool { return renewal.timestamp == timestamp }) {
		return
	}
	s.cutRenewals = append(s.cutRenewals, cutRenewal{timestamp, now})
	for shard := range keyspace.ShardID(len(s.routes)) {
		s.renewCut(shard, timestamp)
	}
}

func (s *Session) readSnapshot(scope callScope, timestamp uint64, keys []string, done ReadCallback) {
	if scope.minTimestamp > timestamp {
		done(ReadResult{}, fmt.Errorf("%w: min_timestamp %d is above the snapshot's timestamp %d", kv.ErrInvalid, scope.minTimestamp, timestamp))
		return
	}
	groups := s.groupKeys(nil, len(keys), func(index int) string { return keys[index] })
	counter := responseCounter{remainingCount: len(groups)}
	result := ReadResult{Rows: make([]kv.Row, len(keys)), Timestamp: timestamp, AttemptCount: 1}
	for _, group := range groups {
		request := wire.Request{Method: wire.MethodCutRead, CutTimestamp: timestamp, Keys: appendSelected(nil, keys, group.indexes)}
		s.callSnapshot(scope, group.shard, request, func(response *wire.Response) {
			if counter.acceptResponse(response, len(response.Fetched), len(group.indexes)) {
				for position, index := range group.indexes {
					result.Rows[index] = response.Fetched[position].Row
				}
			}
			switch {
			case counter.remainingCount > 0:
			case counter.err != nil:
				done(ReadResult{AttemptCount: 1}, counter.err)
			default:
				done(result, nil)
			}
		})
	}
}

// HoldPage has active holds in the order of their IDs.
type HoldPage struct {
	Holds []kv.ActiveHold
	// NextStartAfter continues the scan. It is empty on the last page.
	NextStartAfter string
}

// ScanHolds returns a page of the active holds whose ID is above startAfter. options must be from AtSnapshot.
func (s *Session) ScanHolds(options Options, startAfter string, done func(HoldPage, error)) {
	request := ScanRequest{Prefix: keyspace.ActiveHoldPrefix, StartAfter: keyspace.ActiveHoldPrefix + startAfter}
	s.Scan(options, request, func(page ScanPage, err error) {
		result := HoldPage{Holds: make([]kv.ActiveHold, len(page.Entries)), NextStartAfter: keyspace.GetHoldID(page.NextStartAfter)}
		for index, entry := range page.Entries {
			hold, err := format.DecodeActiveHold(entry.Row.Value)
			if err != nil {
				done(HoldPage{}, fmt.Errorf("decode %s: %w", keyspace.DescribeKey(entry.Key), err))
				return
			}
			result.Holds[index] = kv.ActiveHold{TransactionID: keyspace.GetHoldID(entry.Key), Timestamp: entry.Row.Version.Timestamp, Deadline: hold.Deadline, Reversal: hold.Reversal}
		}
		done(result, err)
	})
}
