package env

import (
	"math"
	"time"
)

// Never is the deadline of a timer that is not set.
const Never = time.Duration(math.MaxInt64)

// These limits keep the buffers of large requests out of the pools. A short key takes far more memory than its encoding.
const (
	MaxPooledBytes    = 1024
	MaxPooledKeyCount = 32
)

const (
	// MaxPageBytes ends a page early, which bounds the time that encoding it blocks the event loop.
	MaxPageBytes = 1 << 20
	// MaxWaiterCount limits the requests in lock queues, and the fetches with advisory locks.
	MaxWaiterCount = 1 << 16
)
