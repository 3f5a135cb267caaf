package session

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxPooledKeyCount keeps the buffers of large calls out of the pool.
const maxPooledKeyCount = 16

// BoundsCallback receives the bounds of each key. The slice is valid only during the call.
type BoundsCallback func([]kv.Bounds, error)

type boundsCall struct {
	responseCounter
	session *Session
	groups  []keyGroup
	// groupKeys is scratch space for one request.
	groupKeys []string
	bounds    []kv.Bounds
	done      BoundsCallback
}

// GetBounds returns the range of each counter without waiting for locks. It copies keys.
func (s *Session) GetBounds(options Options, keys []string, done BoundsCallback) {
	call := s.boundsCallPool.Get()
	call.session = s
	call.groups = s.groupKeys(call.groups, len(keys), func(index int) string { return keys[index] })
	// The extra count keeps call allocated until the loop below has ended.
	call.responseCounter = responseCounter{remainingCount: len(call.groups) + 1}
	call.bounds, call.done = codec.Resize(call.bounds, len(keys)), done
	scope := s.newScope(options)
	for groupIndex, group := range call.groups {
		if len(group.indexes) == 1 {
			s.shareBoundsRequest(&scope, group.shard, keys[group.indexes[0]], boundsWaiter{call, groupIndex})
			continue
		}
		call.groupKeys = appendSelected(call.groupKeys[:0], keys, group.indexes)
		request := wire.Request{Method: wire.MethodBounds, Keys: call.groupKeys}
		s.startExchange(exchangeConfig{callScope: scope, shard: group.shard, handler: call, groupIndex: int32(groupIndex)}, &request)
		clear(call.groupKeys)
	}
	call.remainingCount--
	call.finishIfComplete()
}

func (c *boundsCall) handleResponse(groupIndex int, response *wire.Response, _ bool) {
	indexes := c.groups[groupIndex].indexes
	if c.acceptResponse(response, len(response.Bounds), len(indexes)) {
		for position, index := range indexes {
			c.bounds[index] = response.Bounds[position]
		}
	}
	c.finishIfComplete()
}

func (c *boundsCall) finishIfComplete() {
	switch {
	case c.remainingCount > 0:
		return
	case c.err != nil:
		c.done(nil, c.err)
	default:
		c.done(c.bounds, nil)
	}
	c.done = nil
	if len(c.bounds) <= maxPooledKeyCount {
		c.session.boundsCallPool.Put(c)
	}
}
