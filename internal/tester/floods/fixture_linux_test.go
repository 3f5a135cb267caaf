package floods

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	shardCount = 2
	// dataLimitBytes ends a node with a larger heap.
	dataLimitBytes = 1536 << 20
	// progressTimeout limits the wait for a request that must succeed.
	progressTimeout = 2 * time.Minute
)

// fixture is a cluster whose shard 0 has all the rows of the large requests. Their IDs are on both shards.
type fixture struct {
	tb      testing.TB
	cluster *cluster.Temporary
	// store sends the large requests, and buyer the purchases.
	store, buyer *client.Client
	api          puckettv1connect.StoreServiceClient
	tag          string
	lastID       atomic.Int64
}

func newFixture(tb testing.TB, electionTimeout time.Duration) *fixture {
	tb.Helper()
	tuning := map[string]string{"memory_bytes": fmt.Sprint(64 << 20), "election_timeout": electionTimeout.String()}
	f := &fixture{tb: tb, cluster: clustertest.StartLayout(tb, clusterfile.Layout{ShardCount: shardCount, Tuning: tuning})}
	config := f.cluster.GetConfig()
	for _, node := range config.GetAllNodes() {
		f.requireSuccess(unix.Prlimit(f.cluster.GetPID(node), unix.RLIMIT_DATA, &unix.Rlimit{Cur: dataLimitBytes, Max: dataLimitBytes}, nil))
	}
	f.store, f.buyer = clienttest.Open(tb, config.Path), clienttest.Open(tb, config.Path)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	tb.Cleanup(httpClient.CloseIdleConnections)
	f.api = puckettv1connect.NewStoreServiceClient(httpClient, config.GetURL(0), connect.WithGRPC())
	for number := 0; f.tag == "" || f.store.GetShard(f.tag) != 0; number++ {
		f.tag = fmt.Sprintf("{%d}", number)
	}
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.tb.Helper()
	if err != nil {
		f.tb.Fatal(err)
	}
}

func (f *fixture) takeID() string { return fmt.Sprint("id", f.lastID.Add(1)) }

// takeHoldID returns an ID on shard 0.
func (f *fixture) takeHoldID() string {
	for {
		if id := f.takeID(); f.store.GetTransactionShard(id) == 0 {
			return id
		}
	}
}

// listKeys returns keyCount keys of shard 0 that have at least keyBytes, and differ only at their end.
func (f *fixture) listKeys(name string, keyCount, keyBytes int) (keys []string) {
	prefix := f.tag + name + strings.Repeat("k", max(keyBytes-len(f.tag)-len(name)-5, 0))
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%s%05d", prefix, index))
	}
	return keys
}

func buildOperations(keys []string, build func(key string) kv.Operation) (operations []kv.Operation) {
	for _, key := range keys {
		operations = append(operations, build(key))
	}
	return operations
}

// repeatUntilSuccess ends the test once a node has exited.
func (f *fixture) repeatUntilSuccess(description string, call func(context.Context) error) {
	f.tb.Helper()
	for deadline := time.Now().Add(progressTimeout); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(f.tb.Context(), 20*time.Second)
		err := call(ctx)
		if cancel(); err == nil {
			return
		}
		if f.requireRunningNodes(); !isRetryable(err) || time.Now().After(deadline) {
			f.tb.Fatalf("%s: %v", description, err)
		}
	}
}

func (f *fixture) requireRunningNodes() {
	f.tb.Helper()
	for _, node := range f.cluster.FilterRunning(f.cluster.GetConfig().GetAllNodes(), false) {
		f.tb.Fatal(f.cluster.DescribeExit(node))
	}
}

func (f *fixture) requireCommit(transactionID string, operations ...kv.Operation) {
	f.tb.Helper()
	f.repeatUntilSuccess("set-up", func(ctx context.Context) error {
		outcome, err := f.store.Commit(ctx, transactionID, operations...)
		return checkOutcome(outcome, err, kv.StatusCommitted)
	})
}

// storeRows returns the keys of new rows whose bytes repeat pattern.
func (f *fixture) storeRows(name string, rowCount, valueBytes int, pattern ...byte) []string {
	keys, value := f.listKeys(name, rowCount, 0), bytes.Repeat(pattern, valueBytes/len(pattern))
	for part := range slices.Chunk(keys, min(kv.MaxTransactionBytes/(valueBytes+64), kv.MaxOperationCount)) {
		f.requireCommit(f.takeID(), buildOperations(part, func(key string) kv.Operation { return kv.Put(key, value) })...)
	}
	return keys
}

// countElections returns the number of terms that began without a transfer of leadership.
func (f *fixture) countElections() (electionCount int) {
	for _, node := range f.cluster.GetConfig().GetAllNodes() {
		f.repeatUntilSuccess("status", func(ctx context.Context) error {
			status, err := f.cluster.GetClient(node).GetStatus(ctx)
			if err != nil || !status.HasOpenedFiles {
				return fmt.Errorf("%w: node %v has no status: %w", errNotFinal, node, err)
			}
			electionCount += int(status.LeadershipCount) - int(status.TransferCount)
			return nil
		})
	}
	return electionCount
}

// runBesidePurchases returns the latency of the slowest purchase on other rows. The last one begins after action has returned.
func (f *fixture) runBesidePurchases(action func()) (maxLatency time.Duration) {
	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		defer isFinished.Store(true)
		action()
	})
	for isLast := false; !isLast; time.Sleep(5 * time.Millisecond) {
		isLast = isFinished.Load()
		startTime, transactionID := time.Now(), f.takeID()
		f.repeatUntilSuccess("purchase", func(ctx context.Context) error {
			outcome, err := f.buyer.Commit(ctx, transactionID, kv.AddOrCreate(f.tag+"purchases", 1, 0, 1<<40), kv.Put("order/"+transactionID, nil))
			return checkOutcome(outcome, err, kv.StatusCommitted)
		})
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	return maxLatency
}
