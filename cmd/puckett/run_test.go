package main

import (
	"io"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/workload"
)

func TestRunRejectsBadArgumentsBeforeStartingNodes(t *testing.T) {
	for arguments, expected := range map[string]string{
		"missing.yaml":                            "missing.yaml",
		"crush --shards 0":                        "shard count is 0",
		"starvation --shards 3":                   "shards is 6",
		"crush --rate-scale -1":                   "--rate-scale",
		"crush --duration 0s":                     "--duration",
		"crush --generator 2/2":                   "expected I/N",
		"crush --generator 1/2":                   "needs --history",
		"crush --generator 1/2 --history h":       "running cluster",
		"crush --cluster cluster.yaml --shards 3": "[cluster shards]",
		"crush --report missing/report.json":      "output file",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields("run " + arguments))
		root.SetOut(io.Discard)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("run %s: error is %v, expected it to contain %q", arguments, err, expected)
		}
	}
}

func TestDemoFitsTheMachine(t *testing.T) {
	for _, testCase := range []struct {
		coreCount, memoryGiB, expectedShardCount int
		expectedRowCount                         int64
	}{
		{64, 200, 48, 38_002_000},
		{32, 32, 48, 38_002_000},
		{32, 16, 24, 19_001_000},
		{2, 24, 3, 2_375_125},
		{1, 0, 3, 593_581},
	} {
		specification, shardCount, err := newDemoWorkload(selectDemoScale(testCase.coreCount, uint64(testCase.memoryGiB)<<30))
		if err != nil {
			t.Fatal(err)
		}
		_, err = workload.NewPlan(specification, shardCount)
		if rowCount := specification.Dataset.GetRowCount(); err != nil || shardCount != testCase.expectedShardCount || rowCount != testCase.expectedRowCount {
			t.Errorf("%+v: %d shards and %d rows, error %v", testCase, shardCount, rowCount, err)
		}
	}
}
