package runner

import (
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// Under overload most requests are refused. Building and recording each of them would take more CPU
// time than the store has, so a worker first asks the SDK whether it would refuse the request's ID.

// pendingRetry is a request that was refused as overloaded.
type pendingRetry struct {
	number             workload.RequestNumber
	arrival, retryTime time.Duration
}

// refuseUnbuilt reports whether a request has expired or is refused, and so need not be built.
func (w *worker) refuseUnbuilt(number workload.RequestNumber, arrival, now time.Duration) bool {
	id, isKnown := w.generator.PredictCommitID(w.clock.getRequestKey(number, arrival))
	if !isKnown || !w.commitsThroughSDK {
		return false
	}
	w.idBuffer = id.Append(w.idBuffer[:0])
	options := client.CallOptions{Timeout: arrival + w.plan.Clients.Timeout - now}
	if options.Timeout <= 0 {
		w.statistics.addUnbuiltRefusal(number.GetStreamIndex(), arrival, kv.RefusalTimeout)
		return true
	}
	retryDelay := w.client.CheckOverload(options, unsafe.String(&w.idBuffer[0], len(w.idBuffer)))
	if retryDelay > 0 && !w.scheduleRetry(number, arrival, now+retryDelay) {
		w.statistics.addUnbuiltRefusal(number.GetStreamIndex(), arrival, kv.RefusalOverloaded)
	}
	return retryDelay > 0
}

// scheduleRetry returns false if the refusal is the request's last answer.
func (w *worker) scheduleRetry(number workload.RequestNumber, arrival, retryTime time.Duration) bool {
	if clients := &w.plan.Clients; !clients.RetriesRefusals || retryTime >= arrival+clients.Timeout {
		return false
	}
	w.retries.PushBack(pendingRetry{number, arrival, retryTime})
	return true
}

// submitRetries submits the retries that are due at now, in order of refusal, and returns the time of the next.
func (w *worker) submitRetries(now time.Duration) (next time.Duration, err error) {
	for count := 0; w.retries.Len() > 0; count++ {
		retry := w.retries.Front()
		if retry.retryTime > now || count == maxArrivalsPerTurn*len(w.arrivals) {
			return retry.retryTime, nil
		}
		w.retries.PopFront()
		if err := w.submitRequest(retry.number, retry.arrival, now, true); err != nil {
			return 0, err
		}
	}
	return workload.Never, nil
}
