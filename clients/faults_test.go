package clients_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	walletCount = 10
	price       = 3
	// The first wallet has lowBalance, so that some orders are rejected.
	lowBalance, highBalance = 10 * price, 1 << 60
	// progressCount is the number of commits that show that the buyers work.
	progressCount   = 300
	progressTimeout = time.Minute
)

// TestFaults kills nodes under the load of each client, and then compares every reported status and
// every row with what the Go SDK finds.
//
// A buyers program commits the orders "order-N" until its input ends. Each moves price from
// wallet/(N mod walletCount) to charge/ID. Some also read the counter "serial", increment it, and put
// ticket/ID. It prints "ID STATUS" for each, and after unknown also the status of ResolveOutcome.
func TestFaults(t *testing.T) {
	requireTools(t)
	for name, commandLine := range map[string]string{
		"node":           "node node/dist/test/buyers.js",
		"python-threads": "python python/tests/buyers.py threads",
		"python-asyncio": "python python/tests/buyers.py asyncio",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, ForceTLS: true})
			store := openStore(t, testCluster.GetConfig())
			reports, stopBuyers := startBuyers(t, testCluster.GetConfig(), commandLine)
			injectFaults(t, testCluster, reports)
			stopBuyers()
			t.Log(reports.countByStatus)
			checkAccounts(t, store, reports)
		})
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildInitialBalances() map[string]int64 {
	balances := map[string]int64{}
	for index := range walletCount {
		balances[fmt.Sprint("wallet/", index)] = highBalance
	}
	balances["wallet/0"] = lowBalance
	return balances
}

// openStore also creates the initial rows.
func openStore(t *testing.T, config *clusterfile.Config) *client.Client {
	store, err := client.Open(config.Path, client.Config{Timeout: progressTimeout})
	requireSuccess(t, err)
	t.Cleanup(store.Close)
	operations := []kv.Operation{kv.SetCounter("serial", 0)}
	for key, balance := range buildInitialBalances() {
		operations = append(operations, kv.SetCounter(key, balance))
	}
	if outcome, err := store.Commit(t.Context(), "setup", operations...); err != nil || outcome.Status != kv.StatusCommitted {
		t.Fatalf("create the wallets: %v, %v", outcome.Status, err)
	}
	return store
}

// reportLog holds the output of a buyers program.
type reportLog struct {
	mutex         sync.Mutex
	statusByID    map[string]string
	countByStatus map[string]int
}

func (r *reportLog) readReports(output io.Reader) {
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		id, status, _ := strings.Cut(scanner.Text(), " ")
		r.mutex.Lock()
		r.statusByID[id] = status
		r.countByStatus[status]++
		r.mutex.Unlock()
	}
}

func (r *reportLog) getCount(status string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.countByStatus[status]
}

