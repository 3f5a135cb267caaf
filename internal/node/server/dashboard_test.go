package server_test

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/browsertest"
	"github.com/puckett-rail/puckett/kv"
)

func openSDKClient(t *testing.T, config *clusterfile.Config, timeout time.Duration) *client.Client {
	store, err := client.Open(config.Path, client.Config{Timeout: timeout})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// startBuyers commits additions to the row "seats" in an open loop, until the test ends.
func startBuyers(t *testing.T, store *client.Client) {
	var group sync.WaitGroup
	group.Go(func() {
		for number := 0; retry.Sleep(t.Context(), 10*time.Millisecond) == nil; number++ {
			store.CommitAsync(client.CallOptions{}, strconv.Itoa(number), []kv.Operation{kv.AddOrCreate("seats", 1, 0, 1<<40)}, func(kv.Outcome, error) {})
		}
	})
	t.Cleanup(group.Wait)
}

func TestDashboardFollowsAClusterInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	config := testCluster.GetConfig()
	startBuyers(t, openSDKClient(t, config, 3*time.Second))
	page.OpenURL(config.GetURL(0))
	page.WaitForText("#ready-nodes", "^3 / 3$")

	for _, node := range config.GetAllNodes() {
		requireNoError(t, testCluster.GetClient(node).SetFaults(t.Context(), admin.Faults{Disk: diskfault.Faults{SyncDelay: 300 * time.Millisecond}}))
	}
	// On a busy machine some transactions time out too.
	for _, selector := range []string{"#health", "#shard-grid", "#problems"} {
		page.WaitForText(selector, "slow|failing")
	}
	page.WaitForText("#latency", `^([3-9]\d\d ms|[\d.]+ s) /`)

	requireNoError(t, testCluster.Kill(2))
	page.WaitForText("#problems", "Node 0.2 on 127.0.0.3 is down")
	page.WaitForText("#ready-nodes", "^2 / 3$")
	requireNoError(t, testCluster.Pause(0))
	page.WaitForText("#health", `^No data for \d+ s$`)
	page.WaitForText("#notice", "This node does not respond|This node has not responded")

	page.OpenURL(config.GetURL(1))
	page.WaitForText("#health", "^1 shard unavailable$")
	page.WaitForText("#problems", "Node 0.0 on 127.0.0.1 is down: no response within")
	page.WaitForText("#refused", "^[1-9]")
	requireNoError(t, testCluster.Resume(0))
}

func TestMetricsCountEachTransactionOnceDuringAnOutage(t *testing.T) {
	const commitCount, timeout = 20, 600 * time.Millisecond
	testCluster := clustertest.Start(t, 1)
	requireNoError(t, testCluster.Kill(1, 2))
	store, e := openSDKClient(t, testCluster.GetConfig(), timeout), newEndpoint(t, testCluster.GetConfig())
	for number := range commitCount {
		store.CommitAsync(client.CallOptions{}, strconv.Itoa(number), []kv.Operation{kv.Delete("k")}, func(kv.Outcome, error) {})
	}
	var metrics string
	getValue := func(series string) int {
		match := regexp.MustCompile(`(?m)^puckett_client_` + series + `.* (\d+)$`).FindStringSubmatch(metrics)
		if match == nil {
			t.Fatalf("the metrics lack %s:\n%s", series, metrics)
		}
		value, _ := strconv.Atoi(match[1])
		return value
	}
	waitUntil(t, "the client has reported all transactions", func() bool {
		_, metrics = e.sendRequest(http.MethodGet, "/metrics", "")
		return getValue("transaction_duration_seconds_count") >= commitCount
	})
	failedCount := getValue("transactions_refused_total") + getValue("transactions_unknown_total")
	if quickCount := getValue(`transaction_duration_seconds_bucket.*le="0.512"`); failedCount != commitCount || quickCount != 0 {
		t.Errorf("%d transactions failed and %d took less than their timeout, expected %d and 0", failedCount, quickCount, commitCount)
	}
}

func TestSignInErrorsAreSentencesInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	e := newEndpoint(t, config)
	if code, body := e.sendRequest(http.MethodGet, "/", "", "Accept: text/html"); code != http.StatusUnauthorized || !strings.HasPrefix(body, "Sign in") {
		t.Errorf("the page without a token is %d %q, expected 401 and instructions", code, body)
	}
	token, err := tokens.ReadSecret(filepath.Join(config.CredentialsDirectory, "read.token"))
	requireNoError(t, err)
	baseURL := strings.Replace(e.baseURL, "://", "://user:"+url.QueryEscape(token)+"@", 1)
	page.OpenURL(baseURL + "/admin/digest")
	page.WaitForText("body", "^Forbidden: /admin/digest requires the admin role")
	page.OpenURL(baseURL + "/dashbord")
	page.WaitForText("body", "^Not Found: ")
	page.OpenURL(baseURL)
	page.WaitForText("#ready-nodes", "^3 / 3$")
	submitLookup(page, "order")
	page.WaitForText("output", `^"order": Not found`)
	requireNoError(t, config.GetTokenDirectory().RevokeToken("read"))
	page.WaitForText("#notice", "^This node does not accept your token. Reload the page")
}

