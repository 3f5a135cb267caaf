package runner

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

// isInconclusiveOnlyByStalls reports whether the run would have passed with stallDuration less generator lag.
func isInconclusiveOnlyByStalls(r *report.Report, clientTimeout, stallDuration time.Duration) bool {
	return r.Verdict == checker.VerdictInconclusive && len(r.InconclusiveReasons) == 1 && strings.Contains(r.InconclusiveReasons[0], "behind its schedule") &&
		r.MaxGeneratorLagMS <= report.ToMilliseconds(clientTimeout/2+stallDuration)
}
