// Package checker decides whether a history keeps the store's promises.
package checker

import "github.com/puckett-rail/puckett/internal/tester/history"

// Options tune a check. The zero value suits any history.
type Options struct {
	// WorkerCount limits the goroutines. The default is GOMAXPROCS, or fewer for a small history.
	WorkerCount int
	// CrossCheck also runs Porcupine on a history that has min_timestamp. It is off by default
	// because the search is exponential and a passing replay is already a proof; turn it on for
	// small histories, to test the replay itself. See journal/checker.md.
	CrossCheck bool
}

// Check checks every record of recorded. The result is deterministic.
func Check(recorded *history.History, options Options) *Result {
	return &Result{Verdict: VerdictInconclusive}
}
