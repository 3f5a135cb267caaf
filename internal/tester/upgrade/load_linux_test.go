package upgrade

import (
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/runner"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// runUnderLoad calls steps in order, while this build's Go client and continuous backup
// run the workload. One run usually covers all steps. On a busy machine, further runs cover those that remain.
func (f *fixture) runUnderLoad(steps []func()) {
	f.Helper()
	for len(steps) > 0 {
		steps = f.runWorkload(steps)
	}
}

func (f *fixture) runWorkload(steps []func()) (remainingSteps []func()) {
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
			ClusterFile: f.operator.GetConfig().Path, Executable: f.old, HasExternalFaults: true, Progress: started,
			RestoreTimes: []time.Duration{runDuration / 4, runDuration / 2, runDuration}, FeedConsumerCount: 1, Temporary: runner.TemporaryOptions{ParentDirectory: f.TempDir()},
		})
	}()
	select {
	case <-started:
	case <-finished:
		f.Fatalf("the run ended without the start of its streams: %v", err)
	}
	steps = runSteps(f.T, steps)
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
