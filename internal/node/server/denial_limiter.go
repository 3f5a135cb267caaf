package server

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxAuditedActionBytes = 256
	// The audit log has up to denialBurstCount denied requests of a token at once, and then one in each denialInterval.
	denialBurstCount = 100
	denialInterval   = time.Minute
)

// denialLimiter keeps a token's denied requests from rotating the other entries out of the audit log. The zero value is ready.
type denialLimiter struct {
	// limiters has a *rate.Limiter for each token name.
	limiters sync.Map
}

func (d *denialLimiter) allowEntry(tokenName string) bool {
	limiter, _ := d.limiters.LoadOrStore(tokenName, rate.NewLimiter(rate.Every(denialInterval), denialBurstCount))
	return limiter.(*rate.Limiter).Allow()
}
