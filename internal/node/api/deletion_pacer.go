package api

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// slowDeletionTime is below the backoff of a request that a leader has refused repeatedly.
	slowDeletionTime = 100 * time.Millisecond
	pacingDuration   = 2 * time.Second
)

// deletionPacer divides among a gateway's callers the rate of deletions that a leader's audit log grants the gateway's own
// token. For pacingDuration after a slow call, a token begins one deletion at a time, so more connections gain it no larger
// share. The zero value is ready.
type deletionPacer struct {
	// byToken has a *tokenPacing for each token name.
	byToken sync.Map
}

type tokenPacing struct {
	semaphore chan struct{}
	endTime   atomic.Pointer[time.Time]
}

// beginCall fails if ctx ends while it waits. Otherwise the caller calls finishCall once the deletion has begun or failed.
func (p *deletionPacer) beginCall(ctx context.Context, tokenName string) (finishCall func(), _ error) {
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
	return func() {
		// The wait for the semaphore does not count, because it would prolong the pacing without limit.
		if time.Since(callTime) > slowDeletionTime {
			pacing.endTime.Store(new(time.Now().Add(pacingDuration)))
		}
		if isPaced {
			<-pacing.semaphore
		}
	}, nil
}
