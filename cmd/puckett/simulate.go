package main

import (
	"bufio"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

// simulationGCPercent suits a heap of a few megabytes for each worker, nearly all of it garbage.
const simulationGCPercent = 1000

func newSimulateCommand() *cobra.Command {
	var (
		batch    simulator.Batch
		hasTrace bool
	)
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the production core under seeded faults on a simulated network, disk and clock",
		Long: "Each run draws a configuration, a workload and faults from its seed, heals the cluster, and checks\n" +
			"progress and the clients' history. In one build, a seed always gives the same trace.",
		Example: "  puckett simulate --runs 100000\n  puckett simulate --seed 4711 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("runs") && (hasTrace || command.Flags().Changed("seed")) {
				batch.RunCount = 1
			}
			switch {
			case batch.RunCount == 0 || batch.WorkerCount < 0:
				return fmt.Errorf("--runs is %d and --workers is %d, expected at least 1 and 0", batch.RunCount, batch.WorkerCount)
			case hasTrace && batch.RunCount > 1:
				return fmt.Errorf("--trace needs a single run, and --runs is %d", batch.RunCount)
			case hasTrace:
				return traceSimulation(command.OutOrStdout(), batch.FirstSeed)
			default:
				return runSimulations(command, batch)
			}
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&batch.FirstSeed, "seed", 1, "seed of the first run; alone, it selects that one run")
	flags.Uint64Var(&batch.RunCount, "runs", 1000, "number of consecutive seeds")
	flags.IntVar(&batch.WorkerCount, "workers", 0, "parallel runs (default: one per core)")
	flags.IntVar(&batch.MaxFailureCount, "max-failures", 1, "stop after this many failed runs")
	flags.BoolVar(&hasTrace, "trace", false, "print every message, fault and call of a single run")
	return command
}

func traceSimulation(output io.Writer, seed uint64) error {
	writer := bufio.NewWriter(output)
	result := simulator.Run(seed, writer)
	if err := writer.Flush(); err != nil {
		return fmt.Errorf("write trace: %w", err)
	}
	if result.Err != nil {
		return fmt.Errorf("seed %d failed: %w", seed, result.Err)
	}
	_, err := fmt.Fprintf(output, "trace hash: %016x\nverdict: pass\n", result.TraceHash)
	return err
}

func runSimulations(command *cobra.Command, batch simulator.Batch) error {
	defer debug.SetGCPercent(debug.SetGCPercent(simulationGCPercent))
	bar := progressbar.NewOptions64(int64(batch.RunCount), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetVisibility(isTerminal(command.ErrOrStderr())), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
	batch.OnResult = func(simulator.Result) { _ = bar.Add(1) }
	startTime := time.Now()
	totals, failures := simulator.RunSeeds(command.Context(), batch)
	_ = bar.Finish()

	var summary strings.Builder
	for _, failure := range failures {
		fmt.Fprintf(&summary, "seed %d failed: %v\nrepeat with: puckett simulate --seed %d --trace\n\n", failure.Seed, failure.Err, failure.Seed)
	}
	fmt.Fprintf(&summary, "%d runs from seed %d in %v: %d calls, %d faults, %d events, %v of simulated time\n",
		totals.RunCount, batch.FirstSeed, time.Since(startTime).Round(100*time.Millisecond),
		totals.CallCount, totals.FaultCount, totals.EventCount, totals.SimulatedTime.Round(time.Second))
	fmt.Fprintf(&summary, "%d commits, %d of them in one round, %d recoveries, and %d members of groups\n", totals.CommitCount, totals.OneRoundCount, totals.RecoveryCount, totals.MemberCount)
	holds := totals.Holds
	fmt.Fprintf(&summary, "holds: %d extended, %d confirmed, %d released, %d expired, %d failed reversals\n",
		holds.ExtendedCount, holds.ConfirmedCount, holds.ReleasedCount, holds.ExpiredCount, holds.FailedReversalCount)
	fmt.Fprintf(&summary, "resharding: %d migrations of %d rows, %d changes of the shard count\n", totals.MigrationCount, totals.MigratedRowCount, totals.EpochCount)
	verdict, err := "pass", error(nil)
	if len(failures) > 0 {
		verdict, err = "fail", fmt.Errorf("%d of %d simulation runs failed", len(failures), totals.RunCount)
	} else if uint64(totals.RunCount) < batch.RunCount {
		verdict, err = "inconclusive", fmt.Errorf("interrupted after %d of %d simulation runs", totals.RunCount, batch.RunCount)
	}
	if _, writeErr := fmt.Fprintf(command.OutOrStdout(), "%sverdict: %s\n", &summary, verdict); writeErr != nil {
		return fmt.Errorf("write summary: %w", writeErr)
	}
	return err
}
