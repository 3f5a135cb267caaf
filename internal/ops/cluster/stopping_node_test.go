package cluster_test

import (
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/node/admin"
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

func TestUpRestartsADrainingNode(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	isReady := func() bool {
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + i.config.Nodes[0].HTTPAddress + admin.ReadyPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	// A successful readiness check enables the drain.
	waitUntil(newContext(t), t, isReady)
	drainingPID := i.processes.GetPID(0)
	if drainingPID == 0 {
		t.Fatal("node 0.0 has no process")
	}
	requireNoError(t, syscall.Kill(drainingPID, syscall.SIGTERM))
	waitUntil(newContext(t), t, func() bool { return !isReady() })
	i.requireCommand("up")
	if actualPID := i.processes.GetPID(0); actualPID == 0 || actualPID == drainingPID {
		t.Errorf("node 0.0 has the process %d, expected a successor of %d", actualPID, drainingPID)
	}
}
