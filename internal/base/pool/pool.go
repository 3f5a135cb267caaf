// Package pool reuses objects within one goroutine. Unlike sync.Pool it is deterministic, and it
// returns the most recently used object, which is the most likely to be in the CPU cache.
package pool

import "github.com/puckett-rail/puckett/internal/base/prefetch"

// maxIdleCount bounds the memory that the pool retains after a burst.
const maxIdleCount = 1 << 13

// Pool is a free list. The zero value is empty and ready for use.
type Pool[T any] struct{ idle []*T }

// Get returns an object as it was passed to Put, or a new one.
func (p *Pool[T]) Get() *T {
	if len(p.idle) == 0 {
		return new(T)
	}
	object := TakeLast(&p.idle)
	if len(p.idle) > 0 {
		prefetch.LoadObject(p.idle[len(p.idle)-1])
	}
	return object
}

// PeekNext returns the object of the next Get, or nil if that will be new.
func (p *Pool[T]) PeekNext() *T {
	if len(p.idle) == 0 {
		return nil
	}
	return p.idle[len(p.idle)-1]
}

// Put makes object available to Get. It must reference nothing large, also in the spare capacity of its slices.
func (p *Pool[T]) Put(object *T) {
	if len(p.idle) < maxIdleCount {
		p.idle = append(p.idle, object)
	}
}
