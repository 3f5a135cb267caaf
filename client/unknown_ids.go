package client

import (
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// unknownIDGenerationSize is the number of IDs that a client remembers at least. It remembers at most twice as many.
	unknownIDGenerationSize = 100_000
	// unknownIDRetention is the time after the status unknown in which no call with that ID is refused, even if the ID
	// has been evicted.
	unknownIDRetention = 10 * time.Minute
)

// unknownIDSet has the hashes of the transaction IDs that a client has reported as unknown. It is safe for concurrent use.
type unknownIDSet struct {
	seed           maphash.Seed
	generationSize int
	// hasIDs lets a client that has never reported the status skip the mutex.
	hasIDs atomic.Bool

	mutex             sync.RWMutex
	current, previous unknownIDGeneration
	// evictedUntil is the end of the retention of the evicted IDs.
	evictedUntil time.Time
}

type unknownIDGeneration struct {
	hashes map[uint64]struct{}
	// retentionEnd is that of the last ID that was added.
	retentionEnd time.Time
}

func newUnknownIDSet(generationSize int) *unknownIDSet {
	return &unknownIDSet{seed: maphash.MakeSeed(), generationSize: generationSize, current: unknownIDGeneration{hashes: map[uint64]struct{}{}}}
}

func (s *unknownIDSet) hashID(transactionID string) uint64 {
	return maphash.String(s.seed, transactionID)
}

func (s *unknownIDSet) addID(idHash uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.current.hashes) == s.generationSize {
		s.evictedUntil, s.previous, s.current = s.previous.retentionEnd, s.current, unknownIDGeneration{hashes: map[uint64]struct{}{}}
	}
	s.current.hashes[idHash], s.current.retentionEnd = struct{}{}, time.Now().Add(unknownIDRetention)
	s.hasIDs.Store(true)
}

func (s *unknownIDSet) hasID(idHash uint64) bool {
	if !s.hasIDs.Load() {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, isCurrent := s.current.hashes[idHash]
	_, isPrevious := s.previous.hashes[idHash]
	return isCurrent || isPrevious
}

// hasEvictedIDs reports whether an ID within its retention is missing.
func (s *unknownIDSet) hasEvictedIDs() bool {
	if !s.hasIDs.Load() {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return time.Now().Before(s.evictedUntil)
}

// recordOutcome returns what the client reports for a call that has ended with outcome.
func (s *unknownIDSet) recordOutcome(idHash uint64, outcome kv.Outcome) kv.Outcome {
	switch {
	case outcome.Status == kv.StatusUnknown:
		s.addID(idHash)
	case outcome.Status != kv.StatusRefused:
	case s.hasID(idHash), s.hasEvictedIDs():
		// This request had no effect, so its ID is not added. Otherwise refusals would keep the set full.
		return kv.Outcome{Status: kv.StatusUnknown, RetryAfter: outcome.RetryAfter, AttemptCount: outcome.AttemptCount}
	}
	return outcome
}

// revealExpiry clears the status unknown of a retry that has ended with ErrIDExpired. A caller that repeats
// unknown calls must learn that no retry can succeed. The expired ID of a hold leaves that of the call able to commit.
func revealExpiry(outcome kv.Outcome, err error, isRetry bool) kv.Outcome {
	if _, isHoldID := errors.AsType[*exchange.HoldIDExpiredError](err); isRetry && errors.Is(err, ErrIDExpired) && !isHoldID {
		return kv.Outcome{}
	}
	return outcome
}

// trackedCall passes the result of one call through unknownIDSet.recordOutcome. The pool keeps CommitAsync from allocating.
type trackedCall struct {
	ids    *unknownIDSet
	idHash uint64
	// isRetry is CallOptions.WasUnknown.
	isRetry bool
	done    func(kv.Outcome, error)
	// callback is the method value of finishCall.
	callback func(kv.Outcome, error)
}

var trackedCalls sync.Pool

func (t *trackedCall) finishCall(outcome kv.Outcome, err error) {
	outcome, done := t.ids.recordOutcome(t.idHash, revealExpiry(outcome, err, t.isRetry)), t.done
	t.ids, t.done = nil, nil
	trackedCalls.Put(t)
	done(outcome, err)
}

// trackOutcome is a session.CallbackWrapper. Its result must run exactly once.
func (s *unknownIDSet) trackOutcome(transactionID string, isRetry bool, done session.OutcomeCallback) session.OutcomeCallback {
	t, isPooled := trackedCalls.Get().(*trackedCall)
	if !isPooled {
		t = &trackedCall{}
		t.callback = t.finishCall
	}
	t.ids, t.idHash, t.isRetry, t.done = s, s.hashID(transactionID), isRetry, done
	return t.callback
}

// trackCall returns the options and the callback for a write with transactionID. The callback must run exactly once.
func (c *Client) trackCall(options CallOptions, transactionID string, done func(kv.Outcome, error)) (CallOptions, func(kv.Outcome, error)) {
	if c.unknownIDs == nil {
		return options, done
	}
	options.WasUnknown = options.WasUnknown || c.wasUnknown(transactionID)
	return options, c.unknownIDs.trackOutcome(transactionID, options.WasUnknown, done)
}

// wasUnknown reports whether the client remembers transactionID as unknown.
func (c *Client) wasUnknown(transactionID string) bool {
	return c.unknownIDs != nil && c.unknownIDs.hasIDs.Load() && c.unknownIDs.hasID(c.unknownIDs.hashID(transactionID))
}

// recordOutcome is unknownIDSet.recordOutcome for a result that does not come from the callback of trackCall.
func (c *Client) recordOutcome(transactionID string, outcome kv.Outcome) kv.Outcome {
	if c.unknownIDs == nil {
		return outcome
	}
	return c.unknownIDs.recordOutcome(c.unknownIDs.hashID(transactionID), outcome)
}
