package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// evictionInterval is the minimum time between two searches for stalled calls.
	evictionInterval = 50 * time.Millisecond
	// releaseTimeout is how long after an eviction a call waits for the memory of the evicted ones.
	releaseTimeout = 100 * time.Millisecond
)

// poolMember is a call that holds memory.
type poolMember interface {
	// evictIfStalled makes the call end soon if it has waited too long for its client.
	evictIfStalled(now time.Time) (isEvicted bool)
}

// memoryPool limits the memory of some calls. When it is full it evicts those whose client has
// stalled, so they cannot exclude new ones. It has no queue: a call that does not fit is refused.
type memoryPool struct {
	available *semaphore.Weighted

	mutex sync.Mutex
	// reservations has the bytes of each member.
	reservations                  map[poolMember]int64
	nextEvictionTime, releaseTime time.Time
	// freeBytes is the size of the pool minus all reservations.
	freeBytes int64
}

func newMemoryPool(byteCount int64) *memoryPool {
	return &memoryPool{available: semaphore.NewWeighted(byteCount), reservations: map[poolMember]int64{}, freeBytes: byteCount}
}

// reserveBytes adds byteCount to the reservation of member, if it fits.
func (p *memoryPool) reserveBytes(member poolMember, byteCount int64) (isReserved bool) {
	if !p.available.TryAcquire(byteCount) && !p.reserveAfterEviction(byteCount) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservations[member] += byteCount
	p.freeBytes -= byteCount
	return true
}

// reserveOrRefuse is reserveBytes with the error session.ErrOverloaded.
func (p *memoryPool) reserveOrRefuse(member poolMember, byteCount int64) error {
	if !p.reserveBytes(member, byteCount) {
		return session.ErrOverloaded
	}
	return nil
}

// releaseBytes undoes a part of the reservation of member.
func (p *memoryPool) releaseBytes(member poolMember, byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.available.Release(byteCount)
	p.freeBytes += byteCount
	if p.reservations[member] -= byteCount; p.reservations[member] == 0 {
		delete(p.reservations, member) // Its eviction would free nothing.
	}
}

func (p *memoryPool) getFreeBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.freeBytes
}

func (p *memoryPool) reserveAfterEviction(byteCount int64) (isReserved bool) {
	releaseTime := p.evictStalledMembers()
	if time.Now().After(releaseTime) {
		return false
	}
	ctx, cancel := context.WithDeadline(context.Background(), releaseTime)
	defer cancel()
	return p.available.Acquire(ctx, byteCount) == nil
}

// evictStalledMembers returns the time by which the last evicted members should have ended.
func (p *memoryPool) evictStalledMembers() (releaseTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.After(p.nextEvictionTime) {
		p.nextEvictionTime = now.Add(evictionInterval)
		for member := range p.reservations {
			if member.evictIfStalled(now) {
				p.releaseTime = now.Add(releaseTimeout)
			}
		}
	}
	return p.releaseTime
}

// releaseMember ends the reservation of member. The pool does not call it afterwards.
func (p *memoryPool) releaseMember(member poolMember) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.available.Release(p.reservations[member])
	p.freeBytes += p.reservations[member]
	delete(p.reservations, member)
}
