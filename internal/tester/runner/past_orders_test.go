package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

func TestPastOrdersGrowAcrossRunsAndAreChecked(t *testing.T) {
	t.Parallel()
	options := Options{ClusterFile: clustertest.Start(t, 2).GetConfig().Path}
	parsed := parseWorkload(t, "clients: {timeout: 30s, random_ids: true}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 200}]")
	loadedParameters := parsed.GetPastOrderParameters()
	for _, count := range []int64{300, 500} {
		parsed.Dataset.PastOrderCount = count
		runWorkloadToVerdict(t, parsed, options, checker.VerdictPass)
		parsed.Seed++
		parsed.Dataset.WalletCount++
	}

	plan, err := workload.NewPastOrderPlan(loadedParameters)
	if err != nil {
		t.Fatal(err)
	}
	transactionID, put := plan.NewGenerator(0).BuildPastOrder(499)
	if version := transactionID[14]; version != '4' {
		t.Errorf("the ID %s has version %c, expected 4", transactionID, version)
	}
	_, overwritten := plan.NewGenerator(0).BuildPastOrder(498)
	clienttest.Commit(t, clienttest.Open(t, options.ClusterFile), kv.Delete(put.Key), kv.Put(overwritten.Key, []byte("damaged")))
	// The probes of this run read neither order.
	parsed.Dataset.PastOrderCount = 100
	result := runWorkloadToVerdict(t, parsed, options, checker.VerdictFail)
	checkReportContains(t, result, "499 past orders, expected 500")
	checkReportContains(t, result, overwritten.Key+`="damaged"`)
	checkPropertiesPassed(t, result, checker.PropertyConservation)
	if checked, err := CheckHistories([]*history.History{result.History}); err != nil || checked.Properties[checker.PropertyAtomicity].ViolationCount != 2 {
		t.Errorf("the check returned %+v and the error %v, expected 2 violations of atomicity", checked, err)
	}
}
