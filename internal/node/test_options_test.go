package node_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestNodeStartsWithTestOptionInItsClusterFile(t *testing.T) {
	t.Parallel()
	started := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"concurrency": "locking"}})
	path := started.GetConfig().Path
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	if strings.Contains(string(content), "concurrency") {
		t.Fatalf("a new cluster file has a test option:\n%s", content)
	}
	requireSuccess(t, started.Kill(0))
	// Only the files of earlier releases could have one.
	earlierContent := regexp.MustCompile(`(?m)^format_version: \d+`).ReplaceAllString(string(content), "format_version: 1")
	requireSuccess(t, os.WriteFile(path, []byte(earlierContent+"tuning: {disable_in_doubt_refusal: 'true'}\n"), 0o600))
	requireSuccess(t, started.Start(0))
	requireSuccess(t, started.WaitUntilServing(t.Context(), 0))
	output, err := os.ReadFile(started.GetLogPath(0))
	requireSuccess(t, err)
	if expected := "test_options=map[concurrency:locking]"; strings.Count(string(output), expected) != 2 {
		t.Errorf("the node's log lacks %q for one of its two starts:\n%s", expected, output)
	}
}
