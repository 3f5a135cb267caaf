package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/browsertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// buildReport returns the report of a run with one commit to key, which is lost unless isDurable.
func buildReport(key string, isDurable bool) *Report {
	recorded := history.New(history.Config{})
	recorder := recorded.NewRecorder()
	recorder.RecordCommit(&history.Commit{
		Interval: history.Interval{Invoked: 2 * time.Second, Completed: 3 * time.Second}, TransactionID: "t",
		Operations: []kv.Operation{kv.Put(key, nil)}, Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1},
	})
	if isDurable {
		recorder.RecordFinalRow(key, kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: 1}})
	}
	recorded.MarkFinalStateComplete()
	recorded.AddFault(history.Fault{Kind: "power_loss", Target: "all", Nodes: []string{"0.0"}, Start: 2 * time.Second, End: 4 * time.Second})
	recorded.AddFault(history.Fault{Kind: checker.ClockSkewKind, Start: 5 * time.Second, End: 6 * time.Second})
	r := &Report{Workload: "sample", Streams: map[string]*Stream{"buyers": {
		Offered: 1234567, ReachableOffered: 4, ReachableCommitted: 3,
		Timeline: []Second{{Second: 0, Offered: 10, Committed: 10, P99MS: 10}, {Second: 1}, {Second: 2, Offered: 4}, {Second: 9, Offered: 10, Committed: 5, P99MS: 100}},
	}}}
	r.SetCheckResult(recorded, checker.Check(recorded, checker.Options{}), time.Second)
	return r
}

func saveAndRead(t *testing.T, save func(path string) error) string {
	path := filepath.Join(t.TempDir(), "report")
	if err := save(path); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func requireSubstrings(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Errorf("output lacks %q:\n%s", substring, text)
		}
	}
}

func TestJSONHasTheDocumentedFields(t *testing.T) {
	measured := buildReport("k", true)
	measured.RunFigures = RunFigures{NodeCount: 3, RowCount: 1, LoadSeconds: 1, CPUSeconds: 1, PeakMemoryBytes: 1}
	encoded := saveAndRead(t, measured.SaveJSON)
	requireSubstrings(t, encoded, `"verdict": "pass"`, `"violations": []`, `"faults_injected": 2`, `"checked_operations": 1`)
	for field := range strings.FieldsSeq(`node_count row_count load_seconds check_seconds cpu_seconds peak_memory_bytes hot_write_fraction
		max_resolve_after_heal_ms max_shard_stall_ms streams offered committed rejected refused unknown committed_per_second p50_ms p99_ms
		p999_ms max_ms mean_attempts max_attempts mean_shards reachable_offered reachable_committed reachable_p99_ms timeline second`) {
		requireSubstrings(t, encoded, `"`+field+`":`)
	}
}

func TestJSONOmitsOnlyLatenciesWithoutSamples(t *testing.T) {
	for _, c := range []struct {
		stream   Stream
		expected string
	}{
		{Stream{Timeline: []Second{{Committed: 1}}}, ""},
		{Stream{Offered: 10, Refused: 10}, "p50_ms p99_ms p999_ms max_ms"},
		{Stream{Offered: 1, ReachableOffered: 1, Timeline: []Second{{Offered: 1}}}, "p99_ms p50_ms p99_ms p999_ms max_ms reachable_p99_ms"},
	} {
		r := buildReport("k", true)
		r.Streams = map[string]*Stream{"buyers": &c.stream}
		if actual := strings.Join(regexp.MustCompile(`\b(\w*p\d+|max)_ms\b`).FindAllString(saveAndRead(t, r.SaveJSON), -1), " "); actual != c.expected {
			t.Errorf("stream %+v has the latencies %q, expected %q", c.stream, actual, c.expected)
		}
	}
}

func TestFailureSurvivesJSONAndInconclusiveReasons(t *testing.T) {
	failed := buildReport("k", false)
	failed.MarkInconclusive("interrupted")
	var decoded Report
	if err := json.Unmarshal([]byte(saveAndRead(t, failed.SaveJSON)), &decoded); err != nil {
		t.Fatal(err)
	}
	requireSubstrings(t, decoded.FormatText(), "1,234,567", "promise 2 (atomicity) violated", "active fault: power_loss all", "inconclusive: interrupted", "\nverdict: fail\n")

	passed := buildReport("k", true)
	if passed.MarkInconclusive("interrupted"); passed.Verdict != checker.VerdictInconclusive {
		t.Errorf("verdict is %s, expected inconclusive", passed.Verdict)
	}
}

