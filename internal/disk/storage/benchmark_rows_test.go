package storage

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// purchaseShape generates the transaction ID and the order of the purchase with a number.
type purchaseShape struct {
	name        string
	appendID    func(buffer []byte, random *rand.Rand, number int) []byte
	appendOrder func(buffer []byte, random *rand.Rand) []byte
}

var purchaseShapes = []purchaseShape{
	{"uuidv7", appendUUIDv7, appendPaddedOrder},
	{"uuidv4", appendUUIDv4, appendPaddedOrder},
	{"ulid", appendULID, appendPaddedOrder},
	{"decimal", appendDecimalID, appendPaddedOrder},
	{"uuidv7_json", appendUUIDv7, appendJSONOrder},
}

// firstIDTime, in Unix milliseconds, is that of the first purchase, in 2025.
const firstIDTime = 1_750_000_000_000

// drawTimeOrderedID has 8 purchases in a millisecond, which arrive up to 30 ms late.
func drawTimeOrderedID(random *rand.Rand, number int) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(firstIDTime+number/8-random.IntN(30))<<16|random.Uint64()>>48)
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	return id
}

func appendUUID(buffer []byte, id [16]byte, version byte) []byte {
	id[6], id[8] = id[6]&0x0f|version<<4, id[8]&0x3f|0x80
	for _, group := range [][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		buffer = append(hex.AppendEncode(buffer, group), '-')
	}
	return hex.AppendEncode(buffer, id[10:])
}

func appendUUIDv7(buffer []byte, random *rand.Rand, number int) []byte {
	return appendUUID(buffer, drawTimeOrderedID(random, number), 7)
}

func appendUUIDv4(buffer []byte, random *rand.Rand, _ int) []byte {
	return appendUUID(buffer, drawTimeOrderedID(random, random.Int()), 4)
}

var ulidEncoding = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)

func appendULID(buffer []byte, random *rand.Rand, number int) []byte {
	id := drawTimeOrderedID(random, number)
	return ulidEncoding.AppendEncode(buffer, id[:])
}

// appendDecimalID has a sequence for each of 16 web servers.
func appendDecimalID(buffer []byte, random *rand.Rand, number int) []byte {
	buffer = strconv.AppendInt(append(buffer, "web"...), random.Int64N(16), 10)
	return strconv.AppendInt(append(buffer, '-'), 1e9+int64(number)*3, 10)
}

func appendNumber(buffer []byte, prefix string, number int) []byte {
	return strconv.AppendInt(append(buffer, prefix...), int64(number), 10)
}

func appendRandomText(buffer []byte, random *rand.Rand, length int) []byte {
	var data [96]byte
	for offset := 0; offset < length; offset += 8 {
		binary.LittleEndian.PutUint64(data[offset:], random.Uint64())
	}
	return base64.RawURLEncoding.AppendEncode(buffer, data[:length])[:len(buffer)+length]
}

// appendPaddedOrder is the order of the workloads: 96 bytes, which end with random text.
func appendPaddedOrder(buffer []byte, random *rand.Rand) []byte {
	end, train := len(buffer)+96, random.IntN(20000)
	buffer = appendNumber(appendNumber(appendNumber(buffer, "w/", random.IntN(30e6)), " ", random.IntN(40000)), " r/", train%2000)
	for legCount := 1 + random.IntN(2); legCount > 0; legCount, train = legCount-1, random.IntN(20000) {
		buffer = appendNumber(appendNumber(appendNumber(buffer, " s/", train), "/", random.IntN(10)), " ", 1+random.IntN(2))
	}
	return appendRandomText(append(buffer, '\n'), random, end-len(buffer)-1)
}

func appendJSONOrder(buffer []byte, random *rand.Rand) []byte {
	buffer = appendNumber(appendNumber(buffer, `{"wallet":"w/`, random.IntN(30e6)), `","amount_cents":`, random.IntN(40000))
	buffer = appendRandomText(append(buffer, `,"currency":"EUR","email":"`...), random, 6+random.IntN(8))
	buffer = appendNumber(appendNumber(buffer, `@example.com","legs":[{"train":`, random.IntN(20000)), `,"class":"second","coach":`, random.IntN(12))
	return append(appendNumber(buffer, `,"seat":`, random.IntN(80)), `}],"channel":"web","status":"confirmed"}`...)
}

