package upgrade

import (
	"regexp"
	"testing"
	"time"
)

const (
	runDuration = 25 * time.Second
	// minStepDuration is the least load that must remain when a step begins.
	minStepDuration = 4 * time.Second
)

const workloadTemplate = `
name: upgrade
dataset: {trains: 100, rows_per_train: 10, seats_per_row: 40, routes: 20, wallets: 2000,
          wallet_balance: 200000, hot_trains: 10, hot_rows_per_train: 4, hot_seats_per_row: 100}
clients: {timeout: 30s, duplicate_fraction: 0.05, duplicate_delay: 2s}
streams:
  - {name: buyers, kind: purchase, duration: %[1]v, rate: 300, hot_fraction: 0.5}
  - {name: optimistic_buyers, kind: purchase, mode: read_modify_write, duration: %[1]v, rate: 20}
  - {name: refunds, kind: refund, duration: %[1]v, rate: 100}
  - {name: carts, kind: checkout, duration: %[1]v, rate: 30, hold_timeout: 1s, payment_delay: 100ms, confirm_fraction: 0.5}
  - {name: browsers, kind: availability, duration: %[1]v, rate: 100}
  - {name: auditors, kind: strict_read, duration: %[1]v, rate: 20}
  - {name: lists, kind: list_append, duration: %[1]v, rate: 20}
`

var streamStartPattern = regexp.MustCompile(`(?m)^running `)

// streamStartSignal receives the progress of a run, and is closed when the streams start.
type streamStartSignal chan struct{}

func (s streamStartSignal) Write(line []byte) (int, error) {
	if streamStartPattern.Match(line) {
		close(s)
	}
	return len(line), nil
}

// runSteps calls steps in order while a run that has just started its streams lasts, and returns the others.
func runSteps(t *testing.T, steps []func()) (remainingSteps []func()) {
	startTime := time.Now()
	for ; len(steps) > 0 && time.Since(startTime) < runDuration-minStepDuration; steps = steps[1:] {
		steps[0]()
	}
	t.Logf("%d steps remain after %v of load", len(steps), time.Since(startTime).Round(time.Millisecond))
	return steps
}
