package txn

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// counterRows is a store in which every client key is an empty coach or a large counter, and every hold is active. It discards writes.
type counterRows struct {
	rowstore.Rows
	counter, coach, activeHold []byte
}

func (r counterRows) GetWriteLimit() rowstore.WriteLimit { return rowstore.WriteLimit{} }

func (r counterRows) GetCached(key string) ([]byte, rowstore.Presence) {
	if strings.HasPrefix(key, keyspace.ActiveHoldPrefix) {
		return r.activeHold, rowstore.Present
	}
	if keyspace.GetKeyClass(key) != keyspace.ClientKey {
		return nil, rowstore.Absent
	}
	if key[0] == 'c' {
		return r.coach, rowstore.Present
	}
	return r.counter, rowstore.Present
}

func (counterRows) Put(string, []byte)    {}
func (counterRows) Delete(string)         {}
func (counterRows) PrefetchRows([]string) {}

// BeginScan never completes, so the leader's search for active holds stays pending.
func (counterRows) BeginScan(rowstore.Range, func(rowstore.Page)) {}

// benchmarkLeader is an engine with its queued input, and the batch that it has proposed.
type benchmarkLeader struct {
	*Engine
	network         []*benchmarkLeader
	input, proposal []byte
	loggedBytes     int
}

func (*benchmarkLeader) GetUnsentBytes(wire.Address) int { return 0 }

func (l *benchmarkLeader) Send(to wire.Address, payload []byte) {
	if !to.IsClient() {
		l.network[to.GetShard()].queueMessage(l.env.Self, payload)
	}
}

func (l *benchmarkLeader) queueMessage(from wire.Address, payload []byte) {
	l.input = codec.AppendBytes(codec.AppendUint(l.input, uint64(from)), payload)
}

func (l *benchmarkLeader) runIteration(now time.Duration, mayPropose bool) {
	for r := codec.NewReader(l.input); r.HasMore(); {
		l.HandleMessage(now, wire.Address(r.ReadUint()), r.ReadBytes())
	}
	if l.input = l.input[:0]; l.proposal != nil {
		l.Apply(now, l.proposal)
		l.proposal = nil
	}
	if l.Advance(now); mayPropose && l.HasBatch() {
		l.proposal = bytes.Clone(l.TakeBatch())
		l.loggedBytes += len(l.proposal)
	}
}

// claimsPerDeparture sell about a third of a departure.
const claimsPerDeparture = 330

func drawClaim(random *rand.Rand, train uint64, departure int) kv.Operation {
	coaches, segmentCount := make([]string, 13), 1+random.IntN(10)
	for index := range coaches {
		coaches[index] = fmt.Sprintf("c/{%d}/%d/%d", train, departure, index)
	}
	return kv.ClaimBits(coaches, 16, (1<<segmentCount-1)<<random.IntN(11-segmentCount), 1+random.IntN(3), 0)
}

// encodePurchases returns commit requests with one or two stock rows, a wallet, an order and a route.
// With usesHolds, holds on the stock alternate with the confirmations of earlier holds. With usesSeats, claims replace the stock rows.
func encodePurchases(count int, shards keyspace.Map, usesHolds, usesSeats bool) (payloads [][]byte, coordinators []keyspace.ShardID) {
	random := rand.New(rand.NewPCG(1, 2))
	trains, order := rand.NewZipf(random, 1.01, 1, 300), make([]byte, 96)
	const confirmationDistance = 10_001
	var ids []string
	claimCounts := map[uint64]int{}
	for index := range count {
		id := fmt.Sprintf("019b9d2a-%04x-7%03x-%04x-%012x", index/500, random.IntN(1<<12), 1<<15|random.IntN(1<<14), random.Int64N(1<<48))
		for offset := len(order) / 3; offset < len(order); offset++ {
			order[offset] = byte('0' + random.IntN(64))
		}
		body := wire.CommitRequest{TransactionID: id}
		request := wire.Request{ID: uint64(index), Timeout: time.Minute, Body: &body}
		request.Owner = lock.Owner{Priority: 1<<50 + 2*int64(index), Nonce: 1<<27 + uint64(index)}
		for range 1 + index/2%2 {
			train := trains.Uint64()
			leg := kv.Add("s/"+strconv.FormatUint(train, 10)+"/"+strconv.Itoa(random.IntN(4)), -1)
			if claimCounts[train]++; usesSeats {
				leg = drawClaim(random, train, claimCounts[train]/claimsPerDeparture)
			}
			body.Operations = append(body.Operations, leg)
		}
		body.Operations = append(body.Operations, kv.Add("w/"+strconv.Itoa(random.IntN(30e6)), -100),
			kv.Put("order/{"+id+"}", order), kv.Add("r/"+strconv.FormatUint(trains.Uint64(), 10), 1))
		body.Operations[len(body.Operations)-2].StoresSelections = usesSeats
		switch stockCount := len(body.Operations) - 3; {
		case usesHolds && index%2 == 0:
			body.Operations = append(body.Operations[:stockCount], kv.Hold(time.Hour))
		case usesHolds && index >= confirmationDistance:
			body.Operations = append(body.Operations[stockCount:], kv.ConfirmHold(ids[index-confirmationDistance]))
		}
		ids = append(ids, id)
		payloads, coordinators = append(payloads, request.Append(nil)), append(coordinators, shards.GetTransactionShard(id))
	}
	return payloads, coordinators
}

