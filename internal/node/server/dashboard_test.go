package server_test

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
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

func requireChromium(t *testing.T) {
	if os.Getenv("PUCKETT_TEST_CHROMIUM") == "" {
		t.Skip("set PUCKETT_TEST_CHROMIUM=1 to run the dashboard in the chromium on PATH")
	}
}

func TestDashboardInBrowser(t *testing.T) {
	requireChromium(t)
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

// startScriptedPage serves the dashboard of e with testdata/lookup_driver.js added. It delays each
// lookup of the ID "slow" until the driver requests /release.
func startScriptedPage(t *testing.T, e endpoint) (pageURL string) {
	target, err := url.Parse(e.baseURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // The page cancels requests.
	_, page := e.sendRequest(http.MethodGet, "/", "")
	released := make(chan struct{})
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.Handle("/lookup_driver.js", http.FileServer(http.Dir("testdata")))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, strings.Replace(page, "</head>", `<script type="module" src="/lookup_driver.js"></script></head>`, 1))
	})
	mux.HandleFunc("/release", func(http.ResponseWriter, *http.Request) { close(released) })
	mux.HandleFunc(servicePath+"GetOutcome", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"slow"`)) {
			select {
			case <-released:
			case <-request.Context().Done():
			}
		}
		proxy.ServeHTTP(writer, request)
	})
	pageServer := httptest.NewServer(mux)
	t.Cleanup(pageServer.Close)
	return pageServer.URL
}

func TestLookupInBrowser(t *testing.T) {
	requireChromium(t)
	layout := clusterfile.Layout{ShardCount: 1, RestorePoint: time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)}
	e := newEndpoint(t, clustertest.StartLayout(t, layout).GetConfig())
	e.expectCommit("paid", `{"add":{"key":"wallet","delta":1,"create":true}}`, 200, `"committed"`)
	e.expectCommit("slow", `{"add":{"key":"seats","delta":-1}}`, 200, `"rejected"`)
	e.expectCall("ResolveOutcome", `{"transaction_id":"resolved"}`, 200, `"aborted"`)
	document := renderPage(t, startScriptedPage(t, e))
	for _, expected := range []string{
		`<li>paid: "paid": Committed`,
		`<li>edited: </li>`,
		`<li>padded: "paid": Committed`,
		`<li>absent: "&lt;b&gt;": Not found in this cluster, which was restored from a backup. The original cluster may have committed it after 2020-01-02T03:04:05Z`,
		`<li>resolved: "resolved": Aborted in this cluster, which was restored`,
		// The response for "slow" is released last.
		`<li>superseding: "paid": Committed`,
		`class="committed">"paid": Committed: the transaction took effect, exactly once.</output>`,
	} {
		if !strings.Contains(document, expected) {
			t.Errorf("the page lacks %q:\n%s", expected, document[strings.LastIndex(document, "<form")+1:])
		}
	}
}
