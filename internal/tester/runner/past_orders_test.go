package runner

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

func TestPastOrdersGrowAcrossRunsAndAreChecked(t *testing.T) {
	t.Parallel()
	options := Options{ClusterFile: clustertest.Start(t, 2).GetConfig().Path}
	parsed := parseWorkload(t, "clients: {timeout: 30s, random_ids: true}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 200}]")
	for _, count := range []int64{300, 500} {
		parsed.Dataset.PastOrderCount = count
		runWorkloadToVerdict(t, parsed, options, checker.VerdictPass)
	}

	plan, err := workload.NewPlan(parsed, 2)
	if err != nil {
		t.Fatal(err)
	}
	transactionID, put := plan.NewGenerator(0).BuildPastOrder(499)
	if version := transactionID[14]; version != '4' {
		t.Errorf("the ID %s has version %c, expected 4", transactionID, version)
	}
	clienttest.Commit(t, clienttest.Open(t, options.ClusterFile), kv.Delete(put.Key))
	// A probe may read that order before the final scan misses it.
	if _, err := Run(t.Context(), parsed, options); err == nil || !strings.Contains(err.Error(), "found 499 past orders") && !strings.Contains(err.Error(), put.Key) {
		t.Errorf("a run after the deletion of %s returned %v, expected it to miss that order", put.Key, err)
	}
}