func TestNodeExitFailsAPassingRun(t *testing.T) {
	r := buildReport("k", true)
	if r.SetNodeExits(3); r.Err() != nil || r.Properties[checker.PropertyNodeSurvival].Verdict != checker.VerdictPass {
		t.Errorf("without exits the verdict is %s and the property %+v", r.Verdict, r.Properties[checker.PropertyNodeSurvival])
	}
	if r.SetNodeExits(3, checker.Violation{Property: checker.PropertyNodeSurvival}); r.Err() == nil || r.getPromises()[0].Verdict != checker.VerdictFail {
		t.Errorf("after an exit the verdict is %s and promise 1 is %+v", r.Verdict, r.getPromises()[0])
	}
}

func TestHTMLIsSelfContainedAndEscaped(t *testing.T) {
	content := saveAndRead(t, buildReport("<script>", false).SaveHTML)
	requireSubstrings(t, content, "&lt;script&gt;", `class="verdict fail"`, "3 of 4 reachable", "power_loss all, 1 nodes")
	if external := regexp.MustCompile(`<script|src=|https?:|url\(|@import|ZgotmplZ|NaN`).FindString(content); external != "" {
		t.Errorf("page contains %q", external)
	}
}

func TestPromiseHasItsWorstVerdict(t *testing.T) {
	expected := []checker.Verdict{"pass", "fail", "not_exercised", "pass", "not_exercised", "measured", "inconclusive"}
	for index, p := range buildReport("k", false).getPromises() {
		if p.Verdict != expected[index] {
			t.Errorf("promise %d has verdict %s, expected %s", p.Number, p.Verdict, expected[index])
		}
	}
}

func TestTimelinePositionsValuesAndFaults(t *testing.T) {
	actual := buildReport("k", true).buildTimeline()
	if path, expected := actual.Charts[1].Series[0].Path, "M5 110h0M95 10h0"; path != expected {
		t.Errorf("latency path is %q, expected %q", path, expected)
	}
	if mark := actual.Faults[0]; mark.X != 20 || mark.Width != 20 || !mark.IsShaded || actual.Faults[1].IsShaded {
		t.Errorf("fault marks are %+v, expected only the first shaded, at 20 with width 20", actual.Faults)
	}
}

func TestStreamWithoutRequestsHasNoLatency(t *testing.T) {
	r := &Report{Streams: map[string]*Stream{"idle": {}}}
	if row := r.getStreamTable()[1]; strings.Join(row[7:10], " ") != "- - -" {
		t.Errorf("the row is %q, expected no latencies", row)
	}
}

func TestChartHasARecoveryAndOrderedFaultsInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	seconds := []Second{{Second: 0, Offered: 50, Committed: 5}, {Second: 1, Offered: 50, Committed: 5}, {Second: 2, Committed: 100}}
	r, path := &Report{Streams: map[string]*Stream{"burst": {Timeline: seconds}}}, filepath.Join(t.TempDir(), "report.html")
	// A run records a fault at its end.
	faults := []history.Fault{{Kind: "pause", Start: time.Second, End: 2 * time.Second}, {Kind: "slow_disk", End: 3 * time.Second}}
	r.SetCheckResult(&history.History{Metadata: history.Metadata{Faults: faults}}, &checker.Result{}, 0)
	if err := r.SaveHTML(path); err != nil {
		t.Fatal(err)
	}
	page.OpenURL("file://" + path)
	page.WaitForText("body", `0.0 s\s+3.0 s\s+slow_disk\s+1.0 s\s+2.0 s\s+pause`)
	const expectedPath = "M16.67 200h0L50 200L83.33 10"
	if paths := page.EvaluateScript(`[...document.querySelectorAll("path")].map((path) => path.getAttribute("d"))`); !strings.Contains(paths, expectedPath) {
		t.Errorf("the charts have the paths %s, expected %s among them", paths, expectedPath)
	}
}

