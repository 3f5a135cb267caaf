package server_test

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// onsetDuration is the start of a heavy client's run, which is reported by itself.
	onsetDuration    = time.Second
	purchaseInterval = 2 * time.Millisecond
	largeWriterCount = 8
)

// getPhaseDuration is too short for a measurement with -short, which only shows that the benchmarks run.
func getPhaseDuration() time.Duration {
	if testing.Short() {
		return time.Second
	}
	return 5 * time.Second
}

// heavyClient runs until ctx ends, and adds the bytes that it has transferred to byteCount.
type heavyClient func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64)

var heavyClients = []struct {
	name string
	run  heavyClient
}{
	{"unread-http", func(_ context.Context, c *isolationCluster, _ *atomic.Int64) { c.startUnreadResponses(100) }},
	{"unread-binary", func(_ context.Context, c *isolationCluster, _ *atomic.Int64) { c.startUnreadBinaryResponses(100) }},
	{"stalled-http", func(_ context.Context, c *isolationCluster, _ *atomic.Int64) { c.startStalledUploads() }},
	{"stalled-binary", func(_ context.Context, c *isolationCluster, _ *atomic.Int64) {
		message := make([]byte, 8<<20)
		for range 200 {
			c.openStalledBinaryConnection(message)
		}
	}},
	{"idle-http", func(_ context.Context, c *isolationCluster, _ *atomic.Int64) {
		for range 4200 {
			c.openStalledConnection(nil)
		}
	}},
	{"large-sdk", func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
		writeLargeTransactions(ctx, c, c.openClient(), 1, byteCount)
	}},
	{"large-sdk-cross-shard", func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
		writeLargeTransactions(ctx, c, c.openClient(), 2, byteCount)
	}},
	{"large-sdk-shared-client", func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
		writeLargeTransactions(ctx, c, c.store, 1, byteCount)
	}},
	{"large-http", func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
		writeLargeTransactions(ctx, c, nil, 1, byteCount)
	}},
	{"large-http-cross-shard", func(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
		writeLargeTransactions(ctx, c, nil, 2, byteCount)
	}},
	{"import", loadRows},
	{"unread-streams", func(ctx context.Context, c *isolationCluster, _ *atomic.Int64) {
		var sentCount, endedCount atomic.Int64
		for range 20 {
			c.startUnreadStream(ctx, newInvalidBatch(500), &sentCount, &endedCount)
		}
	}},
	{"unlimited-stream", sendWithoutLimit},
}

// sendWithoutLimit streams commits as fast as flow control allows, and reads their results.
func sendWithoutLimit(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
	const batchLength = 500
	_, store := c.newGRPCClient()
	stream, err := store.CommitStream(ctx)
	go func() {
		for index := 0; stream.Send(newIncrements("flood", index, batchLength)) == nil; index += batchLength {
		}
	}()
	for err == nil {
		var response *puckettv1.CommitBatchResponse
		response, err = stream.Receive()
		byteCount.Add(int64(proto.Size(response)))
	}
}

// writeLargeTransactions commits 2 MiB at a time to shardCount shards, through store or else HTTP.
func writeLargeTransactions(ctx context.Context, c *isolationCluster, store *client.Client, shardCount int, byteCount *atomic.Int64) {
	// The log would compress a repeated text.
	randomBytes := make([]byte, (kv.MaxValueBytes-kv.MaxKeyBytes)/2)
	rand.Read(randomBytes)
	value := hex.EncodeToString(randomBytes)
	runConcurrently(largeWriterCount, func(writer int) {
		var operations []kv.Operation
		var texts []string
		for index := range kv.MaxTransactionBytes / kv.MaxValueBytes {
			key := c.getShardKey(fmt.Sprint("blob/", writer, "/", index), keyspace.ShardID(index%shardCount))
			operations, texts = append(operations, kv.Put(key, []byte(value))), append(texts, fmt.Sprintf(`{"put":{"key":%q,"value":%q}}`, key, value))
		}
		for text := strings.Join(texts, ","); ctx.Err() == nil; {
			var isCommitted bool
			transactionID := c.getShardKey(rand.Text(), 0)
			if store != nil {
				outcome, _ := store.Commit(ctx, transactionID, operations...)
				isCommitted = outcome.Status == kv.StatusCommitted
			} else {
				isCommitted = c.commitJSON(ctx, transactionID, text)
			}
			if isCommitted {
				byteCount.Add(kv.MaxTransactionBytes)
			}
		}
	})
}

// loadRows runs the loader of 'puckett import'.
func loadRows(ctx context.Context, c *isolationCluster, byteCount *atomic.Int64) {
	const keyBytes, valueBytes = 16, 100
	options := bulk.Options{OnProgress: func(rowCount int) { byteCount.Add(int64(rowCount * (keyBytes + valueBytes))) }}
	_ = bulk.Load(ctx, c.openClient(), options, func(_ int, writer *bulk.Writer) (err error) { // It ends with ctx.
		for index := 0; err == nil; index++ {
			err = writer.Write(kv.Put(fmt.Sprintf("row/%012d", index), newRandomValue(valueBytes)))
		}
		return err
	})
}

func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

func (c *isolationCluster) commitJSON(ctx context.Context, transactionID, operations string) (isCommitted bool) {
	body := `{"transaction_id":"` + transactionID + `","operations":[` + operations + `]}`
	return strings.Contains(c.callMethod(ctx, "Commit", strings.NewReader(body)), `"committed"`)
}

// latencySamples are the latencies of one kind of call. A failed call counts as getPhaseDuration().
type latencySamples struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (s *latencySamples) timeCall(call func() (isCommitted bool)) {
	startTime, latency := time.Now(), getPhaseDuration()
	if call() {
		latency = time.Since(startTime)
	}
	s.addSample(latency)
}

