package runner

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

// measureProcessStalls calls action, and sums the periods of at least 50 ms in which this process ran no timer meanwhile.
func measureProcessStalls(action func()) time.Duration {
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

// isInconclusiveOnlyByStalls reports whether the run would have passed with stallDuration less generator lag.
func isInconclusiveOnlyByStalls(r *report.Report, clientTimeout, stallDuration time.Duration) bool {
	return r.Verdict == checker.VerdictInconclusive && len(r.InconclusiveReasons) == 1 && strings.Contains(r.InconclusiveReasons[0], "behind its schedule") &&
		r.MaxGeneratorLagMS <= report.ToMilliseconds(clientTimeout/2+stallDuration)
}
