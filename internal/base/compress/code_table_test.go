package compress

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/huff0"
)

// drawSkewedColumn returns symbols whose codes have many different lengths.
func drawSkewedColumn(random *rand.Rand, length int, meanSymbol float64) []byte {
	data, symbols := make([]byte, length), random.Perm(256)
	for index := range data {
		data[index] = byte(symbols[int(random.ExpFloat64()*meanSymbol)%len(symbols)])
	}
	return data
}

func TestStreamsEqualThoseOfHuff0(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		data := drawSkewedColumn(random, MinHuffmanBytes+random.IntN(1<<random.IntN(15)), 1+random.Float64()*20)
		var counts [256]uint32
		for _, symbol := range data {
			counts[symbol]++
		}
		scratch := &huff0.Scratch{Reuse: huff0.ReusePolicyMust}
		if err := scratch.BuildCTable(&counts); err != nil {
			t.Fatal(err)
		}
		var table codeTable
		table.copyCodes(scratch, &counts)
		expected, _, err := huff0.Compress4X(data, scratch)
		if actual := table.encodeStreams(nil, data); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the streams of %x are %x, expected %x with error %v", data, actual, expected, err)
		}
		for symbol, count := range counts {
			if index := random.IntN(len(data)); count == 0 && symbol%16 == 0 {
				changed := bytes.Clone(data)
				if changed[index] = byte(symbol); len(table.encodeStreams(nil, changed)) > 0 {
					t.Fatalf("symbol %d at index %d of %d was coded, although the table lacks it", symbol, index, len(data))
				}
			}
		}
	}
}

func BenchmarkAppendColumn(b *testing.B) {
	const columnBytes = 10 << 10
	data := drawSkewedColumn(rand.New(rand.NewPCG(1, 2)), 64*columnBytes, 8)
	var encoder HuffmanEncoder
	var buffer []byte
	b.SetBytes(columnBytes)
	for start := 0; b.Loop(); start = (start + columnBytes) % len(data) {
		buffer = encoder.AppendColumn(buffer[:0], data[start:start+columnBytes])
	}
}
