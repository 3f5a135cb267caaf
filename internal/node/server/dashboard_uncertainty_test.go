package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/browsertest"
)

func TestLookupOfUnusualIDsInARestoredClusterInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	layout := clusterfile.Layout{ShardCount: 1, RestorePoint: time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)}
	e := newEndpoint(t, clustertest.StartLayout(t, layout).GetConfig())
	e.expectCommit("linebreak", `{"add":{"key":"wallet","delta":1,"create":true}}`, 200, `"committed"`)
	e.expectCall("ResolveOutcome", `{"transaction_id":"späte 1"}`, 200, `"aborted"`)
	page.OpenURL(e.baseURL + "/?transaction_id=line%0Abreak")
	page.WaitForText("output", `^"line<U\+000A>break": Not found in this cluster`)
	submitLookup(page, "späte 1")
	page.WaitForText("output", `^"späte 1": Aborted in this cluster.*may have committed it.*Check the ID`)
	submitLookup(page, "späte 2")
	page.WaitForText("output", `^"späte 2": Not found in this cluster.*may have committed it.*Check the ID`)
}

func TestOutageAndOverdueHoldInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	var isDown atomic.Bool
	mux, files := http.NewServeMux(), http.FileServer(http.Dir("dashboard"))
	mux.Handle("/", files)
	mux.Handle("/dashboard/", http.StripPrefix("/dashboard", files))
	mux.HandleFunc("/dashboard/overview", func(writer http.ResponseWriter, _ *http.Request) {
		if !isDown.Load() {
			fmt.Fprint(writer, `{"serving_shard_count":0,"in_doubt_count":0,"traffic":{},"file_scrub":{},"row_scrub":{},"shards":[],"feeds":[],"moves":[],"hot_keys":[],"in_doubt":[]}`)
		}
	})
	mux.HandleFunc(servicePath+"GetOutcome", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"status":"committed","hold_state":"active","hold":{"deadline":"2020-01-02T03:04:05Z"}}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.OpenURL(server.URL + "/?transaction_id=cart")
	page.WaitForText("#feeds", "^Unknown: no shard serves")
	page.WaitForText("#in-doubt-count", "^–$")
	page.WaitForText("output", `overdue since .*2020.*have not been returned yet`)
	const isDimmed = `getComputedStyle(document.querySelector("output")).opacity < 1`
	page.WaitUntil("!(" + isDimmed + ")")
	isDown.Store(true)
	page.WaitUntil(isDimmed)
}
