package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/runner"
	"github.com/puckett-rail/puckett/internal/tester/workload"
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

// streamStartSignal receives the progress of a run, and is closed when the streams start.
type streamStartSignal chan struct{}

func (s streamStartSignal) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("running ")) {
		close(s)
	}
	return len(line), nil
}

// runUnderLoad calls steps in order, while the old build's Go client, continuous backup and, with a protocol, gateway
// run the workload. One run usually covers all steps. On a busy machine, further runs cover those that remain.
func (f *fixture) runUnderLoad(protocol apiclient.Protocol, steps []func()) {
	f.Helper()
	for len(steps) > 0 {
		steps = f.runWorkload(protocol, steps)
	}
}

func (f *fixture) runWorkload(protocol apiclient.Protocol, steps []func()) (remainingSteps []func()) {
	f.Helper()
	specification, err := workload.Parse(fmt.Appendf(nil, workloadTemplate, runDuration))
	f.requireSuccess(err)
	started, finished := make(streamStartSignal), make(chan struct{})
	ctx, cancel := context.WithCancel(f.Context())
	defer func() { cancel(); <-finished }()
	var result *runner.Result
	go func() {
		defer close(finished)
		result, err = runner.Run(ctx, specification, runner.Options{
			ClusterFile: f.operator.GetConfig().Path, Executable: f.old, Protocol: protocol, HasExternalFaults: true, Progress: started,
			RestoreTimes: []time.Duration{runDuration / 4, runDuration / 2, runDuration}, FeedConsumerCount: 1, Temporary: runner.TemporaryOptions{ParentDirectory: f.TempDir()},
		})
	}()
	select {
	case <-started:
	case <-finished:
		f.Fatalf("the run ended without the start of its streams: %v", err)
	}
	startTime := time.Now()
	for ; len(steps) > 0 && time.Since(startTime) < runDuration-minStepDuration; steps = steps[1:] {
		steps[0]()
	}
	f.Logf("%d steps remain after %v of load", len(steps), time.Since(startTime).Round(time.Millisecond))
	<-finished
	f.requireSuccess(err)
	report := result.Report
	for name, stream := range report.Streams {
		if stream.Committed == 0 || stream.Committed+stream.Rejected != stream.Offered {
			f.Errorf("stream %s has %d commits and %d rejections, expected commits, and %d in total", name, stream.Committed, stream.Rejected, stream.Offered)
		}
	}
	if f.Failed() || report.Verdict != checker.VerdictPass {
		f.Fatalf("expected a pass without failed calls:\n%s", report.FormatText())
	}
	f.Log(report.FormatText())
	return steps
}
