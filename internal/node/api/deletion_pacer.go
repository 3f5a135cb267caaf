package api

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A call is slow if it takes slowDeletionTime longer than twice the minimum latency, which scales with the round trip.
	// slowDeletionTime is below the backoff of a request that a leader has refused repeatedly.
	slowDeletionTime = 100 * time.Millisecond
	pacingDuration   = 2 * time.Second
	// minLatencyLifetime lets the minimum latency rise, as it does when a leader moves to a distant region.
	minLatencyLifetime = 5 * time.Second
)

// deletionPacer divides among a gateway's callers the rate of deletions that a leader's audit log grants the gateway's own
// token. For pacingDuration after a slow call, a token begins one deletion at a time, so more connections gain it no larger
// share. The zero value is ready.
type deletionPacer struct {
	// byToken has a *tokenPacing for each token name.
	byToken sync.Map

	mutex sync.Mutex
	// minLatency is that of the recent successful calls of all tokens. The first one after minLatencyExpiry replaces it.
	minLatency       time.Duration
	minLatencyExpiry time.Time
}

type tokenPacing struct {
	semaphore chan struct{}
	endTime   atomic.Pointer[time.Time]
}

// beginCall fails if ctx ends while it waits. Otherwise the caller calls finishCall with the result of beginning the deletion.
func (p *deletionPacer) beginCall(ctx context.Context, tokenName string) (finishCall func(error), _ error) {
	value, _ := p.byToken.LoadOrStore(tokenName, &tokenPacing{semaphore: make(chan struct{}, 1)})
	pacing := value.(*tokenPacing)
	endTime := pacing.endTime.Load()
	isPaced := endTime != nil && time.Now().Before(*endTime)
	if isPaced {
		select {
		case pacing.semaphore <- struct{}{}:
		case <-ctx.Done():
			return nil, fmt.Errorf("token %q begins more deletions than the leaders accept", tokenName)
		}
	}
	callTime := time.Now()
	return func(callErr error) {
		// The wait for the semaphore does not count, because it would prolong the pacing without limit.
		if latency := time.Since(callTime); latency > 2*p.updateMinLatency(latency, callErr)+slowDeletionTime {
			pacing.endTime.Store(new(time.Now().Add(pacingDuration)))
		}
		if isPaced {
			<-pacing.semaphore
		}
	}, nil
}

// updateMinLatency returns the minimum latency. It ignores a call with callErr, which may have needed no round trip.
func (p *deletionPacer) updateMinLatency(latency time.Duration, callErr error) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); callErr == nil && (latency <= p.minLatency || now.After(p.minLatencyExpiry)) {
		p.minLatency, p.minLatencyExpiry = latency, now.Add(minLatencyLifetime)
	}
	return p.minLatency
}
