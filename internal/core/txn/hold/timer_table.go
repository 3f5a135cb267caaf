package hold

import (
	"crypto/sha256"
	"strings"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/pool"
)

const (
	// maxInlineIDBytes exceeds the length of a UUID.
	maxInlineIDBytes = 39
	timersPerPage    = 512
)

// timerKey has the length of a hold's ID, and that ID or, above maxInlineIDBytes, its SHA-256.
type timerKey struct {
	length uint8
	bytes  [maxInlineIDBytes]byte
}

func newTimerKey(holdID string) timerKey {
	key := timerKey{length: uint8(len(holdID))}
	if len(holdID) <= maxInlineIDBytes {
		copy(key.bytes[:], holdID)
	} else {
		digest := sha256.Sum256([]byte(holdID))
		copy(key.bytes[:], digest[:])
	}
	return key
}

// timerNumber locates a timer in its timerTable.
type timerNumber int32

type holdTimer struct {
	key timerKey
	// dueTime is that of the timer's bucket.
	dueTime time.Duration
	number  timerNumber
	// While isInBucket is true, the timer is at index in its bucket.
	index                  int32
	class                  uint8
	isInBucket, isCanceled bool
}

// timerTable allocates timers, and finds them by their hold's ID. It has no pointer for each timer, because the
// garbage collector would stall a leader with a million holds. See journal/holds.md.
type timerTable struct {
	// numbers has each timer until it is canceled.
	numbers map[timerKey]timerNumber
	pages   []*[timersPerPage]holdTimer
	free    []timerNumber
	// longIDs has the IDs that their key does not contain.
	longIDs map[timerNumber]string
}

func (t *timerTable) getTimer(number timerNumber) *holdTimer {
	return &t.pages[number/timersPerPage][number%timersPerPage]
}

// allocateTimer returns nil if the hold has a timer.
func (t *timerTable) allocateTimer(holdID string) *holdTimer {
	key := newTimerKey(holdID)
	if _, exists := t.numbers[key]; exists {
		return nil
	}
	if len(t.free) == 0 {
		t.pages = append(t.pages, new([timersPerPage]holdTimer))
		for offset := range timersPerPage {
			t.free = append(t.free, timerNumber(len(t.pages)*timersPerPage-1-offset))
		}
	}
	number := pool.TakeLast(&t.free)
	if t.numbers[key] = number; len(holdID) > maxInlineIDBytes {
		t.longIDs[number] = strings.Clone(holdID)
	}
	timer := t.getTimer(number)
	*timer = holdTimer{key: key, number: number}
	return timer
}

// removeTimer returns the hold's timer, which stays valid until freeTimer, or nil.
func (t *timerTable) removeTimer(holdID string) *holdTimer {
	key := newTimerKey(holdID)
	number, exists := t.numbers[key]
	if !exists {
		return nil
	}
	delete(t.numbers, key)
	return t.getTimer(number)
}

func (t *timerTable) freeTimer(timer *holdTimer) {
	if t.free = append(t.free, timer.number); timer.key.length > maxInlineIDBytes {
		delete(t.longIDs, timer.number)
	}
}

// getHoldID returns a string that is valid until freeTimer.
func (t *timerTable) getHoldID(timer *holdTimer) string {
	if timer.key.length > maxInlineIDBytes {
		return t.longIDs[timer.number]
	}
	return unsafe.String(&timer.key.bytes[0], timer.key.length)
}