// waitForMore returns after count further reports with status.
func (r *reportLog) waitForMore(t *testing.T, count int, status string) {
	t.Helper()
	expectedCount, deadline := r.getCount(status)+count, time.Now().Add(progressTimeout)
	for r.getCount(status) < expectedCount {
		if time.Now().After(deadline) {
			t.Fatalf("%d reports are %s, expected %d", r.getCount(status), status, expectedCount)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func startBuyers(t *testing.T, config *clusterfile.Config, commandLine string) (reports *reportLog, stopBuyers func()) {
	credentials, err := config.LoadClientCredentials()
	requireSuccess(t, err)
	command := buildCommand(t, ".", commandLine, "PUCKETT_URL="+config.GetURL(seedNode),
		"PUCKETT_TOKEN="+credentials.Token, "PUCKETT_CA_FILE="+filepath.Join(config.CredentialsDirectory, "ca.pem"))
	command.Stderr = t.Output()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireSuccess(t, errors.Join(inputErr, outputErr, command.Start()))
	reports = &reportLog{statusByID: map[string]string{}, countByStatus: map[string]int{}}
	var exitErr error
	var reader sync.WaitGroup
	reader.Go(func() {
		reports.readReports(output)
		exitErr = command.Wait()
	})
	t.Cleanup(reader.Wait) // After a failure, the test's context has killed the program.
	return reports, func() {
		requireSuccess(t, input.Close())
		reader.Wait()
		requireSuccess(t, exitErr)
	}
}

// injectFaults kills every node in turn, so it includes the one that the client uses. The seed is
// first, and stays dead while the other shard's nodes are killed.
func injectFaults(t *testing.T, testCluster *cluster.Temporary, reports *reportLog) {
	killNodes := func(nodes ...wire.Address) {
		requireSuccess(t, testCluster.Kill(nodes...))
		reports.waitForMore(t, progressCount, "committed")
	}
	startNodes := func(nodes ...wire.Address) {
		requireSuccess(t, testCluster.Start(nodes...))
		requireSuccess(t, testCluster.WaitUntilServing(t.Context(), nodes...))
		reports.waitForMore(t, progressCount, "committed")
	}
	nodes := testCluster.GetConfig().GetAllNodes()
	reports.waitForMore(t, progressCount, "committed")
	killNodes(seedNode)
	for _, node := range nodes[3:] {
		killNodes(node)
		startNodes(node)
	}
	startNodes(seedNode)
	for _, node := range nodes[1:3] {
		killNodes(node)
		startNodes(node)
	}
	// An outage longer than the timeout ends the calls in progress as unknown, and later ones as refused.
	requireSuccess(t, testCluster.Pause(nodes...))
	reports.waitForMore(t, 1, "unknown")
	requireSuccess(t, testCluster.Kill(nodes...))
	reports.waitForMore(t, 1, "refused")
	startNodes(nodes...)
}

func scanRows(t *testing.T, store *client.Client, prefix string) map[string]int64 {
	counters := map[string]int64{}
	for request := (client.ScanRequest{Prefix: prefix}); ; {
		page, err := store.Scan(t.Context(), request)
		requireSuccess(t, err)
		for _, entry := range page.Entries {
			counters[entry.Key] = entry.Row.Counter
		}
		if request.StartAfter = page.NextStartAfter; request.StartAfter == "" {
			return counters
		}
	}
}

func checkAccounts(t *testing.T, store *client.Client, reports *reportLog) {
	if reports.getCount("rejected") == 0 {
		t.Errorf("the statuses are %v, expected some rejected", reports.countByStatus)
	}
	for id, status := range reports.statusByID {
		if status != "unknown" && status != "refused" {
			continue
		}
		outcome, err := store.ResolveOutcome(t.Context(), id)
		if err != nil || !outcome.Status.IsFinal() || status == "refused" && outcome.Status != kv.StatusAborted {
			t.Errorf("%s was reported as %s, and resolves to %v, %v", id, status, outcome.Status, err)
		}
		reports.statusByID[id] = outcome.Status.String()
	}
	charges, expectedBalances := scanRows(t, store, "charge/"), buildInitialBalances()
	for id, status := range reports.statusByID {
		var orderNumber, expectedCharge int64
		_, err := fmt.Sscanf(id, "order-%d", &orderNumber)
		requireSuccess(t, err)
		if status == "committed" {
			expectedCharge = price
		}
		if charge := charges["charge/"+id]; charge != expectedCharge {
			t.Errorf("%s is %s, and was charged %d", id, status, charge)
		}
		expectedBalances[fmt.Sprint("wallet/", orderNumber%walletCount)] -= expectedCharge
	}
	if balances := scanRows(t, store, "wallet/"); !maps.Equal(balances, expectedBalances) {
		t.Errorf("the balances are %v, expected %v", balances, expectedBalances)
	}
	if ticketCount, serial := len(scanRows(t, store, "ticket/")), scanRows(t, store, "serial")["serial"]; int64(ticketCount) != serial || serial == 0 {
		t.Errorf("there are %d tickets, and the serial is %d", ticketCount, serial)
	}
}
