package admission

import (
	"sync"
	"time"
)

// A call is stalled once its client has fallen stallTimeout behind a transfer at minTransferRate.
const (
	stallTimeout    = 500 * time.Millisecond
	minTransferRate = 256 << 10 // bytes per second
	// smallResponseTimeout replaces stallTimeout for a small response. It may report a commit, and on
	// a saturated node it can be late without any fault of its client.
	smallResponseTimeout = 5 * time.Second
)

type transferPhase uint8

const (
	phaseIdle transferPhase = iota
	phaseReceiving
	phaseSending
)

// clientWatch tracks how long a call has waited for its client in one direction, and can interrupt that wait from any goroutine.
type clientWatch struct {
	mutex sync.Mutex
	// call is nil once its handler has returned, which invalidates its ResponseWriter.
	call  *Call
	phase transferPhase
	// timeout is how far the client may fall behind in this phase.
	timeout time.Duration
	// stallTime is when the call becomes stalled, unless phase is phaseIdle.
	stallTime time.Time
	// isEvicted applies to the current phase.
	isEvicted bool
	// isPaused is true while the client waits for the node.
	isPaused bool
}

// beginPhase reports whether the call was evicted in the phase that it ends.
func (w *clientWatch) beginPhase(phase transferPhase, timeout time.Duration) (wasEvicted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wasEvicted = w.isEvicted
	w.phase, w.timeout, w.stallTime, w.isEvicted = phase, timeout, time.Now().Add(timeout), false
	return wasEvicted
}

// endPhase reports whether the call was evicted in the phase.
func (w *clientWatch) endPhase() (wasEvicted bool) { return w.beginPhase(phaseIdle, 0) }

// pauseWatch stops the client's timeout until resume is called, for work of the node within a phase.
func (w *clientWatch) pauseWatch() (resume func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPaused = true
	startTime := time.Now()
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isPaused, w.stallTime = false, w.stallTime.Add(time.Since(startTime))
	}
}

func (w *clientWatch) recordProgress(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.stallTime = now.Add(min(w.stallTime.Sub(now)+time.Duration(byteCount)*time.Second/minTransferRate, w.timeout))
}

// expireReadDeadline makes all reads of the request fail instead of waiting. It may follow detachCall.
func (w *clientWatch) expireReadDeadline() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.call != nil {
		_ = w.call.responseController.SetReadDeadline(time.Now().Add(-time.Second)) // It fails only for a closed connection.
	}
}

// detachCall ends the use of the ResponseWriter by goroutines that may outlast the handler.
func (w *clientWatch) detachCall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.phase, w.call = phaseIdle, nil
}

func (w *clientWatch) evictIfStalled(now time.Time) (isEvicted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// These calls fail only for a closed connection.
	switch expired := now.Add(-time.Second); {
	case w.phase == phaseIdle || w.isPaused || now.Before(w.stallTime):
		return false
	case w.phase == phaseReceiving:
		_ = w.call.responseController.SetReadDeadline(expired)
	case w.isEvicted:
		// An HTTP/2 stream ends only once its reset is written, which a full socket prevents.
		w.call.connection.Abort()
	default:
		_ = w.call.responseController.SetWriteDeadline(expired)
	}
	w.isEvicted, w.stallTime = true, now.Add(w.timeout)
	return true
}
