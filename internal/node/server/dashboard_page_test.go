package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/tester/browsertest"
	"github.com/puckett-rail/puckett/kv"
)

// mockNode serves the dashboard's files, and overviews that a small cluster cannot produce.
type mockNode struct {
	url       string
	pollCount atomic.Int64
	// freezeMutex delays the overviews while it is locked.
	freezeMutex sync.Mutex
}

func startMockNode(t *testing.T) *mockNode {
	node, mux := &mockNode{}, http.NewServeMux()
	files := http.FileServer(http.Dir("dashboard"))
	mux.Handle("/", files)
	mux.Handle("/dashboard/", http.StripPrefix("/dashboard", files))
	mux.HandleFunc("/dashboard/overview", func(writer http.ResponseWriter, _ *http.Request) {
		node.freezeMutex.Lock()
		defer node.freezeMutex.Unlock()
		_ = json.NewEncoder(writer).Encode(newLargeOverview(node.pollCount.Add(1))) // The page cancels requests.
	})
	// A transaction's ID is the number of the reason for its rejection.
	mux.HandleFunc(servicePath+"GetOutcome", func(writer http.ResponseWriter, request *http.Request) {
		var reason kv.FailureReason
		body, _ := io.ReadAll(request.Body)
		_, _ = fmt.Sscanf(string(body), `{"transaction_id":"%d"}`, &reason)
		fmt.Fprintf(writer, `{"status":"rejected","failure":{"key":"seats\u202e","reason":%q}}`, reason)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	node.url = server.URL
	return node
}

// newLargeOverview has 48 shards on three hosts. The third host is down, and the last shard is
// partitioned, which affects the first. The hot keys change their order with each pollNumber.
func newLargeOverview(pollNumber int64) *monitor.Overview {
	traffic := monitor.Traffic{CommittedPerSecond: float64(400_000 + pollNumber), P50Millis: 448, P99Millis: 900}
	overview := &monitor.Overview{ClusterID: "c1", NodeCount: 144, Traffic: traffic, Shards: make([]monitor.Shard, 48)}
	for index := range overview.Shards {
		shard := &overview.Shards[index]
		shard.ID, shard.State, shard.Traffic = keyspace.ShardID(index), monitor.ShardDegraded, traffic
		for replica, state := range []monitor.ReplicaState{monitor.ReplicaLeader, monitor.ReplicaFollower, monitor.ReplicaDown} {
			shard.Replicas[replica] = monitor.Replica{ID: fmt.Sprint(index, ".", replica), URL: fmt.Sprintf("http://host%d.invalid:%d", replica, 7400+index), State: state}
		}
		shard.Replicas[2].Reason = "connection refused"
	}
	overview.Shards[47].State, overview.Shards[47].Reason = monitor.ShardPartitioned, "47 other shards cannot reach its leader"
	overview.Shards[0].State, overview.Shards[0].Reason, overview.Shards[0].IsTailOnly = monitor.ShardFailing, "2% are refused", true
	overview.HotKeys = []monitor.HotKey{{KeyStatus: lock.KeyStatus{Key: "<b>seats</b>\u200b", WritesPerSecond: 1234}}, {KeyStatus: lock.KeyStatus{Key: "route"}}}
	if pollNumber%2 == 0 {
		slices.Reverse(overview.HotKeys)
	}
	overview.HotSlots = []monitor.HotSlot{{Shard: 47, SlotLoad: lock.SlotLoad{Slot: 4095, AccessesPerSecond: 5678}}}
	overview.InDoubt = []monitor.InDoubtAttempt{{Shards: []keyspace.ShardID{3, 5}, InDoubtAttempt: txn.InDoubtAttempt{Attempt: "47/1/9"}}}
	overview.Feeds, overview.Warnings = []monitor.Feed{
		{Name: "audit", State: monitor.FeedBehind, AcknowledgementAgeMillis: 3 * 3_600_000, BacklogAgeMillis: 360_000}, {Name: "mail", State: monitor.FeedExpired, AcknowledgementAgeMillis: 5000},
	}, []string{"feed mail has expired"}
	overview.Moves, overview.PlannedMoveCount = slices.Repeat([]monitor.Move{{Node: "1.0", SourceHost: "host0.invalid", DestinationHost: "host3.invalid", Step: monitor.MoveCopying}}, 50), 72
	overview.FileScrub = monitor.Scrub{CheckedCount: 90, TotalCount: 96, AgeMillis: 5 * 3_600_000, ProblemCount: 1}
	return overview
}

// waitForRefresh returns once the page has rendered another overview.
func waitForRefresh(page browsertest.Page) {
	const committed = `document.querySelector("#committed").textContent`
	page.WaitUntil(fmt.Sprintf("%s !== %q", committed, page.EvaluateScript(committed)))
}

func TestLargeClusterOnAPhoneInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.PhoneWidth)
	node := startMockNode(t)
	for reason := kv.FailureBelowMinimum; reason <= kv.FailureHoldExpired; reason++ {
		page.OpenURL(fmt.Sprintf("%s/?transaction_id=%d", node.url, reason))
		page.WaitForText("output", `nothing was charged: (row|hold) "seats<U\+202E>" [a-z]+ [a-z, ]+\.$`)
	}
	page.WaitForText("#health", "^1 shard partitioned, 1 shard failing, 46 shards degraded, 1 warning$")
	page.WaitUntil(`document.querySelector("output").getBoundingClientRect().bottom < innerHeight`)
	page.WaitForText("#problems", `^48 nodes on host2.invalid are down: connection refused. Nodes 0.2, 1.2,.*\n`+
		`Shard 47 is partitioned: 47 other shards cannot reach its leader.*\nWarning: feed mail has expired.\nShard 0 is failing.*$`)
	page.WaitUntil(`getComputedStyle(document.querySelector(".shard.failing")).backgroundColor === "rgba(0, 0, 0, 0)"`)
	page.WaitUntil(`document.querySelector("#problems li + li a").href === "http://host0.invalid:7447/" && document.querySelectorAll("#shard-grid a[href]").length === 144`)
	page.WaitForText("#hot-keys", `<b>seats</b><U\+200B>\s+1,234`)
	page.WaitForText("#hot-slot-section:not([hidden]) tbody", `^4095\s+47\s+5,678$`)
	page.WaitForText("#feeds", `^audit\s+behind\s+3 hours ago\s+6 minutes ago\s+0%\nmail\s+expired\s+5 seconds ago\s+discarded\s+–$`)
	page.WaitForText("#scrubs", `^Tables and logs\s+90 of 96 nodes\s+5 hours ago\s+1\nEqual rows\s+0 of 0 shards\s+–`)
	page.WaitForText("#move-progress", "^at most 22 of 72 done$")
	page.WaitForText("#in-doubt", `^47/1/9\s+3, 5`)
	page.WaitUntil(`[...document.querySelectorAll(".summary div, .shard")].every((tile) => tile.scrollWidth <= tile.clientWidth)`)
	page.RequireLegibleCharts()

	for _, selector := range []string{"#hot-keys td", "#cluster-id"} {
		selected := page.EvaluateScript(fmt.Sprintf(`(text => (getSelection().setBaseAndExtent(text, 0, text, 5), getSelection()))(document.querySelector(%q).firstChild)`, selector))
		waitForRefresh(page)
		if actual := page.EvaluateScript("getSelection()"); actual != selected || len(actual) != 5 {
			t.Errorf("the selection in %s is %q after a refresh, expected %q", selector, actual, selected)
		}
	}
	page.WaitUntil(`!document.querySelector(".paused")`)
}

func TestUnresponsiveNodeLeavesAGapInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	node := startMockNode(t)
	page.OpenURL(node.url)
	page.WaitForText("#committed", "^400,")
	page.EvaluateScript(`new MutationObserver(() => window.firstNotice ||= notice.textContent).observe(notice, {childList: true})`)
	func() {
		node.freezeMutex.Lock()
		defer node.freezeMutex.Unlock()
		page.WaitForText("#health", `^No data for \d+ s$`)
		// The notice precedes the poll's timeout.
		page.WaitUntil(`window.firstNotice === "This node has not responded yet. Every other node serves this page too. 47.0, 47.1"`)
		page.WaitUntil(`document.querySelector("main.stale") && document.querySelector("#notice a").href === "http://host0.invalid:7447/"`)
	}()
	page.WaitForText("#health", "partitioned")
	page.WaitUntil(`[...document.querySelectorAll("svg path")].filter((line) => line.getAttribute("d").split("M").length > 2).length === 6`)
}
