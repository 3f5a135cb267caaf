package admission

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// memoryLimitBytes is what the classes divide. They never take all of it.
	memoryLimitBytes = 512 << 20
	// MaxClassBytes is the share of a class with the defaultShareDivisor on an otherwise idle server.
	MaxClassBytes = memoryLimitBytes / (defaultShareDivisor + 1)
	// evictionInterval is the minimum time between two searches for the stalled calls of a class.
	evictionInterval = 50 * time.Millisecond
	// releaseTimeout is how long after an eviction a call waits for the memory of the evicted ones.
	releaseTimeout = 100 * time.Millisecond
)

// ledger records the memory that each call has reserved.
type ledger struct {
	limitBytes int64
	// maxStreamCount replaces the share of each class of streams, whose memory follows the connection limit and is not in usedBytes.
	maxStreamCount int

	mutex     sync.Mutex
	usedBytes int64
	accounts  [classCount]account
}

// account has the reservations of one class.
type account struct {
	// usedBytes is the sum of reservations, none of which is 0.
	usedBytes    int64
	reservations map[*Call]int64
	// waiters wait for the memory of evicted calls, in order of arrival and at most until releaseTime.
	waiters                       []*memoryWaiter
	nextEvictionTime, releaseTime time.Time
}

type memoryWaiter struct {
	call      *Call
	byteCount int64
	granted   chan struct{}
}

// getUsage returns the bytes that class holds, and those that it could reserve in addition.
func (l *ledger) getUsage(class Class) (usedBytes, availableBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.accounts[class].usedBytes, l.computeAvailableBytes(class)
}

// computeAvailableBytes requires l.mutex.
func (l *ledger) computeAvailableBytes(class Class) int64 {
	classBytes, divisor := l.accounts[class].usedBytes, classDescriptors[class].shareDivisor
	if class.isLimitedByCount() {
		return int64(l.maxStreamCount)*streamOverheadBytes - classBytes
	}
	return (l.limitBytes - l.usedBytes - divisor*classBytes) / (divisor + 1)
}

// addIfAvailable requires l.mutex. The only call of a class always fits, so that the other classes cannot exclude the largest valid message.
func (l *ledger) addIfAvailable(call *Call, class Class, byteCount int64) (isAdded bool) {
	a := &l.accounts[class]
	if isAdded = byteCount <= l.computeAvailableBytes(class) || a.usedBytes == a.reservations[call]; isAdded {
		l.addBytes(call, class, byteCount)
	}
	return isAdded
}

// addBytes requires l.mutex.
func (l *ledger) addBytes(call *Call, class Class, byteCount int64) {
	a := &l.accounts[class]
	if a.usedBytes += byteCount; !class.isLimitedByCount() {
		l.usedBytes += byteCount
	}
	if a.reservations == nil {
		a.reservations = map[*Call]int64{}
	}
	if reservedBytes := a.reservations[call] + byteCount; reservedBytes == 0 {
		delete(a.reservations, call) // Its eviction would free nothing.
	} else {
		a.reservations[call], call.usedClasses = reservedBytes, call.usedClasses|1<<class
	}
}

// reserveBytes adds byteCount to the reservation of call in class. It waits only for the memory of calls that have been evicted.
func (l *ledger) reserveBytes(call *Call, class Class, byteCount int64) (isReserved bool) {
	a := &l.accounts[class]
	l.mutex.Lock()
	isReserved = len(a.waiters) == 0 && l.addIfAvailable(call, class, byteCount)
	if l.mutex.Unlock(); isReserved {
		return true
	}
	timeout := time.Until(l.evictStalledCalls(class))
	if timeout <= 0 {
		return false
	}
	waiter := &memoryWaiter{call: call, byteCount: byteCount, granted: make(chan struct{})}
	l.mutex.Lock()
	a.waiters = append(a.waiters, waiter)
	l.grantWaiters(class)
	l.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-time.After(timeout):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(a.waiters, waiter)
	if index >= 0 {
		a.waiters = slices.Delete(a.waiters, index, index+1)
		l.grantWaiters(class)
	}
	return index < 0
}

// grantWaiters requires l.mutex.
func (l *ledger) grantWaiters(class Class) {
	for a := &l.accounts[class]; len(a.waiters) > 0 && l.addIfAvailable(a.waiters[0].call, class, a.waiters[0].byteCount); {
		close(a.waiters[0].granted)
		a.waiters[0], a.waiters = nil, a.waiters[1:]
	}
}

// evictStalledCalls returns the time by which the last evicted calls of class should have ended.
func (l *ledger) evictStalledCalls(class Class) (releaseTime time.Time) {
	a, now := &l.accounts[class], time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(a.nextEvictionTime) {
		a.nextEvictionTime = now.Add(evictionInterval)
		calls, isAnyEvicted := slices.AppendSeq(make([]*Call, 0, len(a.reservations)), maps.Keys(a.reservations)), false
		// An eviction can wait for its connection's goroutine, which must not delay other classes.
		l.mutex.Unlock()
		for _, call := range calls {
			isAnyEvicted = call.evictIfStalled(now) || isAnyEvicted
		}
		if l.mutex.Lock(); isAnyEvicted {
			a.releaseTime = time.Now().Add(releaseTimeout)
		}
	}
	return a.releaseTime
}

// releaseBytes ends up to byteCount of the reservation of call in class.
func (l *ledger) releaseBytes(call *Call, class Class, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addBytes(call, class, -min(byteCount, l.accounts[class].reservations[call]))
	l.grantWaiters(class)
}

// releaseCall ends all reservations of call.
func (l *ledger) releaseCall(call *Call) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for class := range classCount {
		if call.usedClasses&(1<<class) != 0 {
			l.addBytes(call, class, -l.accounts[class].reservations[call])
			l.grantWaiters(class)
		}
	}
}
