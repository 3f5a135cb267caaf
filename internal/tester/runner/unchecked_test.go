package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const listStream = `
clients: {timeout: 30s}
streams: [{name: lists, kind: list_append, duration: 1s, count: 30, keys: 10}]
`

func checkReportContains(t *testing.T, result *Result, expected string) {
	t.Helper()
	if text := result.Report.FormatText(); !strings.Contains(text, expected) {
		t.Errorf("the report lacks %q:\n%s", expected, text)
	}
}

func TestOnlyFirstGeneratorAcceptsBackupsAndFeeds(t *testing.T) {
	t.Parallel()
	times := []time.Duration{0}
	for _, options := range []Options{{BackupTimes: times}, {RestoreTimes: times}, {FollowsBackup: true}, {FeedConsumerCount: 1}} {
		options.Generator, options.ClusterFile = workload.Partition{Index: 1, Count: 2}, t.TempDir()+"/absent.yaml"
		if _, err := Run(t.Context(), parseWorkload(t, listStream), options); err == nil || !strings.Contains(err.Error(), "only to generator 0") {
			t.Errorf("options %+v: error is %v, expected a refusal", options, err)
		}
	}
}

func TestLaterRunsDetectStrayWrites(t *testing.T) {
	t.Parallel()
	path := clustertest.Start(t, 1).GetConfig().Path
	store, err := client.Open(path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	runWithWriteAfterLoad := func(operation kv.Operation) *Result {
		startProgressBar := func(description string, _ int) (func(int), func()) {
			return func(int) {}, func() {
				if description != "loading" {
					return
				}
				if err := (&rendezvous{client: store}).commitOperations(t.Context(), operation); err != nil {
					t.Error(err)
				}
			}
		}
		return runToVerdict(t, listStream, Options{ClusterFile: path, StartProgressBar: startProgressBar}, checker.VerdictFail)
	}
	first := runToVerdict(t, listStream, Options{ClusterFile: path}, checker.VerdictPass)
	read, err := store.Read(t.Context(), "w/0")
	if err != nil {
		t.Fatal(err)
	}
	wallet := read.Rows[0]
	checkReportContains(t, runWithWriteAfterLoad(kv.Put("stray", []byte("value"))), `key "stray"`)
	checkReportContains(t, runWithWriteAfterLoad(kv.PutCounter("w/0", wallet.Counter, wallet.Min, wallet.Max)), "later than the load")

	// The stray row precedes this run, so it is no violation.
	last := runToVerdict(t, listStream, Options{ClusterFile: path, BackupTimes: []time.Duration{0}}, checker.VerdictPass)
	first.History.Metadata.Partition, last.History.Metadata.Partition = history.Partition{Count: 2}, history.Partition{Index: 1, Count: 2}
	if _, err := CheckHistories([]*history.History{first.History, last.History}); err == nil || !strings.Contains(err.Error(), "run IDs") {
		t.Errorf("error for the histories of two runs is %v, expected it to name their run IDs", err)
	}
}

func TestRestorePointMustNotHaveLaterTransactions(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 1)
	// This time selects the last restore point, which has all transactions.
	options.RestoreTimes = []time.Duration{time.Hour}
	result := runToVerdict(t, listStream, options, checker.VerdictInconclusive)
	if reasons := result.Report.InconclusiveReasons; len(reasons) != 1 || !strings.Contains(reasons[0], "is refused") {
		t.Errorf("the reasons against a pass are %q, expected only the refused restore", reasons)
	}
	checkPropertiesPassed(t, result, checker.PropertyBackups)
	*result.History.Metadata.Backups[0].RestoreTime = 0
	if err := checker.Check(result.History, checker.Options{}).Err(); err == nil || !strings.Contains(err.Error(), "invoked later") {
		t.Errorf("error is %v, expected a transaction that was invoked after the restore time", err)
	}
}

func TestOnlyNearbyFaultExplainsAGapOfTheBackup(t *testing.T) {
	r := &run{history: history.New(history.Config{})}
	r.history.AddFault(history.Fault{Start: 10 * time.Second, End: 20 * time.Second})
	for restoreTime, expected := range map[time.Duration]bool{6 * time.Second: false, 7 * time.Second: true, 30 * time.Second: true, 31 * time.Second: false} {
		if actual := r.canFaultExplainGap(restoreTime); actual != expected {
			t.Errorf("canFaultExplainGap(%v) is %t for a fault from 10s to 20s, expected %t", restoreTime, actual, expected)
		}
	}
}

func TestCPUTimeIsOmittedAfterRestart(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	newUsage := func(uptime time.Duration) usage {
		statuses := make([]admin.Status, 3)
		for index := range statuses {
			process := &statuses[index].Process
			process.PID, process.Uptime, process.UserTime = 1, uptime, uptime
		}
		return usage{statuses: statuses}
	}
	for uptime, expectedSeconds := range map[time.Duration]float64{11 * time.Second: 30, 5 * time.Second: 0} {
		r := &run{Options: Options{ClusterFile: "running"}, plan: &workload.Plan{Workload: &workload.Workload{}}, supervisor: supervisor.Supervisor, report: &report.Report{}}
		r.reportCosts(newUsage(time.Second), newUsage(uptime), 10*time.Second, nil)
		if r.report.CPUSeconds != expectedSeconds || r.report.IsNodeCPUTimeUnknown != (expectedSeconds == 0) {
			t.Errorf("uptime %v: figures are %+v, expected %v CPU seconds", uptime, r.report.RunFigures, expectedSeconds)
		}
	}
}
