package server_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// renderPage returns the document after Chromium has run the page's scripts.
func renderPage(t *testing.T, url string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--user-data-dir="+t.TempDir(),
		"--virtual-time-budget=500", "--dump-dom", url)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	document, err := command.Output()
	requireNoError(t, err)
	return string(document)
}

func TestDashboardInBrowser(t *testing.T) {
	if os.Getenv("PUCKETT_TEST_CHROMIUM") == "" {
		t.Skip("set PUCKETT_TEST_CHROMIUM=1 to run the dashboard in the chromium on PATH")
	}
	testCluster := clustertest.Start(t, 2)
	e := newEndpoint(t, testCluster.GetConfig())
	e.expectCommit("order", `{"add":{"key":"<b>seats</b>","delta":-1}}`, 200, `"rejected"`)
	requireNoError(t, testCluster.Kill(5))
	document := renderPage(t, e.baseURL+"/?transaction_id=order")
	for _, expected := range []string{
		"1 shard degraded",
		`<dd id="ready-nodes">5 / 6</dd>`,
		"Node 1.2 is down",
		`class="replica leader"`,
		"nothing was charged: &lt;b&gt;seats&lt;/b&gt; failed with row_absent",
	} {
		if !strings.Contains(document, expected) {
			t.Errorf("the page lacks %q:\n%s", expected, document)
		}
	}
}
