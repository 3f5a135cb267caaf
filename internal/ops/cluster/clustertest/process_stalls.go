package clustertest

import "time"

type processStall struct{ start, end time.Duration }

// ProcessStalls are periods of at least 50 ms in which this process ran no timer, in order of time.
type ProcessStalls []processStall

// SumWithinWindow returns the most stalled time that a period of length window contains.
func (stalls ProcessStalls) SumWithinWindow(window time.Duration) (maxSum time.Duration) {
	for index, first := range stalls {
		var sum time.Duration
		for _, stall := range stalls[index:] {
			sum += min(stall.end-first.start, window) - min(stall.start-first.start, window)
		}
		maxSum = max(maxSum, sum)
	}
	return maxSum
}

// MeasureProcessStalls calls action, and returns the stalls during that call.
func MeasureProcessStalls(action func()) ProcessStalls {
	const minStallDuration = 50 * time.Millisecond
	result, startTime := make(chan ProcessStalls), time.Now()
	go func() {
		var stalls ProcessStalls
		for previous := time.Duration(0); ; time.Sleep(minStallDuration / 10) {
			now := time.Since(startTime)
			if now-previous >= minStallDuration {
				stalls = append(stalls, processStall{previous, now})
			}
			select {
			case result <- stalls:
				return
			default:
				previous = now
			}
		}
	}()
	action()
	return <-result
}
