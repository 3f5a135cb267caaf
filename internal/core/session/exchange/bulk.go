package exchange

import (
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Leaders delay bulk commits behind small ones. So that small ones do not wait behind them here, bulk
// commits have their own list in the send queue, their own maxInFlightBytes, and half of Config.MaxQueuedBytes.

func (e *exchange) isBulk() bool { return e.size >= flow.BulkBytes && e.method == wire.MethodCommit }

// getInFlightList returns the list that holds e while it is in flight.
func (r *route) getInFlightList(e *exchange) *exchangeList {
	if e.isBulk() {
		return &r.bulkInFlight
	}
	return &r.inFlight
}

// sendQueuedBulk is sendQueued for bulk commits.
func (r *Router) sendQueuedBulk(route *route) {
	for route.bulk.first != nil && route.isServing && route.bulkInFlight.byteCount < maxInFlightBytes {
		now, e := r.config.Clock(), route.bulk.first
		if !e.isUnknown() && e.Deadline-now < e.timeout/3 {
			r.failExchange(e, kv.RefusalOverloaded)
		} else {
			route.dequeueExchange(now, e, true)
			r.resendExchange(route, e)
		}
	}
}
