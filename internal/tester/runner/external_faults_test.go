package runner

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

func TestEveryGeneratorReportsExternalFaults(t *testing.T) {
	t.Parallel()
	const generatorCount = 2
	clusterFile := clustertest.Start(t, 1).GetConfig().Path
	var group errgroup.Group
	for index := range generatorCount {
		parsed := parseWorkload(t, "streams: [{name: buyers, kind: purchase, duration: 1s, rate: 50}]")
		group.Go(func() error {
			result, err := Run(t.Context(), parsed, Options{ClusterFile: clusterFile, HasExternalFaults: true, Generator: workload.Partition{Index: index, Count: generatorCount}})
			if err == nil && (len(result.Report.Faults) != 1 || result.Report.Faults[0].Kind != history.ExternalFaultKind) {
				t.Errorf("generator %d reports the faults %+v, expected the external ones", index, result.Report.Faults)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}