// BenchmarkPurchase measures the CPU time that all leaders together spend on one purchase, without
// network, log or store. The leaders take turns on one core, with the batch sizes of 500,000 a second.
func BenchmarkPurchase(b *testing.B) { runCommitBenchmark(b, false, false) }

// BenchmarkSeatPurchase is BenchmarkPurchase with assigned seats. Run it with -benchtime 130000x, or it repeats the purchases of full trains.
func BenchmarkSeatPurchase(b *testing.B) { runCommitBenchmark(b, false, true) }

// BenchmarkCheckout is BenchmarkPurchase for the mean of a hold and a confirmation.
func BenchmarkCheckout(b *testing.B) { runCommitBenchmark(b, true, false) }

func runCommitBenchmark(b *testing.B, usesHolds, usesSeats bool) {
	const pace, pacesPerProposal, purchasesPerPace = 5 * time.Millisecond, 2, 2500
	shards := keyspace.NewInitialMap(48)
	rows := counterRows{counter: format.AppendRow(nil, &kv.Row{Kind: kv.RowCounter, Counter: 1 << 40, Max: 1 << 50})}
	rows.coach = format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes, Value: make([]byte, 160)})
	rows.activeHold = format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes, Value: format.AppendActiveHold(nil, &format.ActiveHold{Timeout: time.Hour})})
	leaders, now := make([]*benchmarkLeader, shards.GetShardCount()), time.Second
	for index := range leaders {
		shard := keyspace.ShardID(index)
		self := wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
		leaders[index] = &benchmarkLeader{network: leaders}
		leaders[index].Engine = NewEngine(Config{
			Self: self, Keyspace: shards, GetTime: func() time.Duration { return now }, GetWallClock: func() time.Time { return time.Unix(1<<31, int64(now)) },
		}, rows, leaders[index])
		leaders[index].SetSupportedFormat(format.CurrentVersion)
		leaders[index].SetLeader(now, 1, self.GetReplica(), true)
	}
	payloads, coordinators := encodePurchases(min(b.N+purchasesPerPace, 1<<17), shards, usesHolds, usesSeats)
	b.ReportAllocs()
	b.ResetTimer()
	for number, step := 0, 0; number < b.N; step++ {
		for end := number + purchasesPerPace; number < end; number++ {
			leaders[coordinators[number%len(payloads)]].queueMessage(wire.FirstClientAddress, payloads[number%len(payloads)])
		}
		now += pace
		for index, l := range leaders {
			l.runIteration(now, (step+index)%pacesPerProposal == 0)
		}
	}
	var committedCount, prepareCount uint64
	var loggedBytes int
	for _, l := range leaders {
		loggedBytes += l.loggedBytes
		committedCount, prepareCount = committedCount+l.env.Counters.Committed, prepareCount+l.env.Counters.Prepares
	}
	b.ReportMetric(float64(committedCount)/float64(b.N), "commits/op")
	b.ReportMetric(float64(prepareCount)/float64(b.N), "prepares/op")
	b.ReportMetric(float64(loggedBytes)/float64(b.N), "logged-B/op")
}
