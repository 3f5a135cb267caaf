package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// While its target reads the outbox, a source may add throttledWritePercent of the bytes read, and those of throttleSlackPullCount pulls.
	throttledWritePercent, throttleSlackPullCount = 75, 256
	// throttleTimeout without progress of the target ends the limit, so that its outage does not stop the slots.
	throttleTimeout = 2 * time.Second
)

// writeThrottle makes the unread part of an outbox shrink even if clients can write faster than the target can pull.
type writeThrottle struct {
	// The slots are frozen while the outbox exceeds limitBytes, until endTime.
	limitBytes uint64
	endTime    time.Duration
	// pulledBytes is the offset of the last pull.
	pulledBytes uint64
}

// recordPull takes a pull of an outbox that has outboxBytes.
func (t *writeThrottle) recordPull(now time.Duration, pull *protocol.SlotPull, outboxBytes uint64, isCaughtUp bool) {
	offset := pull.Cursor.OutboxOffset
	switch {
	case offset <= t.pulledBytes:
		t.pulledBytes = offset
		return
	case isCaughtUp || now >= t.endTime:
		t.limitBytes = outboxBytes + throttleSlackPullCount*uint64(pull.ByteLimit)
	default:
		t.limitBytes += (offset - t.pulledBytes) * throttledWritePercent / 100
	}
	t.pulledBytes, t.endTime = offset, now+throttleTimeout
}

func (t *writeThrottle) isExceeded(now time.Duration, outboxBytes uint64) bool {
	return outboxBytes > t.limitBytes && (now < t.endTime || t.endTime != 0 && mutation.IsActive("throttle-outlives-its-target")) && !mutation.IsActive("writes-outpace-the-target")
}
