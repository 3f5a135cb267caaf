package cluster_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestPauseReturnsAfterTheSignalIsDelivered(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	status, err := supervisor.GetStatus(t.Context(), 1)
	requireNoError(t, err)
	isStopped := func(path string) bool {
		content, _ := os.ReadFile(path) // The thread may have ended.
		return bytes.Contains(content, []byte(") T "))
	}
	for round := range 200 {
		requireNoError(t, supervisor.Pause(1))
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", status.Process.PID))
		requireNoError(t, err)
		if !slices.ContainsFunc(paths, isStopped) {
			t.Fatalf("after pause %d, none of %d threads has stopped", round, len(paths))
		}
		requireNoError(t, supervisor.Resume(1))
	}
}
