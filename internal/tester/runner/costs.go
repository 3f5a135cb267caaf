package runner

import (
	"context"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

// usage is a reading of the resource counters of the nodes and of this process.
type usage struct {
	// statuses is indexed by node address. A node that did not answer has a zero status. Only generator 0 has any.
	statuses []admin.Status
	// supervisedCPUTime includes nodes that have ended. It is zero for a cluster from a file.
	supervisedCPUTime time.Duration
	generatorCPUTime  time.Duration
}

func (r *run) measureUsage(ctx context.Context) usage {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // It fails only for invalid arguments.
	measured := usage{generatorCPUTime: time.Duration(self.Utime.Nano() + self.Stime.Nano())}
	if r.ClusterFile == "" {
		measured.supervisedCPUTime = r.processes.GetUsage().CPUTime
	}
	// A request from every generator to every node would overload the cluster in the first and last second of the streams.
	if r.Generator.Index == 0 {
		measured.statuses, _ = r.readStatuses(ctx) // A fault may be active. See usage.statuses.
	}
	return measured
}

// reportCosts reports the resources used between two readings.
func (r *run) reportCosts(before, after usage, elapsed time.Duration, workers []*worker) {
	var nodeCPUTime time.Duration
	var peakMemoryBytes, nodeCommitCount uint64
	// A reshard may have added or removed nodes.
	isContinuous := len(before.statuses) == len(after.statuses) && !r.plan.HasResharding()
	hasSameProcesses, nodes := isContinuous, r.supervisor.GetConfig().Nodes
	nodeCount := min(len(before.statuses), len(after.statuses), len(nodes))
	before.statuses, after.statuses = before.statuses[:nodeCount], after.statuses[:nodeCount]
	for index := range after.statuses {
		first, last := &before.statuses[index], &after.statuses[index]
		nodeCPUTime += last.Process.UserTime + last.Process.SystemTime - first.Process.UserTime - first.Process.SystemTime
		hasSameProcesses = hasSameProcesses && isSameProcess(first, last, elapsed)
		peakMemoryBytes += last.Process.PeakMemoryBytes
		nodeCommitCount += last.Txn.Counters.Committed - first.Txn.Counters.Committed
		isContinuous = isContinuous && isSameEngine(first, last)
	}
	if r.ClusterFile == "" {
		nodeCPUTime = after.supervisedCPUTime - before.supervisedCPUTime
	} else {
		r.report.PeakMemoryBytes = int64(peakMemoryBytes)
	}
	// The terms of a shard that was removed and added again are not those of one group.
	continuedCount := min(nodeCount, r.plan.GetMinShardCount(keyspace.SlotCount)*keyspace.ReplicaCount)
	r.terms = termSpan{before.statuses[:continuedCount], after.statuses[:continuedCount]}
	r.report.LeaderChanges = r.terms.countNewTerms(after.statuses)
	r.report.Breakdown = computeBreakdown(nodes, before.statuses, after.statuses)
	generatorCPUTime := after.generatorCPUTime - before.generatorCPUTime
	r.report.RunSeconds, r.report.CPUSeconds, r.report.GeneratorCPUSeconds = elapsed.Seconds(), nodeCPUTime.Seconds(), generatorCPUTime.Seconds()
	if r.ClusterFile != "" && !hasSameProcesses {
		// The CPU time of a process that has ended is in no status.
		r.report.CPUSeconds, r.report.IsNodeCPUTimeUnknown = 0, true
		return
	}
	if !isContinuous || nodeCommitCount == 0 {
		return
	}
	var generatorCommitCount int64
	for _, current := range workers {
		generatorCommitCount += current.statistics.commitCount
	}
	costs := &report.Costs{
		GeneratorCPUMicroseconds: computeRatio(float64(generatorCPUTime.Microseconds()), float64(generatorCommitCount)),
		BusyCores:                (nodeCPUTime + generatorCPUTime).Seconds() / elapsed.Seconds(),
	}
	for index := range after.statuses {
		roleCosts := &costs.Followers
		if after.statuses[index].Role == replica.RoleLeader {
			roleCosts = &costs.Leaders
		}
		addCounters(roleCosts, &after.statuses[index], 1/float64(nodeCommitCount))
		addCounters(roleCosts, &before.statuses[index], -1/float64(nodeCommitCount))
	}
	r.report.Costs = costs
}

// addCounters adds the counters of status, multiplied by weight, to costs.
func addCounters(costs *report.RoleCosts, status *admin.Status, weight float64) {
	process := &status.Process
	costs.CPUMicroseconds += weight * float64((process.UserTime + process.SystemTime).Microseconds())
	costs.SystemCPUMicroseconds += weight * float64(process.SystemTime.Microseconds())
	costs.ContextSwitches += weight * float64(process.ContextSwitches)
	costs.Packets += weight * float64(status.Transport.Writes)
	costs.NetworkBytes += weight * float64(status.Transport.BytesSent)
	costs.LogSyncs += weight * float64(status.Log.Syncs)
	costs.LogBytes += weight * float64(status.Log.BytesWritten)
	costs.CheckpointBytes += weight * float64(status.Storage.CheckpointBytes)
	costs.CompactionBytes += weight * float64(status.Storage.CompactionBytes)
}
