package storage

import "sync/atomic"

// reserveOwner identifies the user of a memoryReserve. 0 is none.
type reserveOwner int32

const (
	reserveOwnerCache reserveOwner = iota + 1
	reserveOwnerFilter
)

// maxReserveFactor limits the part of a memoryReserve that a filter takes, relative to its own bound.
const maxReserveFactor = 3

// memoryReserve is the memory of the row cache's last doubling. The outcome filter takes it if random IDs fill that
// before the cache needs it. Either use saves lookups in the tables. Any goroutine may claim it.
type memoryReserve struct {
	byteCount int
	owner     atomic.Int32
}

// claimFor reports whether claimant is the first, and so owns the reserve.
func (r *memoryReserve) claimFor(claimant reserveOwner) bool {
	return r.isOwnedBy(claimant) || r.owner.Load() == 0 && r.owner.CompareAndSwap(0, int32(claimant))
}

func (r *memoryReserve) isOwnedBy(owner reserveOwner) bool { return r.owner.Load() == int32(owner) }