// rowAccess is one row of a log entry. The leader reads it first unless it is blind.
type rowAccess struct {
	key, value       []byte
	isBlind, isFound bool
}

// entryGenerator generates the rows of log entries.
type entryGenerator struct {
	purchaseShape
	random          *rand.Rand
	data, id, order []byte
	accesses        []rowAccess
	purchaseCount   int
}

// addAccess takes the key from keyStart to the end of data. extended is data with the value.
func (g *entryGenerator) addAccess(keyStart int, extended []byte, isBlind, isFound bool) {
	g.accesses = append(g.accesses, rowAccess{extended[keyStart:len(g.data)], extended[len(g.data):], isBlind, isFound})
	g.data = extended
}

func appendWalletKey(buffer []byte, wallet int) []byte {
	return appendNumber(buffer, "w/", wallet*benchmarkShardCount)
}

func appendStockKey(buffer []byte, stock int) []byte {
	return appendNumber(appendNumber(buffer, "s/", stock/20), "/", stock%20*benchmarkShardCount)
}

func (g *entryGenerator) addCounter(appendKey func([]byte, int) []byte, index int, isBlind bool) {
	start := len(g.data)
	g.data = appendKey(g.data, index)
	version := kv.Version{Timestamp: uint64(1 + index/5000), DeltaCount: 1 + g.random.Uint64N(2)}
	g.addAccess(start, format.AppendRow(g.data, &kv.Row{Kind: kv.RowCounter, Version: version, Counter: 1e6 - g.random.Int64N(40000), Max: math.MaxInt64}), isBlind, true)
}

func (g *entryGenerator) addPurchase() {
	g.purchaseCount++
	g.addCounter(appendWalletKey, g.random.IntN(benchmarkWalletCount), false)
	// Of 2.5 stock and route deltas, 0.15 are cold. Merging leaves about one write of the hot ones.
	g.addCounter(appendStockKey, g.random.IntN(benchmarkHotCount), false)
	if g.random.IntN(100) < 15 {
		g.addCounter(appendStockKey, g.random.IntN(benchmarkStockCount), false)
	}
	g.id, g.order = g.appendID(g.id[:0], g.random, g.purchaseCount), g.appendOrder(g.order[:0], g.random)
	start, timestamp := len(g.data), uint64(4*g.purchaseCount)
	g.data = append(append(g.data, keyspace.OutcomePrefix...), g.id...)
	g.addAccess(start, format.AppendOutcome(g.data, &kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, RequestHash: g.random.Uint64()}), false, false)
	start = len(g.data)
	g.data = append(append(append(g.data, "order/{"...), g.id...), '}')
	g.addAccess(start, format.AppendRow(g.data, &kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: timestamp}, Value: g.order}), true, false)
}

// applyEntry applies the generated rows to all replicas. The first one leads.
func (g *entryGenerator) applyEntry(b *testing.B, replicas []benchmarkStore) {
	for _, access := range g.accesses {
		if !access.isBlind {
			if _, found := replicas[0].Get(viewString(access.key)); found != access.isFound {
				b.Fatalf("Get(%q) found is %t, expected %t", access.key, found, access.isFound)
			}
		}
	}
	for _, replica := range replicas {
		for _, access := range g.accesses {
			replica.Put(viewString(access.key), access.value)
		}
		replica.finishEntry()
	}
	g.data, g.accesses = g.data[:0], g.accesses[:0]
}

func loadCounters(b *testing.B, shape purchaseShape, replicas ...benchmarkStore) *entryGenerator {
	generator := &entryGenerator{purchaseShape: shape, random: rand.New(rand.NewPCG(1, 1))}
	for index := range benchmarkWalletCount {
		generator.addCounter(appendWalletKey, index, true)
		if index < benchmarkStockCount {
			generator.addCounter(appendStockKey, index, true)
		}
		if (index+1)%1000 == 0 {
			generator.applyEntry(b, replicas)
		}
	}
	for _, replica := range replicas {
		replica.finishCheckpoint()
	}
	return generator
}

func (g *entryGenerator) applyPurchases(b *testing.B, count int, replicas ...benchmarkStore) {
	for index := range count {
		if g.addPurchase(); (index+1)%purchasesPerEntry == 0 {
			g.applyEntry(b, replicas)
		}
	}
}
