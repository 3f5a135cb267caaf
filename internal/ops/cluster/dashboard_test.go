package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/browsertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestDashboardShowsWarningsInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	i := newInstallation(t, 2, 1, "--tls")
	i.requireCommand("up")
	store := openClient(t, i.config)
	requireNoError(t, store.CreateFeed(t.Context(), kv.Feed{Name: "mail", MaxBytes: 1000}))
	backup := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "backup", filepath.Join(t.TempDir(), "backup"), "--follow", "--cluster", i.directory)
	requireNoError(t, backup.Start())
	t.Cleanup(func() { _ = backup.Wait() }) // It is killed.
	page.OpenURL(strings.Replace(i.config.GetURL(1), "://", "://user:"+strings.TrimSpace(i.readFile("credentials/read.token"))+"@", 1))
	page.WaitForText("#feeds", `^backup\S*\s+active\s+[01] seconds? ago.*\nmail\s+active\s+nothing yet`)
	page.WaitForText("#health", "^Healthy$")

	requireNoError(t, backup.Process.Kill())
	_, err := store.Commit(t.Context(), "large", kv.Put("key", make([]byte, 5000)))
	i.requireCommand("certificate renew", "--days", "2")
	requireNoError(t, errors.Join(err, os.WriteFile(i.config.GetTokenDirectory().GetListPath(), []byte("{"), 0o600)))
	page.WaitForText("#health", "^4 warnings$")
	page.WaitForText("#problems", `continuous backup .* has saved no restore point for \d.*\n.*feed mail has expired.*\n.*earlier credentials are in use.*\n.*node.pem expires on`)
	page.WaitForText("#feeds", `^backup\S*\s+stalled\s+\d+ seconds ago.*\nmail\s+expired`)

	// New leaders must not take the backup for a live one.
	requireNoError(t, i.processes.Kill(0, 4))
	waitUntil(newContext(t), t, func() bool {
		output, err := i.runCommand("status")
		if err == nil && !strings.Contains(output, "has saved no restore point") {
			t.Fatalf("the status has no warning of the backup:\n%s", output)
		}
		return err == nil
	})
	page.WaitForText("#problems", `^2 nodes on 127.0.0.1 are down: .*connection refused. Nodes 0.0, 1.1\n`)
}

func TestDashboardShowsMovesInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	page.OpenURL(i.config.GetURL(0))
	i.expectOutput("3 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	page.WaitForText("#problems", "moves wait for 127.0.0.4, whose nodes do not answer")
	i.requireCommand("up", "--enable-fault-injection")
	page.WaitForText("#health", "^Healthy, 3 replicas to move$")
	page.WaitForText("#moves", `^1.0\s+waiting\s+127.0.0.1\s+127.0.0.4\n`)

	// The slow disk keeps the first destination from becoming ready after its copy.
	destination := i.newDestinationSupervisor().GetClient(3)
	requireNoError(t, destination.SetFaults(t.Context(), admin.Faults{Disk: diskfault.Faults{SyncDelay: time.Hour}}))
	requireNoError(t, destination.StartMove(t.Context(), admin.CopyOptions{}))
	page.WaitUntil(`document.querySelector(".replica.moving") && health.textContent === "Healthy, 2 replicas to move" && problems.textContent === ""`)
	page.WaitForText("#move-progress", "^1 of 3 done$")
	requireNoError(t, destination.SetFaults(t.Context(), admin.Faults{}))
	i.requireCommand("add-hosts", "--hosts", addedHosts)
	page.WaitForText("#health", "^Healthy$")
	page.WaitUntil(`document.querySelector("#shard-grid a[href*='127.0.0.6']")`)
}

