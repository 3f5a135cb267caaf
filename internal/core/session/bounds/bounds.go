// Package bounds reads the ranges of counters without locks, and lets concurrent reads of one key share a request.
package bounds

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxPooledKeyCount keeps the buffers of large calls out of the pool.
const maxPooledKeyCount = 16

// Callback receives the bounds of each key. The slice is valid only during the call.
type Callback func([]kv.Bounds, error)

// Reader runs calls of GetBounds.
type Reader struct {
	router   *exchange.Router
	sharer   boundsSharer
	callPool pool.Pool[boundsCall]
}

// NewReader returns a Reader that sends its requests through router.
func NewReader(router *exchange.Router) *Reader { return &Reader{router: router} }

type boundsCall struct {
	exchange.ResponseCounter
	reader *Reader
	groups []exchange.KeyGroup
	// body is scratch space for one request.
	body   wire.BoundsRequest
	bounds []kv.Bounds
	done   Callback
}

// GetBounds returns the range of each counter without waiting for locks. It copies keys.
func (r *Reader) GetBounds(options exchange.Options, keys []string, done Callback) {
	call := r.callPool.Get()
	call.reader = r
	call.groups = r.router.GroupKeys(call.groups, len(keys), func(index int) string { return keys[index] })
	// The extra count keeps call allocated until the loop below has ended.
	call.ResponseCounter = exchange.ResponseCounter{RemainingCount: len(call.groups) + 1}
	call.bounds, call.done = codec.Resize(call.bounds, len(keys)), done
	scope := r.router.NewScope(options)
	for groupIndex, group := range call.groups {
		if len(group.Indexes) == 1 {
			r.shareBoundsRequest(&scope, group.Shard, keys[group.Indexes[0]], boundsWaiter{call, groupIndex})
			continue
		}
		call.body.Keys = exchange.AppendSelected(call.body.Keys[:0], keys, group.Indexes)
		r.router.StartExchange(exchange.Spec{Scope: scope, Shard: group.Shard, Handler: call, GroupIndex: int32(groupIndex)}, &wire.Request{Body: &call.body})
		clear(call.body.Keys)
	}
	call.RemainingCount--
	call.finishIfComplete()
}

func (c *boundsCall) HandleResponse(groupIndex int, response *wire.Response, _ bool) {
	indexes := c.groups[groupIndex].Indexes
	if c.AcceptResponse(response, len(response.Bounds), len(indexes)) {
		for position, index := range indexes {
			c.bounds[index] = response.Bounds[position]
		}
	}
	c.finishIfComplete()
}

func (c *boundsCall) finishIfComplete() {
	switch {
	case c.RemainingCount > 0:
		return
	case c.Err != nil:
		c.done(nil, c.Err)
	default:
		c.done(c.bounds, nil)
	}
	c.done = nil
	if len(c.bounds) <= maxPooledKeyCount {
		c.reader.callPool.Put(c)
	}
}
