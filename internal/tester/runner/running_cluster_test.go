package runner

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const sharedStreams = `
network: {round_trip: 1ms}
clients: {timeout: 30s}
streams:
  - {name: buyers, kind: purchase, duration: 1s, count: 500, hot_fraction: 0.5}
  - {name: refunds, kind: refund, duration: 1s, count: 100}
  - {name: carts, kind: checkout, duration: 1s, count: 60, hold_timeout: 1s, payment_delay: 100ms, confirm_fraction: 0.3}
  - {name: lists, kind: list_append, duration: 1s, count: 30, keys: 10}
`

func TestGeneratorsShareClusterAfterEarlierRun(t *testing.T) {
	t.Parallel()
	options := Options{ClusterFile: clustertest.Start(t, 2).GetConfig().Path}
	runToVerdict(t, sharedStreams, options, checker.VerdictPass)

	results := make([]*Result, 3)
	var group errgroup.Group
	for index := range results {
		options, parsed := options, parseWorkload(t, sharedStreams)
		options.Generator, options.WorkerCount = workload.Partition{Index: index, Count: len(results)}, index+1
		group.Go(func() (err error) {
			results[index], err = Run(t.Context(), parsed, options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	var histories []*history.History
	var offeredCount int64
	for index, result := range results {
		histories, offeredCount = append(histories, result.History), offeredCount+result.Report.Streams["buyers"].Offered
		if result.Report.Verdict != checker.VerdictInconclusive || !result.IsCompleteShare {
			t.Errorf("generator %d alone has the verdict %s, and IsCompleteShare is %t", index, result.Report.Verdict, result.IsCompleteShare)
		}
	}
	checkMergedMeasurements(t, results)
	if err := checker.Check(history.Merge(histories...), checker.Options{}).Err(); err != nil || offeredCount != 500 {
		t.Errorf("%d purchases were offered, expected 500; merged history: %v", offeredCount, err)
	}
	if err := history.ValidatePartitions(histories); err != nil {
		t.Errorf("all histories: %v", err)
	}
	for expected, incomplete := range map[string][]*history.History{
		"generator 0/3 has 0 histories": histories[1:],
		"generator 1/3 has 2 histories": {histories[0], histories[1], histories[1]},
		"with 3 and 0 generators":       {histories[0], history.New(history.Config{})},
	} {
		if err := history.ValidatePartitions(incomplete); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if checker.Check(history.Merge(histories[:2]...), checker.Options{}).Err() == nil {
		t.Error("the check passed without the history of one generator")
	}
}

// checkMergedMeasurements compares the report of the saved histories with those of their generators.
func checkMergedMeasurements(t *testing.T, results []*Result) {
	t.Helper()
	var histories []*history.History
	for _, result := range results {
		path := filepath.Join(t.TempDir(), "history")
		saveErr := result.History.Save(path)
		loaded, err := history.Load(path)
		if err := errors.Join(saveErr, err); err != nil {
			t.Fatal(err)
		}
		histories = append(histories, loaded)
	}
	merged, err := CheckHistories(histories)
	if err != nil {
		t.Fatal(err)
	}
	for name := range results[0].Report.Streams {
		var offeredCount, firstSecondCount int64
		var maxMS float64
		var medians []float64
		for _, result := range results {
			stream := result.Report.Streams[name]
			offeredCount, firstSecondCount = offeredCount+stream.Offered, firstSecondCount+stream.Timeline[0].Offered
			maxMS, medians = max(maxMS, stream.MaxMS), append(medians, stream.P50MS)
		}
		stream := merged.Streams[name]
		if stream.Offered != offeredCount || stream.Timeline[0].Offered != firstSecondCount || stream.MaxMS != maxMS ||
			stream.P50MS < slices.Min(medians)/2 || stream.P50MS > 2*slices.Max(medians) {
			t.Errorf("stream %s is %+v, expected %d offered, %d in the first second, a maximum of %v ms and a median near %v",
				name, stream, offeredCount, firstSecondCount, maxMS, medians)
		}
	}
	if holds := merged.Holds; holds.Expired == 0 || holds.MaxExpiryDelayMS != nil {
		t.Errorf("holds are %v, expected expiries without a measured delay", holds)
	}
}

func TestUnreachableReplicaLeavesTheOthersChecked(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	if err := supervisor.Kill(1); err != nil {
		t.Fatal(err)
	}
	result := runToVerdict(t, "streams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]",
		Options{ClusterFile: supervisor.GetConfig().Path, HasExternalFaults: true}, checker.VerdictInconclusive)
	if reasons := result.Report.InconclusiveReasons; len(reasons) != 1 || !strings.Contains(reasons[0], "only 2 of the 3 replicas") || result.Report.CheckedRows == 0 {
		t.Errorf("expected checked rows, and the missing audit as the only reason:\n%s", result.Report.FormatText())
	}
}

func TestMissingFaultInjectionIsReported(t *testing.T) {
	t.Parallel()
	options := cluster.Options{Executable: clustertest.GetExecutable(t)}
	temporary, err := cluster.StartTemporary(t.Context(), t.TempDir(), clusterfile.Layout{ShardCount: 1, ForceTLS: true}, options)
	if err != nil {
		t.Fatal(err)
	}
	defer temporary.Close()
	result := runToVerdict(t, sharedStreams, Options{ClusterFile: temporary.GetConfig().Path, HasExternalFaults: true}, checker.VerdictPass)
	isLatencyNote := func(note string) bool { return strings.Contains(note, "not injected") }
	if report := result.Report; !slices.ContainsFunc(report.Notes, isLatencyNote) || report.FaultsInjected != 0 {
		t.Errorf("expected a note about the latency, and no injected fault:\n%s", report.FormatText())
	}
}

func TestClusterWithOtherDataIsRefused(t *testing.T) {
	t.Parallel()
	path := clustertest.Start(t, 1).GetConfig().Path
	store, err := client.Open(path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if outcome, err := store.Commit(t.Context(), "deposit", kv.PutCounter("w/0", 7, 0, 7)); err != nil || outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome is %+v, error %v", outcome, err)
	}
	if _, err := Run(t.Context(), parseWorkload(t, sharedStreams), Options{ClusterFile: path}); err == nil || !strings.Contains(err.Error(), `"w/0"`) {
		t.Errorf("error is %v, expected it to name the existing row", err)
	}
	if result, err := store.Read(t.Context(), "w/0"); err != nil || result.Rows[0].Counter != 7 {
		t.Errorf("the existing row became %+v, error %v", result.Rows, err)
	}
}
