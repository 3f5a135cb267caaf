package main

import (
	"fmt"
	"runtime"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/tester/runner"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/workloads"
)

const (
	// The machine that runs the full demo, with defaultRunShardCount shards.
	fullDemoCoreCount   = 32
	fullDemoMemoryBytes = 32 << 30
	// minDemoShardCount leaves one shard to partition besides the two of the hottest row.
	minDemoShardCount = 3
)

func newDemoCommand() *cobra.Command {
	var options runner.Options
	var outputs runOutputs
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a release day with faults on a local cluster that fits this machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			memoryBytes, err := readAvailableMemory()
			if err != nil {
				return err
			}
			coreCount := runtime.GOMAXPROCS(0)
			scale := selectDemoScale(coreCount, memoryBytes)
			specification, shardCount, err := newDemoWorkload(scale)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "%d cores and %d GiB of available memory: %.0f%% of the full demo, with %d shards, %d rows and %.0f purchases a second\n",
				coreCount, memoryBytes>>30, 100*scale, shardCount, specification.Dataset.GetRowCount(), specification.Streams[0].Rate)
			options.Temporary.Layout.ShardCount = shardCount
			return runWorkload(command, specification, options, outputs)
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputs.htmlPath, "html", "puckett-demo.html", "write the HTML report to this `FILE`")
	allowEmptyValues(command, "html") // An empty path disables the report.
	flags.StringVar(&outputs.reportPath, "report", "", "write the JSON report to this `FILE`")
	flags.StringVar(&options.Temporary.ParentDirectory, "data-directory", "", dataDirectoryUsage)
	return command
}

// selectDemoScale returns the share of the full demo that a machine can run.
func selectDemoScale(coreCount int, memoryBytes uint64) float64 {
	const minScale = 1.0 / 64
	return max(minScale, min(1, float64(coreCount)/fullDemoCoreCount, float64(memoryBytes)/fullDemoMemoryBytes))
}

// newDemoWorkload scales the cluster, dataset and rates alike, so that the same share of rows sells out.
func newDemoWorkload(scale float64) (specification *workload.Workload, shardCount int, err error) {
	text, err := workloads.Files.ReadFile("demo.yaml")
	if err != nil {
		return nil, 0, err
	}
	if specification, err = workload.Parse(text); err != nil {
		return nil, 0, err
	}
	dataset := &specification.Dataset
	for _, count := range []*int64{&dataset.TrainCount, &dataset.RouteCount, &dataset.WalletCount, &dataset.HotTrainCount} {
		*count = int64(float64(*count) * scale)
	}
	return specification, max(minDemoShardCount, int(defaultRunShardCount*scale)), specification.ScaleRates(scale)
}

// readAvailableMemory returns the memory of the machine or container, or on Linux as much of it as is available.
func readAvailableMemory() (uint64, error) {
	memoryBytes, err := hostmemory.ReadLimit()
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if information, err := proc.Meminfo(); err == nil && information.MemAvailableBytes != nil {
			memoryBytes = min(memoryBytes, *information.MemAvailableBytes)
		}
	}
	return memoryBytes, err
}
