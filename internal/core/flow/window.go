package flow

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// A window stays between minWindow and maxWindow, and exceeds twice its use by at most spareWindow.
	minWindow, maxWindow = 8, 1 << 15
	spareWindow          = 256
	// windowStep is the change for one response, so a round of responses changes a window by a quarter.
	windowStep = 0.25
	// While responses take less than fastLatency, a round without marks triples a window instead, so that
	// a surge which the leader can carry builds no backlog in the client.
	fastLatency, fastStep = 120 * time.Millisecond, 2
	// A higher latency counts as distance once no response has been fast for minDistanceTime, which outlasts one TCP retransmission.
	minDistanceTime = 300 * time.Millisecond
	// fairIncrease is added in every round, which lets a small window gain on a large one.
	fairIncrease = 2
)

// Window is a client's limit on its unanswered commits at one leader. The leader marks the responses
// that waited long in its queue, and the window settles where half of them are marked. The zero
// value is ready for use.
type Window struct {
	// count is the number of unanswered commits. The limit is spareWindow + offset.
	count  int
	offset float64
	// latency is the moving average of the time to a response.
	latency time.Duration
	// congestedLatency is the same average, in which a response without a mark counts as 0.
	congestedLatency time.Duration
	responseRate     PeakRate
	// lastFastTime is that of the last response within fastLatency.
	lastFastTime time.Duration
}

// HasCapacity reports whether another commit may be sent.
func (w *Window) HasCapacity() bool { return float64(w.count) < spareWindow+w.offset }

// GetFreeCount returns the number of commits that may be sent.
func (w *Window) GetFreeCount() int { return max(int(spareWindow+w.offset)-w.count, 0) }

// IsBusy reports whether at least half of the window is in use.
func (w *Window) IsBusy() bool { return float64(2*w.count) >= spareWindow+w.offset }

// GetLatency returns the typical time from sending a commit to its outcome.
func (w *Window) GetLatency() time.Duration { return w.latency }

// GetResponseMargin returns the part of a timeout that a congested leader needs besides the execution: for
// the unread request, the commit of its decision and the response. That is about half of the latency.
func (w *Window) GetResponseMargin() time.Duration { return min(w.congestedLatency, w.latency/2) }

// BeginRequest counts a commit that has been sent.
func (w *Window) BeginRequest() { w.count++ }

// EndRequest undoes one BeginRequest.
func (w *Window) EndRequest() { w.count-- }

// RecordLateResponse counts an unmarked response that follows a resend of its commit. It lets a reduced window return
// to its initial size while all commits take longer than the resend delay. It is no latency sample, as it may follow a stall.
func (w *Window) RecordLateResponse() {
	if w.offset < 0 {
		w.offset = min(w.offset+windowStep, 0)
	}
}

// RecordResponse adjusts the window for a commit that has yet to call EndRequest.
//
// Without marks, a lasting high latency is no queue at the leader. The window then keeps the size that the recent rate
// needs at that latency, unless that is so near the commit's timeout that the added commits could end as unknown.
func (w *Window) RecordResponse(now time.Duration, isCongested bool, latency, timeout time.Duration) {
	if w.responseRate.AddEvent(now); latency < fastLatency {
		w.lastFastTime = now
	}
	w.latency += (latency - w.latency) / smoothingWeight
	w.congestedLatency -= w.congestedLatency / smoothingWeight
	if isCongested {
		w.congestedLatency += latency / smoothingWeight
	}
	size, count := spareWindow+w.offset, float64(w.count)
	hasNoMarks, transitCount := w.congestedLatency < time.Microsecond, w.responseRate.GetRate(now)*min(latency, w.latency).Seconds()
	isDistant := hasNoMarks && now-w.lastFastTime > minDistanceTime && latency < timeout/WaitsPerTimeout
	switch {
	case isCongested:
		size = min(size, count) - windowStep
	case isDistant && size < transitCount && !mutation.IsActive("window-ignores-work-in-transit"):
		size = transitCount
	case w.offset < 2*count && hasNoMarks && latency < fastLatency:
		size += fastStep
	case w.offset < 2*count:
		size += windowStep
	default:
		return
	}
	w.offset = min(max(size+fairIncrease/size, minWindow), maxWindow) - spareWindow
}
