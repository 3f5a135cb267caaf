package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// parseWorkload parses text below a header with a small dataset of scarce stock and money.
func parseWorkload(t *testing.T, text string) *workload.Workload {
	t.Helper()
	parsed, err := workload.Parse([]byte(`
name: test
dataset: {trains: 100, rows_per_train: 10, seats_per_row: 20, routes: 20, wallets: 2000,
          wallet_balance: 60000, hot_trains: 10, hot_rows_per_train: 4, hot_seats_per_row: 50}
` + text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

// newOptions returns the options for a temporary cluster, and checks at the end of the test that its
// directory is gone.
func newOptions(t *testing.T, shardCount int) Options {
	t.Helper()
	directory := t.TempDir()
	t.Cleanup(func() {
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the run left %v in its parent directory, error %v", entries, err)
		}
	})
	return Options{
		Executable: clustertest.GetExecutable(t), Progress: t.Output(),
		Temporary: TemporaryOptions{Layout: clusterfile.Layout{ShardCount: shardCount}, ParentDirectory: directory},
	}
}

func runToVerdict(t *testing.T, text string, options Options, expected checker.Verdict) *Result {
	t.Helper()
	return runWorkloadToVerdict(t, parseWorkload(t, text), options, expected)
}

func runWorkloadToVerdict(t *testing.T, parsed *workload.Workload, options Options, expected checker.Verdict) *Result {
	t.Helper()
	var result *Result
	var err error
	stalls := clustertest.MeasureProcessStalls(func() { result, err = Run(t.Context(), parsed, options) })
	if err != nil {
		t.Fatal(err)
	}
	// Only the stalls between a request's due time and its submission add to its lag.
	stallDuration := stalls.SumWithinWindow(time.Duration(result.Report.MaxGeneratorLagMS * float64(time.Millisecond)))
	if expected == checker.VerdictPass && isInconclusiveOnlyByStalls(result.Report, parsed.Clients.Timeout, stallDuration) {
		t.Logf("process stalls of %v explain the generator lag of %.0f ms", stallDuration, result.Report.MaxGeneratorLagMS)
	} else if result.Report.Verdict != expected {
		t.Fatalf("expected the verdict %s:\n%s", expected, result.Report.FormatText())
	}
	return result
}

func checkPropertiesPassed(t *testing.T, result *Result, properties ...checker.Property) {
	t.Helper()
	for _, property := range result.Report.Properties {
		if slices.Contains(properties, property.Property) && property.Verdict != checker.VerdictPass {
			t.Errorf("property %v is %s, expected pass", property.Property, property.Verdict)
		}
	}
}

func TestEveryStreamKind(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 6)
	options.WorkerCount, options.ProfileDirectory = 2, t.TempDir()
	result := runToVerdict(t, `
network: {round_trip: 20ms}
clients: {timeout: 30s, duplicate_fraction: 0.2, duplicate_delay: 300ms}
streams:
  - {name: delta, kind: purchase, duration: 2s, count: 600, hot_fraction: 0.5}
  - {name: burst, kind: purchase, start: 1s, count: 600, hot_fraction: 1, hot_row_limit: 3, same_train: true}
  - {name: read_then_delta, kind: purchase, mode: read_then_delta, duration: 2s, count: 20}
  - {name: single, kind: purchase, mode: read_modify_write, duration: 2s, count: 20, shards: 1}
  - {name: group, kind: purchase, duration: 2s, count: 20, shards: 6}
  - {name: checkout, kind: checkout, duration: 2s, count: 200, hold_timeout: 1s, payment_delay: 1200ms}
  - {name: abandoned, kind: checkout, duration: 1s, count: 50, hold_deadline: 2s}
  - {name: early_refund, kind: refund, count: 5}
  - {name: refund, kind: refund, start: 1s, duration: 2s, count: 200}
  - {name: top_up, kind: top_up, duration: 2s, count: 100}
  - {name: transfer, kind: transfer, mode: read_modify_write, duration: 2s, count: 20}
  - {name: restock, kind: restock, mode: read_then_delta, duration: 2s, count: 20}
  - {name: availability, kind: availability, duration: 2s, count: 300, hot_fraction: 0.8}
  - {name: strict_read, kind: strict_read, duration: 2s, count: 20}
  - {name: list_append, kind: list_append, duration: 2s, count: 50, keys: 20}`, options, checker.VerdictPass)
	checkPropertiesPassed(t, result, checker.PropertyConservation, checker.PropertyListAppend, checker.PropertyTrueRejections,
		checker.PropertyHolds, checker.PropertyAtMostOnce, checker.PropertyReplicaAgreement, checker.PropertyLockRelease)
	streams := result.Report.Streams
	if early := streams["early_refund"]; early.Skipped != 5 || early.Offered != 0 {
		t.Errorf("refunds before any order: %+v, expected all to be skipped", early)
	}
	abandoned := streams["abandoned"]
	if expiredCount := streams["checkout"].Holds.Expired + abandoned.Committed; abandoned.Holds.Expired != abandoned.Committed || result.Report.Holds.Expired != expiredCount {
		t.Errorf("holds are %v in all and %+v in the stream, expected an expiry for each of its %d", result.Report.Holds, abandoned.Holds, abandoned.Committed)
	}
	if holds := streams["checkout"].Holds; holds.Expired == 0 || holds.Confirmed+holds.Released+holds.Expired != streams["checkout"].Committed {
		t.Errorf("holds are %v, expected an end for each of %d", holds, streams["checkout"].Committed)
	}
	delete(streams, "early_refund")
	for name, stream := range streams {
		// The injected latency is a lower bound, whatever the machine's speed.
		if stream.Committed == 0 || stream.Committed+stream.Rejected != stream.Offered || stream.ReachableOffered != stream.Offered || stream.P50MS < 20 {
			t.Errorf("stream %s: %+v", name, stream)
		}
	}
	if streams["burst"].Offered != 600 || streams["burst"].Rejected == 0 || streams["single"].MeanShards != 1 || streams["group"].MeanShards != 6 {
		t.Errorf("burst %+v, single %+v, group %+v", streams["burst"], streams["single"], streams["group"])
	}
	if report := result.Report; report.Costs == nil || report.Costs.Leaders.LogSyncs <= 0 || report.HotWriteFraction <= 0 || report.RowCount != 3020 {
		t.Errorf("report:\n%s", report.FormatText())
	}
	if profiles, err := os.ReadDir(options.ProfileDirectory); err != nil || len(profiles) != 4 {
		t.Errorf("profiles are %v, expected 4, error %v", profiles, err)
	}
}

func TestSmallHistoryIsCrossChecked(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 2)
	result := runToVerdict(t, `
streams:
  - {name: buyers, kind: purchase, duration: 2s, count: 60, hot_fraction: 1}
  - {name: auditors, kind: strict_read, duration: 2s, count: 20, hot_fraction: 1}
  - {name: lists, kind: list_append, duration: 2s, count: 20, keys: 3}`, options, checker.VerdictPass)
	checkPropertiesPassed(t, result, checker.PropertyCrossCheck)
}

