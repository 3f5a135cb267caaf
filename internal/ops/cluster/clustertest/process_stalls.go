package clustertest

import "time"

// MeasureProcessStalls calls action, and sums the periods of at least 50 ms in which this process ran no timer meanwhile.
func MeasureProcessStalls(action func()) time.Duration {
	const minStallDuration = 50 * time.Millisecond
	result := make(chan time.Duration)
	go func() {
		var total time.Duration
		for previous := time.Now(); ; time.Sleep(minStallDuration / 10) {
			now := time.Now()
			if gap := now.Sub(previous); gap >= minStallDuration {
				total += gap
			}
			select {
			case result <- total:
				return
			default:
				previous = now
			}
		}
	}()
	action()
	return <-result
}
