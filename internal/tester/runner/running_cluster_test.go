package runner

import (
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
		if result.Report.Verdict != checker.VerdictInconclusive {
			t.Errorf("generator %d alone has the verdict %s", index, result.Report.Verdict)
		}
	}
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