// TestAcknowledgedPurchasesSurviveRestarts kills one replica of every shard, and later all nodes.
func TestAcknowledgedPurchasesSurviveRestarts(t *testing.T) {
	t.Parallel()
	result := runToVerdict(t, `
clients: {timeout: 1s}
streams:
  - {name: buyers, kind: purchase, duration: 7s, rate: 500, hot_fraction: 0.2}
  - {name: restocks, kind: restock, duration: 7s, rate: 200}
faults:
  - {start: 1s, duration: 1500ms, kind: kill, target: "zone:0"}
  - {start: 4s, duration: 1s, kind: kill, target: all}`, newOptions(t, 3), checker.VerdictPass)
	checkPropertiesPassed(t, result, checker.PropertyAtomicity, checker.PropertyConservation)
	if buyers := result.Report.Streams["buyers"]; result.Report.FaultsInjected != 2 || buyers.ReachableOffered >= buyers.Offered || buyers.Committed == 0 {
		t.Errorf("report:\n%s", result.Report.FormatText())
	}
	if count := result.Report.LeaderChanges; count == nil || *count < 4 {
		t.Errorf("expected at least 1 leader change for zone 0 and 3 for the restart of all:\n%s", result.Report.FormatText())
	}
}

func TestEveryFaultKindTakesEffect(t *testing.T) {
	t.Parallel()
	result := runToVerdict(t, `
network: {round_trip: 2ms, jitter: 1ms}
clients: {timeout: 1s, duplicate_fraction: 0.05}
streams:
  - {name: buyers, kind: purchase, duration: 16s, rate: 300, hot_fraction: 0.2}
  - {name: refunds, kind: refund, duration: 16s, rate: 100}
  - {name: browsers, kind: availability, duration: 16s, rate: 100}
  - {name: lists, kind: list_append, duration: 16s, rate: 20}
faults:
  - {start: 0s, duration: 1s, kind: clock_skew, target: all_leaders, offset: -1h}
  - {start: 0s, duration: 1s, kind: delay, target: "follower:0", delay: 20ms, jitter: 5ms}
  - {start: 0s, duration: 1s, kind: slow_disk, target: "leader:hottest", delay: 100ms}
  - {start: 1s, duration: 1s, kind: full_disk, target: "random_leaders:1"}
  - {start: 2s, duration: 1s, kind: partition, target: "random_shards:1", clients: true}
  - {start: 3s, duration: 4s, kind: slow_cpu, target: "zone:1", cpu_fraction: 0.5}
  - {start: 4s, duration: 2s, kind: pause, target: "zone:1"}
  - {start: 5s, duration: 2s, kind: kill, target: "shard:0"}
  - {start: 8s, duration: 0s, kind: wipe_disk, target: "random_nodes:3"}
  - {start: 8s, duration: 0s, kind: corrupt_disk, target: "node:1.2"}
  - {start: 12s, duration: 0s, kind: restore_old_disk, target: "zone:2", age: 10s}
  - {start: 15s, duration: 500ms, kind: power_loss, target: all}
  - {start: 500ms, every: 20s, kind: reset_connections, target: "random_nodes:2"}`, newOptions(t, 3), checker.VerdictPass)
	if result.Report.FaultsInjected != 13 {
		t.Errorf("faults are %+v, expected 13", result.Report.Faults)
	}
}

