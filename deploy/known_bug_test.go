package deploy_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// checkPageCount returns an error unless expectedCount paging alerts fire after an hour of series, which maps names to constant values.
func checkPageCount(t *testing.T, expectedCount int, series map[string]int) (violation error) {
	rulesPath, err := filepath.Abs("alerts.yml")
	requireNoError(t, err)
	var content strings.Builder
	fmt.Fprintf(&content, "rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rulesPath)
	for name, value := range series {
		fmt.Fprintf(&content, "  - {series: %q, values: %dx61}\n", name, value)
	}
	fmt.Fprintf(&content, `  promql_expr_test:
  - expr: count(ALERTS{alertstate="firing", severity="page"}) or vector(0)
    eval_time: 1h
    exp_samples: [{labels: '{}', value: %d}]
`, expectedCount)
	path := writeTemporaryFile(t, "rules_test.yml", content.String())
	output, err := exec.CommandContext(t.Context(), clustertest.FindProgram(t, "promtool"), "test", "rules", path).CombinedOutput()
	if err == nil {
		return nil
	}
	if !strings.Contains(string(output), "got:") {
		t.Fatalf("%v\n%s", err, output)
	}
	return fmt.Errorf("the count of paging alerts differs: %s", output)
}

func TestKnownIssueSuspendedReplacementDoesNotPage(t *testing.T) {
	t.Parallel()
	series := map[string]int{
		`up{job="puckett", shard="0", node="0.0"}`: 1, `up{job="puckett", shard="0", node="0.1"}`: 1,
		`up{job="puckett", shard="0", node="0.2"}`: 0, `puckett_serving{shard="0", node="0.0"}`: 1,
	}
	requireNoError(t, checkPageCount(t, 1, series))
	// A paused controller runs, and exports no alert.
	series["puckett_controller_running"] = 1
	knownbug.ExpectFailure(t, "Paging alerts are missing or false", checkPageCount(t, 1, series))
}

func TestKnownIssueRemovedShardPages(t *testing.T) {
	t.Parallel()
	series := map[string]int{`up{job="puckett", shard="0", node="0.0"}`: 1, `puckett_serving{shard="0", node="0.0"}`: 1, `puckett_shards{shard="0", node="0.0"}`: 1}
	requireNoError(t, checkPageCount(t, 0, series))
	series[`up{job="puckett", shard="1", node="1.0"}`] = 1
	knownbug.ExpectFailure(t, "Paging alerts are missing or false", checkPageCount(t, 0, series))
}

func TestKnownIssueManifestDoesNotRequireAnAvailabilityZone(t *testing.T) {
	const zoneLabel = "topology.kubernetes.io/zone"
	var hasRequiredZone func(value any) bool
	hasRequiredZone = func(value any) bool {
		switch value := value.(type) {
		case map[string]any:
			for key, child := range value {
				if key == zoneLabel || !strings.HasPrefix(key, "preferredDuringScheduling") && hasRequiredZone(child) {
					return true
				}
			}
		case []any:
			return slices.ContainsFunc(value, hasRequiredZone)
		case string:
			return value == zoneLabel
		}
		return false
	}
	var violation error
	for text := range strings.SplitSeq(readFile(t, "kubernetes.yaml"), "\n---\n") {
		var object map[string]any
		requireNoError(t, yaml.Unmarshal([]byte(text), &object))
		if object["kind"] == "StatefulSet" && !hasRequiredZone(object) {
			violation = fmt.Errorf("no required scheduling rule of the StatefulSet %v has the label %s", object["metadata"], zoneLabel)
		}
	}
	knownbug.ExpectFailure(t, "Kubernetes can put two replicas in one availability zone", violation)
}
