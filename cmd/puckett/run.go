package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/runner"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/workloads"
)

const (
	defaultRunShardCount = 48
	defaultAPINodeCount  = 12
	dataDirectoryUsage   = "keep the cluster's data in this `DIR` during the run (default $TMPDIR)"
)

// temporaryClusterFlags describe a cluster that the run starts, and so exclude --cluster.
var temporaryClusterFlags = []string{"shards", "hosts", "tune", "tls", "data-directory", "log-directory"}

// runFlags are the flags of `puckett run`.
type runFlags struct {
	options   runner.Options
	outputs   runOutputs
	generator string
	rateScale float64
	seed      int64
	duration  time.Duration
}

// runOutputs are the paths of the files that a run writes. An empty path is skipped.
type runOutputs struct{ reportPath, htmlPath, historyPath string }

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:   "run WORKLOAD.yaml",
		Short: "Run a workload with its faults on a fresh cluster, and check the history",
		Long: "Start a cluster, load it, run the workload's streams and faults, check the recorded history, and clean up.\n" +
			"The exit status is 0 only for the verdict pass, or for one of several generators that has run its share.\n" +
			"A name without a directory or extension, such as crush, selects a built-in workload.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.executeRun(command, arguments[0]) },
	}
	flags, temporary := command.Flags(), &f.options.Temporary
	flags.IntVar(&temporary.Layout.ShardCount, "shards", defaultRunShardCount, "number of shards, each with three nodes")
	flags.IntVar(&temporary.HostCount, "hosts", 0, "treat the nodes as this many separate machines, with TCP, TLS and the defaults of a real deployment (default: 1, or as the workload needs)")
	flags.StringToStringVar(&temporary.Layout.Tuning, "tune", nil, "tuning switch as name=value")
	flags.BoolVar(&temporary.Layout.ForceTLS, "tls", false, "use TLS and tokens, as a cluster beyond loopback does")
	flags.StringVar(&temporary.ParentDirectory, "data-directory", "", dataDirectoryUsage)
	flags.StringVar(&temporary.LogDirectory, "log-directory", "", "write the nodes' logs to this `DIR`")
	flags.StringVar(&f.options.ClusterFile, "cluster", "", "use the running cluster of this `FILE`, which must be empty or hold only earlier runs")
	flags.StringVar(&f.generator, "generator", "0/1", "with --cluster: run share I of N of the load, as I/N; needs --history")
	flags.BoolVar(&f.options.HasExternalFaults, "external-faults", false, "with --cluster: faults are injected from outside while the streams run")
	flags.Float64Var(&f.rateScale, "rate-scale", 1, "multiply each rate and count")
	flags.Int64Var(&f.seed, "seed", 0, "replace the workload's seed")
	flags.DurationVar(&f.duration, "duration", 0, "shorten or extend the streams to end at this time")
	flags.IntVar(&f.options.WorkerCount, "workers", 0, "goroutines that generate requests (default: by the peak rate)")
	flags.TextVar(&f.options.Protocol, "protocol", f.options.Protocol, "send one-request transactions through the API instead of the Go SDK: http (JSON), grpc or grpc-stream")
	flags.IntVar(&f.options.APINodeCount, "api-nodes", 0, "with --protocol: send to this many nodes instead of starting gateways (default 12 for http and grpc with --cluster)")
	flags.DurationSliceVar(&f.options.BackupTimes, "backup-at", nil, "take a backup at each of these times, and check that it is a prefix of the serial order")
	flags.BoolVar(&f.options.FollowsBackup, "follow-backup", false, "run a continuous backup, and report its lag")
	flags.DurationSliceVar(&f.options.RestoreTimes, "restore-at", nil, "run a continuous backup, and check its restore point at each of these times")
	flags.IntVar(&f.options.FeedConsumerCount, "feed-consumers", 0, "read a change feed with this many consumers, check it, and report its lag")
	flags.StringVar(&f.outputs.reportPath, "report", "", "write the JSON report to this `FILE`")
	flags.StringVar(&f.outputs.htmlPath, "html", "", "write the HTML report to this `FILE`")
	flags.StringVar(&f.outputs.historyPath, "history", "", "write the history to this `FILE`, for 'puckett check'")
	flags.StringVar(&f.options.ProfileDirectory, "profile-directory", "", "write CPU profiles of two leaders, a follower, a gateway and the generator to this `DIR`")
	for _, name := range temporaryClusterFlags {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	return command
}

