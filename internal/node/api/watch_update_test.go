package api

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func mustEncodeMessage(t *testing.T, encoder *updateEncoder) *sharedMessage {
	t.Helper()
	message, err := encoder.encodeMessage()
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func TestWaitingWatcherKeepsNoEncoding(t *testing.T) {
	var cache updateCache
	update := &client.WatchUpdate{Entries: []kv.Entry{{Key: "coach/{a}/1", Row: kv.Row{Kind: kv.RowBytes, Value: make([]byte, 16<<10)}}}}
	for _, isJSON := range []bool{false, true} {
		encoder := cache.getEncoder(update, isJSON)
		if encoder.getMaxBytes(); encoder.message.Value() != nil {
			t.Errorf("isJSON %v: the update is encoded before its memory is reserved", isJSON)
		}
		message := mustEncodeMessage(t, encoder)
		if mustEncodeMessage(t, cache.getEncoder(update, isJSON)) != message {
			t.Errorf("isJSON %v: two senders of one update have separate encodings", isJSON)
		}
		expected, sent := bytes.Clone(*message), weak.Make(&(*message)[0])
		if runtime.GC(); sent.Value() != nil {
			t.Errorf("isJSON %v: the encoding is alive without a sender", isJSON)
		}
		if !bytes.Equal(*mustEncodeMessage(t, encoder), expected) {
			t.Errorf("isJSON %v: the second encoding differs from the first", isJSON)
		}
	}
	runtime.KeepAlive(update)
}

func TestReservationOfAnUpdateBoundsItsEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(characters ...string) string {
		return strings.Repeat(characters[random.IntN(len(characters))], random.IntN(1<<random.IntN(10)))
	}
	characters := []string{"x", "\x00", "\x1f", `"`, `\`, "\x7f", "<", "é", "\u2028", "\xff"}
	for range 2000 {
		update := client.WatchUpdate{Position: strings.Repeat("f", 49), Staleness: time.Duration(random.Int64())}
		for range random.IntN(1 << random.IntN(6)) {
			number := []int64{0, math.MinInt64, math.MaxInt64 - 1}[random.IntN(3)]
			rows := []kv.Row{{}, {Kind: kv.RowBytes, Value: []byte(generateText(characters...))}, {Kind: kv.RowCounter, Counter: number, Min: number, Max: number}}
			entry := kv.Entry{Key: generateText(characters[:len(characters)-1]...), Row: rows[random.IntN(len(rows))]}
			entry.Row.Version = []kv.Version{{}, {Timestamp: random.Uint64(), DeltaCount: random.Uint64(), ClusterID: random.Uint64()}}[random.IntN(2)]
			update.Entries = append(update.Entries, entry)
		}
		for _, isJSON := range []bool{false, true} {
			encoder := newUpdateEncoder(update, isJSON)
			if message, maxBytes := *mustEncodeMessage(t, encoder), encoder.getMaxBytes(); len(message) > maxBytes || maxBytes > 4*len(message) {
				t.Fatalf("the bound is %d for the %d bytes of %q, expected between one and four times those", maxBytes, len(message), message)
			}
		}
	}
}
