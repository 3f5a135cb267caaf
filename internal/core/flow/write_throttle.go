package flow

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// writeBurstTime is the time for which an unused write limit accumulates, and for which work with priority may run ahead of it.
	writeBurstTime = 250 * time.Millisecond
	// Small work may always use 1/reservedWriteDivisor of the limit, so that neither one large transaction nor a writer
	// without admission, such as a migration, can stop it.
	reservedWriteDivisor = 4
)

// WriteClass selects what a WriteThrottle allows. The zero value is a small transaction without priority.
type WriteClass struct {
	IsBulk bool
	// HasPriority is for work that cannot wait in a queue, or that others wait for.
	HasPriority bool
}

// WriteThrottle is a token bucket that keeps the work which a leader starts within the write limit of its store.
// The zero value has no limit. See journal/write-limit.md.
type WriteThrottle struct {
	// rate is in bytes a second, and 0 without a limit.
	rate         float64
	updateTime   time.Duration
	writtenBytes int64
	// balance is the bytes that the store may take now. It is negative after a write that exceeded it.
	balance float64
	// pendingBytes estimates the writes of the started work. It decays, because some of that work writes nothing.
	pendingBytes float64
	// The reserves are the balances of the reserved shares.
	ordinaryReserve, priorityReserve float64
}

// UpdateLimit must follow the writes to the store. bytesPerSecond is 0 if there is no limit, and writtenBytes counts all writes.
func (t *WriteThrottle) UpdateLimit(now time.Duration, bytesPerSecond float64, writtenBytes int64) {
	burstBytes := bytesPerSecond * writeBurstTime.Seconds()
	if t.rate == 0 || bytesPerSecond == 0 {
		t.balance, t.pendingBytes, t.ordinaryReserve, t.priorityReserve = burstBytes, 0, 0, 0
	} else {
		elapsedSeconds, newBytes := (now - t.updateTime).Seconds(), float64(max(writtenBytes-t.writtenBytes, 0))
		addedBytes := bytesPerSecond * elapsedSeconds
		t.balance = min(t.balance+addedBytes-newBytes, burstBytes)
		t.pendingBytes = max(t.pendingBytes-newBytes, 0) * max(1-elapsedSeconds/writeBurstTime.Seconds(), 0)
		t.ordinaryReserve = min(t.ordinaryReserve+addedBytes/reservedWriteDivisor, burstBytes/reservedWriteDivisor)
		t.priorityReserve = min(t.priorityReserve+addedBytes/reservedWriteDivisor, burstBytes/reservedWriteDivisor)
	}
	t.rate, t.updateTime, t.writtenBytes = bytesPerSecond, now, writtenBytes
}

// HasCapacity reports whether work of class may start.
func (t *WriteThrottle) HasCapacity(class WriteClass) bool {
	if mutation.IsActive("admission-ignores-the-write-limit") && !class.HasPriority || mutation.IsActive("prepares-ignore-the-write-limit") && class.HasPriority {
		return true
	}
	return t.rate == 0 || t.hasBalance(class) || !class.IsBulk && *t.selectReserve(class) > 0 && !mutation.IsActive("write-limit-has-no-reserve")
}

// RecordStart counts work that will write about byteCount.
func (t *WriteThrottle) RecordStart(class WriteClass, byteCount int) {
	if t.rate == 0 {
		return
	}
	if !class.IsBulk && !t.hasBalance(class) {
		*t.selectReserve(class) -= float64(byteCount)
	}
	t.pendingBytes += float64(byteCount)
}

func (t *WriteThrottle) hasBalance(class WriteClass) bool {
	if class.HasPriority {
		return t.balance+t.rate*writeBurstTime.Seconds() > t.pendingBytes
	}
	return t.balance > t.pendingBytes
}

func (t *WriteThrottle) selectReserve(class WriteClass) *float64 {
	if class.HasPriority {
		return &t.priorityReserve
	}
	return &t.ordinaryReserve
}
