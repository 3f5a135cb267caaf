package workload

import (
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/rail"
	"github.com/puckett-rail/puckett/workloads"
)

func parseWorkload(t *testing.T, text string) *Workload {
	t.Helper()
	parsed, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func readStandardFiles(tb testing.TB) map[string][]byte {
	tb.Helper()
	names, err := fs.Glob(workloads.Files, "*.yaml")
	if err != nil || len(names) == 0 {
		tb.Fatalf("embedded workloads: %v, %v", names, err)
	}
	files := map[string][]byte{}
	for _, name := range names {
		if files[name], err = workloads.Files.ReadFile(name); err != nil {
			tb.Fatal(err)
		}
	}
	return files
}

func TestStandardWorkloadsHavePlans(t *testing.T) {
	for name, text := range readStandardFiles(t) {
		parsed := parseWorkload(t, string(text))
		if _, err := NewPlan(parsed, 48); err != nil || parsed.Name+".yaml" != name {
			t.Errorf("%s: name %q, error %v", name, parsed.Name, err)
		}
	}
}

func TestRelativeSizeGrowsWithLegsAndOrderBytes(t *testing.T) {
	files := readStandardFiles(t)
	for name, expected := range map[string]float64{"crush.yaml": 1, "long-journeys.yaml": 2.2} {
		parsed := parseWorkload(t, string(files[name]))
		if actual := parsed.GetRelativeSize(&parsed.Streams[0]); actual < expected-0.01 || actual > expected+0.01 {
			t.Errorf("%s: relative size %v, expected %v", name, actual, expected)
		}
	}
}

func TestOmittedFieldsTakeDefaults(t *testing.T) {
	parsed := parseWorkload(t, `
name: defaults
dataset: {price: {max: 900}}
streams:
  - {name: a, kind: purchase, duration: 1s, rate: 5}
  - {name: b, kind: purchase, count: 5, hot_zipf: 0, legs: {2: 1}}`)
	expected := Stream{
		Name: "a", Kind: KindPurchase, Duration: time.Second, Rate: 5, Mode: rail.ModeDelta, HotZipf: 1, ListCount: 100,
		Legs: Weights{1: 0.6, 2: 0.3, 3: 0.1}, Seats: Weights{1: 0.7, 2: 0.2, 4: 0.1}, Amount: Range{Min: 500, Max: 20_000},
		HoldTimeout: 10 * time.Second, PaymentDelay: 5 * time.Second, ConfirmFraction: 0.7,
	}
	if !reflect.DeepEqual(parsed.Streams[0], expected) {
		t.Errorf("stream is %+v, expected %+v", parsed.Streams[0], expected)
	}
	if second := parsed.Streams[1]; second.HotZipf != 0 || !reflect.DeepEqual(second.Legs, Weights{2: 1}) {
		t.Errorf("explicit hot_zipf and legs became %v and %v", second.HotZipf, second.Legs)
	}
	if dataset := parsed.Dataset; dataset.GetRowCount() != 38_002_000 || dataset.Price != (Range{Min: 500, Max: 900}) {
		t.Errorf("dataset is %+v", dataset)
	}
}

func TestInvalidWorkloadsNameTheirFields(t *testing.T) {
	const header = "name: bad\n"
	withStream := func(fields string) string { return header + "streams:\n  - {name: a, duration: 1s, " + fields + "}\n" }
	withPurchases := func(fields string) string { return withStream("kind: purchase, rate: 1, " + fields) }
	withFault := func(fields string) string { return withPurchases("") + "faults:\n  - {" + fields + "}\n" }
	for _, testCase := range []struct{ text, expected string }{
		{header + "datset: {}", "datset|2"},
		{withPurchases("hot_fracton: 1"), "hot_fracton|3"},
		{withPurchases("hot_wallets: {cont: 1}"), "cont|3"},
		{withPurchases("start: 5"), "3|time.Duration"},
		{withFault("kind: kill, target: all, ofset: 1s"), "ofset|5"},
		{"", "the file is empty"},
		{"# a comment\n", "the file is empty"},
		{header + "---\n" + header, "more than one YAML document"},
		{header + header, "name|already defined"},
		{"streams: []", "name is required"},
		{header, "number of streams"},
		{withStream("kind: buy, rate: 1"), `kind is "buy"`},
		{withStream("kind: purchase"), "rate|count"},
		{withPurchases("count: 3"), "rate|count"},
		{withStream("kind: purchase, rate: .nan"), "rate is NaN"},
		{withPurchases("mode: fast"), `mode is "fast"|line 3`},
		{withPurchases("mode: 7"), `mode is "7"`},
		{withPurchases("hot_fraction: 1.5"), "hot_fraction is 1.5"},
		{withPurchases("hot_fraction: 1, hot_row_limit: 2"), "legs|hot_row_limit is 2"},
		{withPurchases("hot_fraction: 1, same_train: true, legs: {11: 1}"), "legs|hot_rows_per_train is 10"},
		{withPurchases("legs: {0: 1}"), "key of legs is 0"},
		{withPurchases("seats: {1: 0}"), "seats has no positive weight"},
		{withPurchases("shards: 3"), "shards is 3"},
		{withPurchases("shards: 6"), "shards is 6|4 shards"},
		{withStream("kind: top_up, rate: 1, shards: 6"), "shards is 6|top_up"},
		{withPurchases("hot_wallets: {fraction: 0.5}"), "hot_wallets.count"},
		{withPurchases("") + "  - {name: a, kind: refund, count: 1}", `name "a" is used twice`},
		{withPurchases("") + "dataset: {price: {min: 9, max: 1}}", "dataset.price.max is 1"},
		{withFault("kind: kill"), "target is required"},
		{withFault(`kind: kill, target: "zone:3"`), `zone is "3"`},
		{withFault(`kind: kill, target: "leader:4"`), "leader:4|0 to 3"},
		{withFault(`kind: wipe_disk, target: "shard:0"`), "shard:0|wipe_disk"},
		{withFault("kind: corrupt_disk, target: all"), "all|corrupt_disk"},
		{withFault(`kind: restore_old_disk, target: "zone:0"`), "age is required"},
		{withFault("kind: kill, target: all, delay: 1s"), "delay does not apply"},
		{withFault("kind: partition, target: all, direction: up"), `direction is "up"`},
	} {
		parsed, err := Parse([]byte(testCase.text))
		if err == nil {
			_, err = NewPlan(parsed, 4)
		}
		for substring := range strings.SplitSeq(testCase.expected, "|") {
			if err == nil || !strings.Contains(err.Error(), substring) {
				t.Errorf("error is %v, expected it to contain %q, for:\n%s", err, substring, testCase.text)
			}
		}
	}
}

func TestSetDurationAndScaleRates(t *testing.T) {
	parsed := parseWorkload(t, `
name: timing
streams:
  - {name: whole, kind: top_up, duration: 40s, count: 400}
  - {name: middle, kind: top_up, start: 10s, duration: 20s, rate: 7}
  - {name: burst, kind: top_up, start: 5s, count: 1}
  - {name: late, kind: top_up, start: 35s, duration: 5s, rate: 1}
faults:
  - {start: 15s, duration: 10s, kind: kill, target: all}
  - {start: 30s, kind: kill, target: all}`)
	if err := parsed.SetDuration(20 * time.Second); err != nil {
		t.Fatal(err)
	}
	if err := parsed.ScaleRates(0.25); err != nil {
		t.Fatal(err)
	}
	var expectedCounts []float64
	for _, stream := range parsed.Streams {
		expectedCounts = append(expectedCounts, stream.GetExpectedCount())
	}
	if !reflect.DeepEqual(expectedCounts, []float64{50, 17.5, 1}) || len(parsed.Faults) != 1 || parsed.Faults[0].Duration != 5*time.Second {
		t.Errorf("expected counts are %v and faults are %+v", expectedCounts, parsed.Faults)
	}
	if err := parsed.SetDuration(time.Minute); err != nil || parsed.GetDuration() != time.Minute {
		t.Errorf("extended duration is %v, error %v", parsed.GetDuration(), err)
	}
	if parsed.ScaleRates(0) == nil {
		t.Error("a rate scale of 0 was accepted")
	}
}

// FuzzParse checks that every accepted file yields a plan or an error, and valid requests.
func FuzzParse(f *testing.F) {
	for _, text := range readStandardFiles(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil || parsed.Dataset.HotTrainCount*max(1, parsed.Dataset.HotRowsPerTrain) > 10_000 {
			return
		}
		plan, err := NewPlan(parsed, 8)
		if err != nil {
			return
		}
		plan.GetHottestShards()
		for index := range plan.Streams {
			var request Request
			if plan.NewGenerator(0).GenerateRequest(RequestKey{Number: plan.NewArrivals(index, Partition{Count: 1}).Number}, &request) == nil {
				getRequestShards(t, plan, &request)
			}
		}
	})
}
