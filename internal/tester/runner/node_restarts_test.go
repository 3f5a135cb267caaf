package runner

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
)

func TestRestartWithoutAFaultFailsRunAndCheckWithEqualFigures(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	restartNode := func() {
		if err := errors.Join(supervisor.Kill(1), supervisor.Start(1)); err != nil {
			t.Error(err)
		}
	}
	specification := parseWorkload(t, "clients: {timeout: 30s}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]")
	result, err := Run(t.Context(), specification, Options{ClusterFile: supervisor.GetConfig().Path, Progress: streamStartHook(restartNode)})
	if !errors.Is(err, nemesis.ErrNodeExited) || result.Report.Verdict != checker.VerdictFail {
		t.Fatalf("error is %v, expected %v and the verdict fail", err, nemesis.ErrNodeExited)
	}
	checked, err := CheckHistories([]*history.History{result.History})
	if err != nil {
		t.Fatal(err)
	}
	if property := checked.Properties[checker.PropertyNodeSurvival]; checked.Verdict != checker.VerdictFail || property.ViolationCount != 1 {
		t.Errorf("the check has the verdict %s and the property %+v, expected one violation", checked.Verdict, property)
	}
	if !reflect.DeepEqual(checked.RunFigures, result.Report.RunFigures) || checked.HotWriteFraction != result.Report.HotWriteFraction {
		t.Errorf("the check reports\n%s\nexpected the figures of\n%s", checked.FormatText(), result.Report.FormatText())
	}
}

// progressHook calls action for each line of progress that contains text.
type progressHook struct {
	text   string
	action func()
}

func (h progressHook) Write(line []byte) (int, error) {
	if strings.Contains(string(line), h.text) {
		h.action()
	}
	return len(line), nil
}

func TestRestartOfANodeThatTheWorkloadKillsFailsRun(t *testing.T) {
	t.Parallel()
	const text = `
clients: {timeout: 30s}
streams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]
faults: [{start: 0s, duration: 100ms, kind: kill, target: "node:0.1"}]`
	supervisor := clustertest.Start(t, 1)
	options := Options{ClusterFile: supervisor.GetConfig().Path, Executable: clustertest.GetExecutable(t)}
	runToVerdict(t, text, options, checker.VerdictPass)
	// The first line precedes the kill, and the second follows the restart by the workload.
	for _, line := range []string{"kill on", "final rows"} {
		options.Progress = progressHook{line, func() {
			if err := errors.Join(supervisor.Kill(1), supervisor.Start(1), supervisor.WaitUntilListening(t.Context(), 1)); err != nil {
				t.Error(err)
			}
		}}
		if _, err := Run(t.Context(), parseWorkload(t, text), options); !errors.Is(err, nemesis.ErrNodeExited) {
			t.Errorf("with a restart at %q the error is %v, expected %v", line, err, nemesis.ErrNodeExited)
		}
	}
}

func TestNodeThatExitsAfterItsAuditMakesRunInconclusive(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	killNode := progressHook{"replica digests", func() {
		if err := supervisor.Kill(1); err != nil {
			t.Error(err)
		}
	}}
	const text = "clients: {timeout: 30s}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]"
	result := runToVerdict(t, text, Options{ClusterFile: supervisor.GetConfig().Path, Progress: killNode}, checker.VerdictInconclusive)
	checked, err := CheckHistories([]*history.History{result.History})
	if err != nil || !strings.Contains(strings.Join(checked.InconclusiveReasons, "\n"), "[0.1] returned no status") {
		t.Errorf("the check returned %+v and the error %v, expected a reason that names node 0.1", checked, err)
	}
}

func TestRestartOfAMovedReplicaFailsRun(t *testing.T) {
	const elapsed = time.Minute
	endTime := time.Now()
	before := newTimedStatuses([]admin.Status{{Process: admin.Process{PID: 1}}}, endTime.Add(-elapsed))
	for replicaUptime, expected := range map[time.Duration]error{elapsed: nil, elapsed - 1: nemesis.ErrNodeExited} {
		r := &run{nemesis: &nemesis.Nemesis{Timeline: nemesis.NewTimeline(1)}}
		after := []admin.Status{{Generation: 1, Process: admin.Process{PID: 2, Uptime: time.Second, ReplicaUptime: replicaUptime}}}
		if err := r.compareStatuses(before, after, endTime); !errors.Is(err, expected) || r.measured.WatchedNodeCount != 1 {
			t.Errorf("replica uptime %v: error %v and %d watched nodes, expected %v and 1", replicaUptime, err, r.measured.WatchedNodeCount, expected)
		}
	}
}
