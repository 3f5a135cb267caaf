package report

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueJSONHasLatenciesWithoutSamples(t *testing.T) {
	r := buildReport("k", true)
	r.Streams = map[string]*Stream{"unreachable": {Offered: 10, Refused: 10}}
	var violation error
	if strings.Contains(saveAndRead(t, r.SaveJSON), `"reachable_p99_ms": 0,`) {
		violation = errors.New("reachable_p99_ms is 0 without a reachable request, expected null or no field")
	}
	knownbug.ExpectFailure(t, "Reports misstate measurements", violation)
}

func TestKnownIssueChartOmitsTheCommitsOfARecovery(t *testing.T) {
	seconds := []Second{{Second: 0, Offered: 50, Committed: 5}, {Second: 1, Offered: 50, Committed: 5}, {Second: 2, Committed: 90}}
	var commitCount int64
	for _, second := range omitPartialSecond(seconds) {
		commitCount += second.Committed
	}
	var violation error
	if commitCount != 100 {
		violation = fmt.Errorf("the chart has %d commits, expected 100", commitCount)
	}
	knownbug.ExpectFailure(t, "Reports misstate measurements", violation)
}
