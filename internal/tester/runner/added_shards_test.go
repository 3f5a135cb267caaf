package runner

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
)

func TestNodeOfAnAddedShardWithoutAStatusIsUnchecked(t *testing.T) {
	endTime, running := time.Now(), admin.Status{Process: admin.Process{PID: 1, Uptime: time.Hour}}
	firstStatuses := newTimedStatuses(slices.Repeat([]admin.Status{running}, 5), endTime.Add(-time.Minute))
	firstStatuses[4] = timedStatus{isAwaited: true}
	r := &run{nemesis: &nemesis.Nemesis{Timeline: nemesis.NewTimeline(1)}}
	err := r.compareStatuses(firstStatuses, []admin.Status{running, running, running, {}, running, {}}, endTime)
	if expected := []wire.Address{3, 4, 5}; err != nil || !slices.Equal(r.uncheckedNodes, expected) {
		t.Errorf("the error is %v and the unchecked nodes are %v, expected nil and %v", err, r.uncheckedNodes, expected)
	}
}

func TestRunFollowsAddedShards(t *testing.T) {
	t.Parallel()
	const text = "clients: {timeout: 30s}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]"
	testCluster, err := cluster.StartTemporary(t.Context(), t.TempDir(), clusterfile.Layout{ShardCount: 1}, cluster.Options{Executable: clustertest.GetExecutable(t), MaxShardCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = testCluster.Close() })
	options := Options{ClusterFile: filepath.Join(t.TempDir(), "cluster.yaml")}
	content, err := os.ReadFile(testCluster.GetConfig().Path)
	if err := errors.Join(err, os.WriteFile(options.ClusterFile, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	r := &run{Options: options, nemesis: &nemesis.Nemesis{Timeline: nemesis.NewTimeline(1)}}
	closeCluster, err := r.openCluster(t.Context(), parseWorkload(t, text))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = closeCluster() })
	firstStatuses := newTimedStatuses(r.waitForStatuses(t.Context()), time.Now())

	reshardOptions := cluster.ReshardOptions{FollowGroups: testCluster.FollowGroupsOnLoopback, OnProgress: func(string) {}}
	if err := testCluster.Reshard(t.Context(), &clusterfile.ShardingGoal{ShardCount: 2}, reshardOptions); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); len(firstStatuses) < 6 || firstStatuses[4].isAwaited; time.Sleep(idlePollInterval) {
		if firstStatuses = r.pollAddedNodes(t.Context(), firstStatuses); time.Now().After(deadline) {
			t.Fatalf("the run has %d nodes, expected 6 and a status of node 1.1", len(firstStatuses))
		}
	}
	grown := testCluster.WithConfig(testCluster.GetConfig())
	if err := errors.Join(grown.Kill(4), grown.Start(4), grown.WaitUntilListening(t.Context(), 4)); err != nil {
		t.Fatal(err)
	}
	if err := r.compareStatuses(firstStatuses, r.waitForStatuses(t.Context()), firstStatuses[4].time); !errors.Is(err, nemesis.ErrNodeExited) {
		t.Errorf("after a restart of node 1.1 the error is %v, expected %v", err, nemesis.ErrNodeExited)
	}

	if auditCount := len(runToVerdict(t, text, options, checker.VerdictPass).History.Metadata.Audits); auditCount != 6 {
		t.Errorf("a run with the earlier cluster file has %d audits, expected 6", auditCount)
	}
}