func (s *latencySamples) addSample(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latencies = append(s.latencies, latency)
}

func (s *latencySamples) reportPercentiles(b *testing.B, name string) {
	slices.Sort(s.latencies)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(s.latencies[len(s.latencies)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// measurePurchases sends two-shard purchases at a fixed rate, through the SDK and through HTTP.
func measurePurchases(b *testing.B, c *isolationCluster, phase string, duration time.Duration) {
	var sdkSamples, httpSamples latencySamples
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(b.Context(), 2*getPhaseDuration())
	defer cancel()
	startTime := time.Now()
	for index := range int(duration / purchaseInterval) {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * purchaseInterval)))
		seats, wallet := c.getShardKey(fmt.Sprint("seats/", index), 0), c.getShardKey(fmt.Sprint("wallet/", index), 1)
		calls.Go(func() {
			sdkSamples.timeCall(func() bool {
				outcome, _ := c.store.Commit(ctx, rand.Text(), kv.AddOrCreate(seats, 1, 0, 9), kv.AddOrCreate(wallet, 1, 0, 9))
				return outcome.Status == kv.StatusCommitted
			})
			httpSamples.timeCall(func() bool {
				return c.commitJSON(ctx, rand.Text(), fmt.Sprintf(`{"add":{"key":%q,"delta":1}},{"add":{"key":%q,"delta":1}}`, seats, wallet))
			})
		})
	}
	calls.Wait()
	sdkSamples.reportPercentiles(b, phase+"-sdk")
	httpSamples.reportPercentiles(b, phase+"-http")
}

// runInBackground starts run, and returns a function that cancels it and waits for it.
func runInBackground(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// BenchmarkHeavyClient reports the latency of purchases before and during each heavy client's
// run, and the memory and Raft term of the node that it uses. Run it with -benchtime 1x.
func BenchmarkHeavyClient(b *testing.B) {
	for _, heavy := range heavyClients {
		b.Run(heavy.name, func(b *testing.B) {
			c := startIsolationCluster(b)
			c.httpClient.Timeout = 10 * time.Second
			measurePurchases(b, c, "normal", getPhaseDuration())
			initialTerm := c.getMetric(1, "puckett_raft_term")
			var byteCount atomic.Int64
			stop := runInBackground(b.Context(), func(ctx context.Context) { heavy.run(ctx, c, &byteCount) })
			measurePurchases(b, c, "onset", onsetDuration)
			byteCount.Store(0)
			measurePurchases(b, c, "shared", getPhaseDuration())
			b.ReportMetric(float64(byteCount.Load())/(1<<20)/getPhaseDuration().Seconds(), "heavy-MiB/s")
			b.ReportMetric(c.getMetric(0, "process_resident_memory_bytes")/(1<<20), "node-MiB")
			stop()
			b.ReportMetric(c.getMetric(1, "puckett_raft_term")-initialTerm, "elections")
		})
	}
}

// BenchmarkIdleLoad reports the rate of each large writer without purchases.
func BenchmarkIdleLoad(b *testing.B) {
	for _, heavy := range heavyClients {
		if !slices.Contains([]string{"large-sdk", "large-http", "import"}, heavy.name) {
			continue
		}
		b.Run(heavy.name, func(b *testing.B) {
			c := startIsolationCluster(b)
			var byteCount atomic.Int64
			defer runInBackground(b.Context(), func(ctx context.Context) { heavy.run(ctx, c, &byteCount) })()
			time.Sleep(getPhaseDuration())
			b.ReportMetric(float64(byteCount.Load())/(1<<20)/getPhaseDuration().Seconds(), "MiB/s")
		})
	}
}

// incrementRow reads a counter, waits for delay, and writes it back.
func (c *isolationCluster) incrementRow(ctx context.Context, key string, delay time.Duration) (isCommitted bool) {
	outcome, _ := c.store.Transact(ctx, rand.Text(), func(txn *client.Txn) error {
		row, err := txn.Get(key)
		time.Sleep(delay)
		txn.Write(kv.PutCounter(key, row.Counter+1, 0, 1<<40))
		return err
	})
	return outcome.Status == kv.StatusCommitted
}

// BenchmarkHotRow reports how 16 clients rewrite one row: alone, while another client fetches it
// through HTTP in a loop and never commits, and while another takes 30 ms for each attempt.
func BenchmarkHotRow(b *testing.B) {
	c := startIsolationCluster(b)
	key := c.getShardKey("hot", 0)
	var reportMutex sync.Mutex
	measureRewrites := func(name string, clientCount int, delay time.Duration) {
		var samples latencySamples
		endTime := time.Now().Add(getPhaseDuration())
		runConcurrently(clientCount, func(int) {
			for time.Now().Before(endTime) {
				samples.timeCall(func() bool { return c.incrementRow(b.Context(), key, delay) })
			}
		})
		reportMutex.Lock()
		defer reportMutex.Unlock()
		b.ReportMetric(float64(len(samples.latencies))/getPhaseDuration().Seconds(), name+"-commits/s")
		samples.reportPercentiles(b, name)
	}
	measureRewrites("normal", 16, 0)
	stop := runInBackground(b.Context(), func(ctx context.Context) {
		for ctx.Err() == nil {
			c.callMethod(ctx, "Fetch", strings.NewReader(fmt.Sprintf(`{"keys":[%q]}`, key)))
		}
	})
	measureRewrites("beside-abandoning", 16, 0)
	stop()
	stop = runInBackground(b.Context(), func(context.Context) { measureRewrites("slow", 1, 30*time.Millisecond) })
	measureRewrites("beside-slow", 16, 0)
	stop()
}