func TestDashboardKeepsTheMoveOfADeadNodeInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.expectOutput("3 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	page.OpenURL(i.config.GetURL(0))
	page.WaitForText("#moves", `^1.0\s+waiting`)
	requireNoError(t, i.processes.Kill(3))
	page.WaitForText("#moves", `^1.0\s+unknown\s+127.0.0.1\s+127.0.0.4\n`)
	page.WaitForText("#move-progress", "^0 of 3 done$")
	_, _ = i.runCommand("cancel-moves") // It fails for the dead source, after it has cancelled the other moves.
	page.WaitForText("#moves", "^None on the nodes that answer$")
}

func TestDashboardFollowsAReshardingInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	store := openClient(t, i.config)
	page.OpenURL(i.config.GetURL(0))
	reshardCluster := func(shardCount int, beforeFollowing func(*clusterfile.Config), onProgress func(string)) {
		requireNoError(t, i.processes.Reshard(t.Context(), &clusterfile.ShardingGoal{ShardCount: shardCount}, cluster.ReshardOptions{
			OnProgress: onProgress,
			FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
				registerCleanup(t, config)
				beforeFollowing(config)
				return i.processes.FollowGroupsOnLoopback(ctx, config)
			},
		}))
	}
	var growth, shrink sync.Once
	reshardCluster(2, func(config *clusterfile.Config) {
		if config.ShardCount == 2 {
			growth.Do(func() {
				page.WaitForText("#health", "^1 shard joining$")
				page.WaitForText("#feeds", "^None$")
				i.waitUntil("the status succeeds", func() bool { _, err := i.runCommand("status"); return err == nil })
			})
		}
	}, func(string) {})
	page.WaitForText("#health", "^Healthy$")

	requireNoError(t, store.CreateFeed(t.Context(), kv.Feed{Name: "mail"}))
	for number := range 40 {
		_, err := store.Commit(t.Context(), fmt.Sprint("order", number), kv.Put(fmt.Sprint("key", number), nil))
		requireNoError(t, err)
	}
	reshardCluster(1, func(*clusterfile.Config) {}, func(progress string) {
		if strings.Contains(progress, `the feeds ["mail"]`) {
			shrink.Do(func() {
				page.WaitForText("#problems", `shard 1 has no slots, but a shrink cannot remove it yet: the feeds \["mail"\] have not acknowledged`)
				requireNoError(t, store.DeleteFeed(t.Context(), "mail"))
			})
		}
	})
	page.WaitForText("#health", "^Healthy$")
}

func TestDashboardShowsSlowSlotsAndAnOldBacklogInBrowser(t *testing.T) {
	t.Parallel()
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	store := openClient(t, i.config)
	requireNoError(t, store.CreateFeed(t.Context(), kv.Feed{Name: "mail"}))
	clienttest.Commit(t, store, kv.Put("first", nil))
	commitTime := time.Now()
	page.OpenURL(i.config.GetURL(0))
	page.WaitForText("#feeds", `nothing yet\s+([3-9]|\d\d+) seconds ago`)
	i.requireCommand("down")
	page.WaitForText("#health", "^No data")
	i.requireCommand("up")
	// An age since the restart would stay at least 3 s below this limit.
	waitUntil(newContext(t), t, func() bool {
		return page.EvaluateScript(fmt.Sprintf(`!document.querySelector("main.stale") &&
			(([, count, unit]) => count * (unit === "minutes" ? 60 : 1))(feeds.innerText.match(/(\d+) (\w+) ago/) ?? []) >= %f`, time.Since(commitTime).Seconds()-2)) == "true"
	})

	expected := fmt.Sprintf("%d,%d", keyspace.GetSlot("first"), keyspace.GetSlot("second"))
	waitUntil(newContext(t), t, func() bool {
		clienttest.Commit(t, store, kv.Put("{first}1", nil), kv.Put("{first}2", nil), kv.Put("{first}3", nil), kv.Put("second", nil))
		return page.EvaluateScript(`[...document.querySelectorAll("#hot-slots td:first-child")].slice(0, 2).map((cell) => cell.innerText)`) == expected
	})
}