func (f *runFlags) executeRun(command *cobra.Command, path string) (err error) {
	if f.options.Generator, err = parseGenerator(f.generator); err != nil {
		return err
	}
	if f.options.Generator.Count > 1 && f.outputs.historyPath == "" {
		return fmt.Errorf("--generator is %s, which needs --history: only the merged histories can be checked", f.generator)
	}
	if f.options.WorkerCount < 0 {
		return fmt.Errorf("--workers is %d, expected a positive number", f.options.WorkerCount)
	}
	if f.options.APINodeCount < 0 {
		return fmt.Errorf("--api-nodes is %d, expected a positive number", f.options.APINodeCount)
	}
	// A gateway needs a node's credentials, which the user of a running cluster may not have.
	if f.options.ClusterFile != "" && f.options.APINodeCount == 0 && f.options.Protocol != apiclient.ProtocolGRPCStream {
		f.options.APINodeCount = defaultAPINodeCount
	}
	specification, err := loadWorkload(path)
	if err != nil {
		return err
	}
	if command.Flags().Changed("seed") {
		specification.Seed = f.seed
	}
	if command.Flags().Changed("duration") {
		if err := specification.SetDuration(f.duration); err != nil {
			return fmt.Errorf("--duration: %w", err)
		}
	}
	if err := specification.ScaleRates(f.rateScale); err != nil {
		return fmt.Errorf("--rate-scale: %w", err)
	}
	for _, startTime := range slices.Concat(f.options.BackupTimes, f.options.RestoreTimes) {
		if startTime < 0 || startTime > specification.GetDuration() {
			return fmt.Errorf("--backup-at or --restore-at is %v, expected 0s to the end of the streams at %v", startTime, specification.GetDuration())
		}
	}
	return runWorkload(command, specification, f.options, f.outputs)
}

func parseGenerator(text string) (workload.Partition, error) {
	const maxGeneratorCount = 1024
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > maxGeneratorCount {
		return workload.Partition{}, fmt.Errorf("--generator is %q, expected I/N with 0 <= I < N <= %d", text, maxGeneratorCount)
	}
	return workload.Partition{Index: index, Count: count}, nil
}

// loadWorkload parses the file at path or, if there is none, the built-in workload with that name.
func loadWorkload(path string) (*workload.Workload, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if builtIn, builtInErr := workloads.Files.ReadFile(path + ".yaml"); builtInErr == nil {
			text, err = builtIn, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the workload: %w", err)
	}
	specification, err := workload.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return specification, nil
}

// generatorHugeHeapBytes of the heap use huge pages. The calls in flight and the SDK's buffers lie in that range.
const generatorHugeHeapBytes = 1 << 30

// runWorkload runs specification, prints and saves the results, and fails unless the verdict is pass
// or is left to `puckett check`.
func runWorkload(command *cobra.Command, specification *workload.Workload, options runner.Options, outputs runOutputs) error {
	if err := outputs.checkDirectories(); err != nil {
		return err
	}
	options.Progress, options.OwnsRuntime = command.ErrOrStderr(), os.Getenv("GOMAXPROCS") == ""
	options.StartProgressBar = func(description string, rowCount int) (func(int), func()) {
		return startRowProgress(command.ErrOrStderr(), description, rowCount)
	}
	hostmemory.ReserveHugeHeap(generatorHugeHeapBytes)()
	result, err := runner.Run(command.Context(), specification, options)
	if result == nil {
		return err
	}
	// The report includes err.
	fmt.Fprint(command.OutOrStdout(), "\n"+result.Report.FormatText())
	if err := outputs.saveFiles(command, result); err != nil || result.IsCompleteShare {
		return err
	}
	return result.Report.Err()
}

// checkDirectories finds a mistyped output path before the run instead of after it.
func (o runOutputs) checkDirectories() error {
	for _, path := range []string{o.reportPath, o.htmlPath, o.historyPath} {
		if err := unix.Access(filepath.Dir(path), unix.W_OK); path != "" && err != nil {
			return fmt.Errorf("directory of output file %s: %w", path, err)
		}
	}
	return nil
}

func (o runOutputs) saveFiles(command *cobra.Command, result *runner.Result) error {
	saveFile := func(description, path string, save func(string) error) error {
		if path == "" {
			return nil
		}
		if err := save(path); err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", description, path)
		return nil
	}
	return errors.Join(
		saveFile("history", o.historyPath, result.History.Save),
		saveFile("JSON report", o.reportPath, result.Report.SaveJSON),
		saveFile("HTML report", o.htmlPath, result.Report.SaveHTML),
	)
}
