package cluster_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

func TestUpStartsANodeThatExitsMeanwhile(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	requireNoError(t, errors.Join(i.processes.Kill(0), i.processes.Pause(1)))
	killResult, ctx, pausedPID := make(chan error, 1), newContext(t), i.processes.GetPID(1)
	if pausedPID == 0 {
		t.Fatal("node 0.1 has no process")
	}
	go func() {
		// Node 0 listens only after the command has found node 1 running.
		err := retry.RunUntilSuccess(ctx, 10*time.Millisecond, func() error { return i.processes.CheckListening(ctx, 0) })
		// Supervisor.Kill would wait for the exit of the restarted process.
		killResult <- errors.Join(err, syscall.Kill(pausedPID, syscall.SIGKILL))
	}()
	i.requireCommand("up")
	requireNoError(t, errors.Join(<-killResult, i.processes.WaitUntilListening(ctx, 1)))
}
