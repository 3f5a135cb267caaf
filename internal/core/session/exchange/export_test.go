package exchange

import (
	"github.com/puckett-rail/puckett/internal/core/flow"
)

const (
	ResponseTimeout     = responseTimeout
	IdleTimeout         = idleTimeout
	MinBackoff          = minBackoff
	MaxInFlightBytes    = maxInFlightBytes
	MaxResponseMargin   = maxResponseMargin
	MaxRedirectUseCount = maxRedirectUseCount
	RedirectLifetime    = redirectLifetime
	SendNumberBits      = sendNumberBits
)

func (r *Router) GetWindow(shard int) *flow.Window { return &r.routes[shard].window }

func (r *Router) HasQueuedCommits(shard int) bool { return r.routes[shard].commits.first != nil }

func (r *Router) GetInFlightBytes(shard int) int { return r.routes[shard].inFlight.byteCount }

func (r *Router) GetSlotCount() int { return len(r.exchanges.slots) }
