package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const purchaseWorkload = `
name: replacement
dataset: {trains: 20, rows_per_train: 20, routes: 5, wallets: 2000, hot_trains: 4, hot_rows_per_train: 2}
clients: {timeout: 30s}
streams:
  - {name: buyers, kind: purchase, duration: 25s, rate: 300, hot_fraction: 0.5}
`

// startPurchases runs the tester. The returned function checks its history, and that no purchase failed.
func (c *testCluster) startPurchases() (verifyHistory func()) {
	directory := c.t.TempDir()
	workloadPath, reportPath := filepath.Join(directory, "workload.yaml"), filepath.Join(directory, "report.json")
	requireNoError(c.t, errors.Join(os.CopyFS(directory, os.DirFS(c.directory)), os.WriteFile(workloadPath, []byte(purchaseWorkload), 0o600)))
	result := make(chan error, 1)
	go func() {
		_, err := runPuckett(c.t, "run", workloadPath, "--cluster", directory, "--report", reportPath, "--external-faults")
		result <- err
	}()
	c.waitUntil(func() error {
		output, err := runPuckett(c.t, "scan", "--cluster", directory, "--limit", "1", "order")
		if err == nil && strings.TrimSpace(output) == "" {
			err = errors.New("no purchase has committed")
		}
		return err
	})
	return func() {
		runErr := <-result
		var report struct {
			Streams           map[string]struct{ Offered, Refused, Unknown int }
			CheckedOperations int `json:"checked_operations"`
		}
		content, err := os.ReadFile(reportPath)
		err = errors.Join(err, json.Unmarshal(content, &report))
		buyers := report.Streams["buyers"]
		if err != nil || runErr != nil || buyers.Offered == 0 || buyers.Refused+buyers.Unknown > 0 || report.CheckedOperations < buyers.Offered {
			c.t.Errorf("the report is %+v: %v", report, errors.Join(err, runErr))
		}
	}
}

// A restart of the agent beside the catalog's leader is one of the controller.
func TestHostIsReplacedUnderLoadWhileAgentsCrash(t *testing.T) {
	c := startManagedCluster(t, 4, 6)
	c.requireCommand("set", "replace_after=1s")
	verifyHistory := c.startPurchases()
	c.machines[3].losePower()
	requireNoError(t, os.RemoveAll(c.machines[3].directory))
	random := rand.New(rand.NewPCG(1, 0))
	for range 8 {
		time.Sleep(time.Duration(500+random.IntN(2500)) * time.Millisecond)
		victim := c.machines[max(0, random.IntN(4)-1)]
		victim.killAgent()
		victim.startAgent()
	}
	c.waitForLayout(4, 2, 2, 0, 2, 2)
	verifyHistory()
}

// startCatalogChanges increments a setting from another directory. verifyChanges stops that, and expects each confirmed increment in the catalog.
func (c *testCluster) startCatalogChanges() (verifyChanges func()) {
	managed, err := agent.OpenCluster(c.copyDirectory().directory)
	requireNoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	initialValue := c.loadDocument().Settings.BytesPerSecond
	var confirmedCount atomic.Int64
	var operator sync.WaitGroup
	operator.Go(func() {
		for retry.Sleep(ctx, 10*time.Millisecond) == nil {
			if _, err := managed.Update(ctx, func(document *catalog.Document) error {
				document.Settings.BytesPerSecond++
				return nil
			}); err == nil {
				confirmedCount.Add(1)
			}
		}
	})
	c.t.Cleanup(operator.Wait)
	c.waitUntil(func() error {
		if confirmedCount.Load() == 0 {
			return errors.New("no change of the catalog is confirmed")
		}
		return nil
	})
	return func() {
		cancel()
		operator.Wait()
		if actual := c.loadDocument().Settings.BytesPerSecond - initialValue; actual < confirmedCount.Load() {
			c.t.Errorf("the catalog has %d increments, expected the %d confirmed ones", actual, confirmedCount.Load())
		}
	}
}

// The catalog waits as the data does, because a replica rebooted before the dead one was excluded.
func TestOperatorRecoversFromADeadHostBesideARebootedOne(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	verifyKeys, dead, rebooted := c.startWriter(), c.machines[2], c.machines[1]
	losePowerAtOnce(rebooted, dead)
	rebooted.startAgent()
	c.waitUntil(func() error {
		_, err := runPuckett(t, "cluster", "force-rejoin", listCatalogDirectories(rebooted.directory)[0], "0.1", "--accept-data-loss")
		return err
	})
	c.joinMachine("--spare")
	c.waitUntil(func() error {
		if output, _ := c.runCommand("status"); !strings.Contains(output, "the controller has stopped") {
			return fmt.Errorf("the status is %q, expected a stopped controller", output)
		}
		return nil
	})
	verifyChanges := c.startCatalogChanges()
	c.requireCommand("recover-catalog")
	verifyChanges()
	c.requireCommand("replace-host", dead.address, c.machines[3].address, "--accept-data-loss")
	c.waitForLayout(1, 1, 0, 1)
	c.waitUntil(func() error {
		if paths := listCatalogDirectories(rebooted.directory); len(paths) != 1 {
			return fmt.Errorf("the catalogs are %v, expected only the new one", paths)
		}
		return nil
	})
	verifyKeys(true)
}

// The paused host has the controller and a leader of each group, and continues with their memory.
func TestPausedHostIsReplacedAndContinuesWithoutHarm(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	verifyKeys, paused := c.startWriter(), c.machines[0]
	c.requireCommand("set", "replace_after=1s")
	c.waitForLayout(1, 1, 1, 1, 1, 1)
	stores := paused.listStores()
	signalProcesses(t, syscall.SIGSTOP, paused.listProcesses())
	c.waitForLayout(0, 1, 1, 2, 1, 1)
	signalProcesses(t, syscall.SIGCONT, paused.listProcesses())
	c.waitForLayout(1, 1, 1, 1, 1, 1)
	c.waitUntil(func() error {
		if actual := paused.listStores(); len(actual) != 1 || actual[0] == stores[0] {
			return fmt.Errorf("the stores are %v, expected one other than %v", actual, stores)
		}
		return nil
	})
	verifyKeys(false)
}
