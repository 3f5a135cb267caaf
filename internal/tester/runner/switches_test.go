package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
)

func TestOneRoundCommitsSurviveFaults(t *testing.T) {
	t.Parallel()
	tuning := map[string]string{"commit_rounds": "1"}
	supervisor := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 3, Tuning: tuning})
	runToVerdict(t, `
network: {round_trip: 10ms}
clients: {timeout: 30s, duplicate_fraction: 0.05}
streams:
  - {name: buyers, kind: purchase, duration: 12s, rate: 300, hot_fraction: 0.8, hot_row_limit: 2, legs: {1: 1}}
  - {name: restocks, kind: restock, duration: 12s, rate: 300, hot_fraction: 1, hot_row_limit: 2, legs: {1: 1}}
faults:
  - {start: 1s, duration: 500ms, kind: kill, target: all_leaders}
  - {start: 7s, duration: 1s, kind: partition, target: "shard:hottest"}`,
		Options{ClusterFile: supervisor.GetConfig().Path, Executable: clustertest.GetExecutable(t)}, checker.VerdictPass)
	var oneRoundCount uint64
	for _, node := range supervisor.GetConfig().GetAllNodes() {
		status, err := supervisor.GetStatus(t.Context(), node)
		if err != nil {
			t.Fatal(err)
		}
		oneRoundCount += status.Txn.Counters.OneRoundCommits
	}
	if oneRoundCount == 0 {
		t.Error("no commit took one round")
	}
}