func TestFaultWithoutEffectIsInconclusive(t *testing.T) {
	t.Parallel()
	// The only shard has no other shards to be cut off from.
	result := runToVerdict(t, `
streams: [{name: buyers, kind: purchase, duration: 1s, rate: 100}]
faults: [{duration: 200ms, every: 400ms, kind: partition, target: "shard:0", scope: other_shards}]`, newOptions(t, 1), checker.VerdictInconclusive)
	if faults := result.Report.Faults; len(faults) != 1 || faults[0].Error == "" || result.Report.FaultsInjected != 0 {
		t.Errorf("faults are %+v, expected one without effect", faults)
	}
}

// streamStartHook is an Options.Progress that calls its function when the streams start.
type streamStartHook func()

func (h streamStartHook) Write(line []byte) (int, error) {
	return progressHook{" streams and ", h}.Write(line)
}

func readNodePIDs(t *testing.T, options Options) (pids []int) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(options.Temporary.ParentDirectory, "*", "run", "*.pid"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		pids = append(pids, pid)
	}
	return pids
}

const endlessStream = "streams: [{name: buyers, kind: purchase, duration: 1h, rate: 100}]\n"

func TestNodeExitFailsTheRun(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 1)
	options.Progress = streamStartHook(sync.OnceFunc(func() {
		if err := syscall.Kill(readNodePIDs(t, options)[1], syscall.SIGKILL); err != nil {
			t.Error(err)
		}
	}))
	result, err := Run(t.Context(), parseWorkload(t, endlessStream), options)
	if !errors.Is(err, nemesis.ErrNodeExited) || result == nil {
		t.Fatalf("error is %v, expected %v and a report", err, nemesis.ErrNodeExited)
	}
	if text := result.Report.FormatText(); result.Report.Verdict != checker.VerdictFail || !strings.Contains(text, "0.1.log ends with") || len(result.Report.Violations) != 1 {
		t.Errorf("expected a failure with the log of node 0.1:\n%s", text)
	}
}

func TestCancellationLeavesNoProcess(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var pids []int
	options := newOptions(t, 1)
	options.Progress = streamStartHook(func() {
		pids = readNodePIDs(t, options)
		time.AfterFunc(300*time.Millisecond, cancel)
	})
	result, err := Run(ctx, parseWorkload(t, endlessStream+`faults: [{duration: 1h, kind: pause, target: "zone:0"}]`), options)
	if result != nil || err == nil || len(pids) != 3 {
		t.Fatalf("result is %v and error is %v, with node PIDs %v", result, err, pids)
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("process %d still exists: %v", pid, err)
		}
	}
}
