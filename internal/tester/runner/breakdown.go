package runner

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

// computeBreakdown compares two readings of the statuses of nodes. All three are indexed by node address.
func computeBreakdown(nodes []clusterfile.Node, before, after []admin.Status) (breakdown report.Breakdown) {
	var increase txn.Status
	stages := listStages(&increase)
	for index := range after {
		first, last := &before[index], &after[index]
		if first.Process.PID != last.Process.PID {
			continue
		}
		address := nodes[index].Host
		if last.Process.HostCPU.CoreCount > 0 && !slices.ContainsFunc(breakdown.Hosts, func(host report.Host) bool { return host.Address == address }) {
			breakdown.Hosts = append(breakdown.Hosts, computeHostUse(address, &first.Process, &last.Process))
		}
		if !first.HasOpenedFiles || !last.HasOpenedFiles || !isSameEngine(first, last) {
			continue
		}
		firstStages, lastStages := listStages(&first.Txn), listStages(&last.Txn)
		for stageIndex, stage := range stages {
			stage.Latency.AddIncrease(firstStages[stageIndex].Latency, lastStages[stageIndex].Latency)
		}
		increase.Counters.Committed += last.Txn.Counters.Committed - first.Txn.Counters.Committed
		increase.Counters.OneRoundCommits += last.Txn.Counters.OneRoundCommits - first.Txn.Counters.OneRoundCommits
		increase.Counters.Members += last.Txn.Counters.Members - first.Txn.Counters.Members
		increase.Counters.Prepares += last.Txn.Counters.Prepares - first.Txn.Counters.Prepares
	}
	breakdown.OneRoundFraction = computeRatio(float64(increase.Counters.OneRoundCommits), float64(increase.Counters.Committed))
	breakdown.MemberFraction = computeRatio(float64(increase.Counters.Members), float64(increase.Counters.Prepares))
	for _, stage := range stages {
		if count := stage.Latency.GetCount(); count > 0 {
			breakdown.Stages = append(breakdown.Stages, report.Stage{
				Name: stage.Name, Count: count, MeanMS: report.ToMilliseconds(stage.Latency.Sum) / float64(count),
				P50MS: report.ToMilliseconds(stage.Latency.GetQuantile(0.5)), P99MS: report.ToMilliseconds(stage.Latency.GetQuantile(0.99)),
			})
		}
	}
	return breakdown
}

// isSameEngine reports whether the counters of last continue those of first.
func isSameEngine(first, last *admin.Status) bool {
	return first.Process.PID != 0 && last.Process.PID == first.Process.PID && last.Process.Corruptions == first.Process.Corruptions
}

func listStages(status *txn.Status) []txn.NamedLatency {
	return append(status.Stages.ListStages(), txn.NamedLatency{Name: "coordinator", Latency: &status.CommitLatency})
}

func computeHostUse(address string, first, last *admin.Process) report.Host {
	elapsed := float64(last.Uptime - first.Uptime)
	return report.Host{
		Address: address, CoreCount: last.HostCPU.CoreCount,
		BusyCores:   computeRatio(float64(last.HostCPU.BusyTime-first.HostCPU.BusyTime), elapsed),
		StolenCores: computeRatio(float64(last.HostCPU.StealTime-first.HostCPU.StealTime), elapsed),
	}
}
