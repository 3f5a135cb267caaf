package checker

import "github.com/puckett-rail/puckett/internal/tester/history"

func (w *worker) reportPastOrderViolations() {
	properties := map[history.Kind]Property{
		history.KindCommit: PropertyAtMostOnce, history.KindRead: PropertySerializability, history.KindFinalRow: PropertyAtomicity,
	}
	for _, violation := range w.metadata.PastOrderViolations {
		w.reportFinal(properties[violation.Kind], "%s", violation.Summary)
	}
}
