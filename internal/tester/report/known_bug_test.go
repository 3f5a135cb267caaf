package report

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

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
