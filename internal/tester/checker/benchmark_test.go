package checker

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var (
	purchaseCount   = flag.Int("purchases", 1_000_000, "purchases in the history of BenchmarkCheckPurchases")
	walletCount     = flag.Int("wallets", 3_000_000, "wallets in that history, which has 4 stock rows per 15 wallets")
	escrowSeedCount = flag.Uint64("escrow-seeds", 150, "histories of TestConcurrentAdditionsNearTheirLimitsPass")
)

// counterRange is the state of one initial range of counters.
type counterRange struct {
	prefix      string
	deltaCounts []uint32
}

const initialCounter = 1 << 30

func (r *counterRange) addDebit(index int) kv.Operation {
	r.deltaCounts[index]++
	return kv.Add(r.prefix+strconv.Itoa(index), -1)
}

// generatePurchases returns a history like that of the hot-key crush: 90% of the legs follow a Zipf
// distribution over 3,000 rows.
func generatePurchases(b *testing.B) *history.History {
	// Frequent collections keep the generator's garbage out of the peak memory of the process.
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	recorded := history.New(history.Config{})
	recorder, finalRecorder := recorded.NewRecorder(), recorded.NewRecorder()
	stock, wallets, routes := &counterRange{"s/", make([]uint32, *walletCount*4/15)}, &counterRange{"w/", make([]uint32, *walletCount)}, &counterRange{"r/", make([]uint32, 2000)}
	random := rand.New(rand.NewPCG(1, 0))
	zipf, order := rand.NewZipf(random, 1.01, 1, 2999), make([]byte, 96)
	var call history.Commit
	for index := range *purchaseCount {
		now, timestamp := time.Duration(index)*4*time.Microsecond, uint64(index+1)
		call.Interval = history.Interval{Invoked: now - time.Duration(random.IntN(20e6)), Completed: now + time.Millisecond}
		call.TransactionID, call.Outcome = fmt.Sprintf("01944c2e-5f00-7abc-8def-%012x", timestamp), newCommitted(timestamp)
		orderKey := "order/{" + call.TransactionID + "}"
		call.Operations = append(call.Operations[:0], kv.Put(orderKey, order), wallets.addDebit(random.IntN(*walletCount)), routes.addDebit(random.IntN(2000)))
		for range 1 + index%2 {
			row := int(zipf.Uint64())
			if index%10 == 0 {
				row = random.IntN(len(stock.deltaCounts))
			}
			call.Operations = append(call.Operations, stock.addDebit(row))
		}
		recorder.RecordCommit(&call)
		finalRecorder.RecordFinalRow(orderKey, kv.Row{Kind: kv.RowBytes, Value: order, Version: kv.Version{Timestamp: timestamp}})
	}
	for _, counters := range []*counterRange{stock, wallets, routes} {
		if err := recorded.AddInitialRange(newCounter(initialCounter, 0, 0), counters.prefix+"%d", len(counters.deltaCounts)); err != nil {
			b.Fatal(err)
		}
		for index, deltaCount := range counters.deltaCounts {
			finalRecorder.RecordFinalRow(counters.prefix+strconv.Itoa(index), newCounter(initialCounter-int64(deltaCount), 5000, uint64(deltaCount)))
		}
	}
	recorded.MarkFinalStateComplete()
	return recorded
}

func BenchmarkCheckPurchases(b *testing.B) {
	recorded := generatePurchases(b)
	for b.Loop() {
		if err := Check(recorded, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(*purchaseCount*b.N)/b.Elapsed().Seconds(), "purchases/s")
	b.ReportMetric(float64(recorded.GetByteCount())/(1<<20), "history-MiB")
}

var historyPath = flag.String("history", "", "file of `puckett run --history` for BenchmarkCheckFile")

func BenchmarkCheckFile(b *testing.B) {
	if *historyPath == "" {
		b.Skip("-history is not set")
	}
	recorded, err := history.Load(*historyPath)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := Check(recorded, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
