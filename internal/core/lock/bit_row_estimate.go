package lock

import "github.com/puckett-rail/puckett/kv"

// bitRowDecayDivisor is the number of smaller rows after which a bitRowEstimate has fallen to about a third.
const bitRowDecayDivisor = 256

// bitRowEstimate predicts the size of a bit operation's row that only the disk has. It is the recent maximum, because a request
// whose rows exceed its charge must wait again, and then keeps them in memory. The zero value predicts kv.MaxBitRowBytes.
type bitRowEstimate struct {
	byteCount int
	hasSample bool
}

func (e *bitRowEstimate) getBytes() int {
	if !e.hasSample {
		return kv.MaxBitRowBytes
	}
	return e.byteCount
}

func (e *bitRowEstimate) recordBytes(byteCount int) {
	e.byteCount, e.hasSample = max(min(byteCount, kv.MaxBitRowBytes), e.byteCount*(bitRowDecayDivisor-1)/bitRowDecayDivisor), true
}
