package storage

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

var pastOrderCount = flag.Int("past-orders", 20_000_000, "the orders with which BenchmarkLargeStore starts; each takes about 110 bytes of the disk")

// appendPastID appends the ID of the past order with index. The IDs ascend, and are below those of new purchases or spread among them.
func appendPastID(buffer []byte, index int, version byte) []byte {
	var id [16]byte
	var source rand.PCG
	source.Seed(uint64(index), 1)
	binary.BigEndian.PutUint64(id[8:], source.Uint64())
	idTime := firstIDTime - 1000 - uint64(*pastOrderCount-index)
	if version == 4 {
		stride := math.MaxUint64 >> 16 / uint64(*pastOrderCount)
		idTime = uint64(index)*stride + source.Uint64()%stride
	}
	binary.BigEndian.PutUint64(id[:], idTime<<16|source.Uint64()>>48)
	return appendUUID(buffer, id, version)
}

func buildPastOrders(b *testing.B, config Config, version byte) {
	builder, err := NewBuilder(config)
	requireNoError(b, err)
	random := rand.New(rand.NewPCG(2, 2))
	var key, value, order []byte
	for index := range *pastOrderCount {
		key, order = append(appendPastID(append(key[:0], "order/{"...), index, version), '}'), appendPaddedOrder(order[:0], random)
		value = format.AppendRow(value[:0], &kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: uint64(index)}, Value: order})
		requireNoError(b, builder.WriteRow(viewString(key), value))
	}
	for index := range *pastOrderCount {
		key = appendPastID(append(key[:0], keyspace.OutcomePrefix...), index, version)
		value = format.AppendOutcome(value[:0], &kv.Outcome{Status: kv.StatusCommitted, Timestamp: uint64(index), RequestHash: random.Uint64()})
		requireNoError(b, builder.WriteRow(viewString(key), value))
	}
	requireNoError(b, builder.Finish(b.Context(), rowstore.Checkpoint{Index: 1}))
	requireNoError(b, builder.Close())
}

// BenchmarkLargeStore runs purchases on one replica that has -past-orders, as fast as its compactions permit. With random
// IDs, their cost settles after about 6M, so use -benchtime 10000000x.
func BenchmarkLargeStore(b *testing.B) {
	for index, version := range []byte{7, 4} {
		b.Run(purchaseShapes[index].name, func(b *testing.B) {
			if b.N == 1 {
				return // The framework's trial run would build the store a second time.
			}
			runLargeStore(b, purchaseShapes[index], version)
		})
	}
}

func runLargeStore(b *testing.B, shape purchaseShape, version byte) {
	config := Config{Directory: b.TempDir(), Options: Options{MemoryBytes: benchmarkMemoryBytes}}
	buildPastOrders(b, config, version)
	startTime := time.Now()
	store := bufferedStore{openStore(b, config), b}
	defer func() { requireNoError(b, store.Close()) }()
	openTime := time.Since(startTime)
	for store.recordDiskGet(); !store.IsWarm(); time.Sleep(time.Millisecond) {
		store.Poll()
	}
	warmTime := time.Since(startTime)

	generator := loadCounters(b, shape, store)
	before, startCPUTime := store.GetStatistics(), getCPUTime(b)
	b.ResetTimer()
	generator.applyPurchases(b, b.N, store)
	b.StopTimer()
	after := store.GetStatistics()
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(after.CompactionBytes-before.CompactionBytes)/float64(b.N), "compacted-B/op")
	b.ReportMetric(float64(after.DiskGetCount-before.DiskGetCount)/float64(b.N), "disk-gets/op")
	b.ReportMetric(float64(after.MemoryBytes>>20), "memory-MiB")
	b.ReportMetric(float64(after.ReadAmplification), "read-amplification")
	b.ReportMetric(openTime.Seconds(), "open-s")
	b.ReportMetric(warmTime.Seconds(), "warm-s")

	const lookupCount = 5000
	startTime = time.Now()
	for range min(lookupCount, *pastOrderCount) {
		key := appendPastID([]byte(keyspace.OutcomePrefix), generator.random.IntN(*pastOrderCount), version)
		if _, found := store.Get(string(key)); !found {
			b.Fatalf("the past outcome %q is absent", key)
		}
	}
	b.ReportMetric(float64(time.Since(startTime).Microseconds())/lookupCount, "past-get-us")
}