// startDelayingProxy serves the dashboard of e. It delays each lookup of the ID "slow" until the page cancels it.
func startDelayingProxy(t *testing.T, e endpoint) (pageURL string) {
	target, err := url.Parse(e.baseURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // The page cancels requests.
	pageServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"slow"`)) {
			select {
			case <-t.Context().Done():
			case <-request.Context().Done():
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(pageServer.Close)
	return pageServer.URL
}

func TestLookupInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	layout := clusterfile.Layout{ShardCount: 1, RestorePoint: time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)}
	e := newEndpoint(t, clustertest.StartLayout(t, layout).GetConfig())
	e.expectCommit("paid", `{"add":{"key":"wallet","delta":1,"create":true}}`, 200, `"committed"`)
	e.expectCommit("order", `{"add":{"key":"<b>seats</b>","delta":-1}}`, 200, `"rejected"`)
	e.expectCall("ResolveOutcome", `{"transaction_id":"resolved"}`, 200, `"aborted"`)
	page.OpenURL(startDelayingProxy(t, e) + "/?transaction_id=order")
	page.WaitForText("output", `^"order": Rejected in this cluster, which was restored from a backup: row "<b>seats</b>" did not exist. The original cluster may have committed it`)
	page.RunActions(chromedp.SendKeys(chromedp.CSS("input"), "x"))
	page.WaitForText("output", "^$")
	for _, c := range [][2]string{
		{"\u200bpaid ", `^"paid": Committed`},
		{"<b>", `^"<b>": Not found in this cluster, which was restored from a backup. The original cluster may have committed it after 2020-01-02T03:04:05Z`},
		{"resolved", `^"resolved": Aborted in this cluster, which was restored`},
		{"slow", `^"slow": (Looking up|The lookup failed)`},
		// The failure of the superseded lookup must not replace this result.
		{"paid", `^"paid": Committed: the transaction took effect, exactly once.$`},
	} {
		submitLookup(page, c[0])
		page.WaitForText("output", c[1])
	}
}

func submitLookup(page browsertest.Page, text string) {
	page.EvaluateScript(fmt.Sprintf(`(document.querySelector("input").value = %q, document.querySelector("form").requestSubmit())`, text))
}

func TestLookupOfPastedIDsAndHoldsInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	const addition = `{"add":{"key":"seats","delta":1,"create":true}}`
	for _, transactionID := range []string{"paid-1", "zero\u200bwidth", "\u00bd"} {
		e.expectCommit(transactionID, addition, 200, `"committed"`)
	}
	page.OpenURL(e.baseURL + "/?transaction_id=other")
	for _, pasted := range []string{"\u200epaid-1", "paid-1\u2060", "pa\u200bid-1", "pa\u00adid-1", "\u202apaid-1\u202c", "paid\u20111", "\uff50aid-1", "paid-1\u2800", "paid-1\ufe0f\u00a0"} {
		submitLookup(page, pasted)
		page.WaitForText("output", `^"paid-1": Committed`)
		page.WaitUntil(`location.search === "?transaction_id=paid-1"`)
	}
	for text, expected := range map[string]string{
		"zero\u200bwidth": `^"zero<U\+200B>width": Committed`,
		"\u00bd\u200e":    `^"\u00bd": Committed`,
		"p\u0430id-1":     `: Check the ID: it has the unusual characters U\+0430,`,
	} {
		submitLookup(page, text)
		page.WaitForText("output", expected)
	}
	page.RunActions(chromedp.SendKeys(chromedp.CSS("input"), "x"))
	page.WaitUntil(`location.search === ""`)

	for index, c := range [][2]string{
		{`{"confirm_hold":{"transaction_id":"%s"}}`, "Completed"},
		{`{"release_hold":{"transaction_id":"%s"}}`, "Cancelled"},
		{`{"extend_hold":{"transaction_id":"%s","timeout":"1s"}}`, "Expired"},
	} {
		cart := fmt.Sprint("cart", index)
		e.expectCommit(cart, addition+`,{"hold":{"timeout":"600s"}}`, 200, `"committed"`)
		submitLookup(page, cart)
		page.WaitForText("output", `^"cart\d": Reserved, not completed`)
		e.expectCommit(cart+"/end", fmt.Sprintf(c[0], cart), 200, `"committed"`)
		page.WaitForText("output", `^"cart\d": `+c[1])
		const isGreen = `getComputedStyle(document.querySelector("output")).color === getComputedStyle(document.querySelector("i.committed")).backgroundColor`
		page.WaitUntil(fmt.Sprintf("(%s) === %t", isGreen, c[1] == "Completed"))
	}
}
