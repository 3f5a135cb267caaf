package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestLimitKeepsTheLatencyOfADistantServerBelowTheTimeout(t *testing.T) {
	const timeout, baseLatency, itemTime = 2 * time.Second, 1200 * time.Millisecond, 200 * time.Microsecond
	var limit Limit
	runRounds(&limit, 40, baseLatency, itemTime, GetTarget(timeout))
	var violation error
	if latency := limit.GetLatency(); latency >= timeout {
		violation = fmt.Errorf("the latency is %v with a base latency of %v, expected less than the timeout %v", latency, baseLatency, timeout)
	}
	knownbug.ExpectFailure(t, "Overload at a long round trip ends as unknown", violation)
}
