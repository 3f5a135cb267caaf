package runner

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

func TestBreakdownOmitsRestartedNodes(t *testing.T) {
	newStatus := func(pid int, uptime time.Duration, commitCount uint64) admin.Status {
		cpu := admin.HostCPU{CoreCount: 8, BusyTime: 3 * uptime, StealTime: uptime / 2}
		status := admin.Status{HasOpenedFiles: true, Process: admin.Process{PID: pid, Uptime: uptime, HostCPU: cpu}}
		status.Txn.CommitLatency.RecordDurations(8*time.Millisecond, commitCount)
		return status
	}
	nodes := make([]clusterfile.Node, 4)
	nodes[0].Host, nodes[1].Host, nodes[2].Host, nodes[3].Host = "a", "a", "b", "c"
	before := []admin.Status{newStatus(1, time.Second, 10), newStatus(2, time.Second, 10), newStatus(3, time.Second, 10)}
	after := []admin.Status{newStatus(1, time.Minute, 30), newStatus(2, time.Minute, 15), newStatus(4, time.Second, 1)}
	before, after = append(before, newStatus(5, time.Second, 10)), append(after, newStatus(5, time.Minute, 40))
	after[3].Process.Corruptions++ // The process has reopened its engine.
	breakdown := computeBreakdown(nodes, before, after)
	if expected := []report.Host{{Address: "a", CoreCount: 8, BusyCores: 3, StolenCores: 0.5}, {Address: "c", CoreCount: 8, BusyCores: 3, StolenCores: 0.5}}; !slices.Equal(breakdown.Hosts, expected) {
		t.Errorf("hosts are %+v, expected %+v", breakdown.Hosts, expected)
	}
	if stages := breakdown.Stages; len(stages) != 1 || stages[0].Name != "coordinator" || stages[0].Count != 25 || stages[0].MeanMS != 8 {
		t.Errorf("stages are %+v, expected 25 commits of 8 ms at the coordinator", stages)
	}
}

func TestStagesOfRunningClusterAddUp(t *testing.T) {
	t.Parallel()
	breakdown := runToVerdict(t, sharedStreams, Options{ClusterFile: clustertest.Start(t, 2).GetConfig().Path}, checker.VerdictPass).Report.Breakdown
	means := map[string]float64{}
	for _, stage := range breakdown.Stages {
		means[stage.Name] = stage.MeanMS
	}
	if sum := means["admission"] + means["all_votes"] + means["decision"]; math.Abs(sum-means["coordinator"]) > 0.01 || means["one_vote"] <= 0 || means["replication"] <= 0 {
		t.Errorf("stages are %+v, expected votes, and the first, second and sixth to add up to the last", breakdown.Stages)
	}
	if runtime.GOOS == "linux" && (len(breakdown.Hosts) != 1 || breakdown.Hosts[0].BusyCores <= 0) {
		t.Errorf("hosts are %+v, expected one with busy cores", breakdown.Hosts)
	}
}