func TestExternalFaultsCountAsFaults(t *testing.T) {
	r := buildReport("k", true)
	r.Faults, r.FaultsInjected = []history.Fault{{Kind: history.ExternalFaultKind, Target: "unknown", End: 10 * time.Second}}, 0
	r.MaxResolveAfterHealMS = new(250.0)
	requireSubstrings(t, saveAndRead(t, r.SaveHTML), "24 requests arrived and 15 committed", "its external faults are unknown", "Longest resolution after healing")
	r.Faults = nil
	requireSubstrings(t, saveAndRead(t, r.SaveHTML), "No requests ran under faults.", "No clock was skewed.")
}

func TestHTMLIsLegibleOnAPhone(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.PhoneWidth)
	r, path := buildReport("k", false), filepath.Join(t.TempDir(), "report.html")
	r.Streams["buyers"].Timeline = append(r.Streams["buyers"].Timeline, Second{Second: 119, Offered: 1_000_000, P99MS: 30_000})
	if err := r.SaveHTML(path); err != nil {
		t.Fatal(err)
	}
	page.OpenURL("file://" + path)
	page.RequireLegibleCharts()
}

func TestUnmeasuredFiguresAreAbsent(t *testing.T) {
	recorded := history.New(history.Config{})
	recorded.AddFault(history.Fault{Kind: history.ExternalFaultKind, End: time.Minute})
	external, unchecked := &Report{}, &Report{}
	external.SetCheckResult(recorded, checker.Check(recorded, checker.Options{}), 0)
	unchecked.SetCheckResult(history.New(history.Config{}), &checker.Result{Verdict: checker.VerdictInconclusive}, 0)
	output := saveAndRead(t, external.SaveJSON) + saveAndRead(t, unchecked.SaveJSON) + external.FormatText() + saveAndRead(t, buildReport("k", true).SaveHTML)
	if figure := regexp.MustCompile(`max_resolve_after_heal_ms|Longest resolution|node_count|"cpu_seconds|stall was 0`).FindString(output); figure != "" {
		t.Errorf("the reports contain the unmeasured figure %q", figure)
	}
}

func TestWrongRowOfALongReadIsShownInBrowser(t *testing.T) {
	const rowCount, wrongIndex = 100, 50
	recorded := history.New(history.Config{})
	recorder := recorded.NewRecorder()
	read := history.Read{Interval: history.Interval{Invoked: 1, Completed: 2}, Timestamp: 1}
	for index := range rowCount {
		key, row := fmt.Sprint("seats/", index), kv.Row{Kind: kv.RowCounter, Counter: 1, Max: 1000}
		recorder.RecordInitialRow(key, row)
		if index == wrongIndex {
			row.Counter += 77
		}
		recorder.RecordFinalRow(key, row)
		read.Keys, read.Rows = append(read.Keys, key), append(read.Rows, row)
	}
	recorder.RecordRead(&read)
	recorded.MarkFinalStateComplete()
	r, path := &Report{}, filepath.Join(t.TempDir(), "report.html")
	r.SetCheckResult(recorded, checker.Check(recorded, checker.Options{}), 0)
	if err := r.SaveHTML(path); err != nil {
		t.Fatal(err)
	}
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	page.OpenURL("file://" + path)
	page.WaitForText(".violation", `observed row: 78\b`)
	page.WaitForText(".property.inconclusive", `^The final state holds each commit whole, and nothing else\s+99 checked, 1 skipped`)
}

func TestPromisesOfASkippedReplayAreInconclusive(t *testing.T) {
	recorded := history.New(history.Config{})
	recorded.NewRecorder().RecordCommit(&history.Commit{
		Interval: history.Interval{Invoked: 1, Completed: 2}, TransactionID: "t",
		Operations: []kv.Operation{kv.Put("key", nil)}, Outcome: kv.Outcome{Status: kv.StatusUnknown},
	})
	for replica := range 3 {
		recorded.AddAudit(history.Audit{Replica: replica})
	}
	recorded.MarkFinalStateComplete()
	r := &Report{}
	r.SetCheckResult(recorded, checker.Check(recorded, checker.Options{}), 0)
	for _, actual := range r.getPromises()[:2] {
		if actual.Verdict != checker.VerdictInconclusive {
			t.Errorf("promise %d has the verdict %s, expected inconclusive", actual.Number, actual.Verdict)
		}
	}
}
