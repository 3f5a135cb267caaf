package compress

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

func drawColumn(random *rand.Rand, length, symbolCount int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.IntN(symbolCount))
	}
	return data
}

func TestColumnsDecodeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoder HuffmanEncoder
	var columns [][2][]byte
	for range 200 {
		symbolCount := []int{1, 2, 3, 16, 100, 256}[random.IntN(6)]
		for range 1 + random.IntN(8) {
			data := drawColumn(random, random.IntN(3000), symbolCount)
			columns = append(columns, [2][]byte{data, encoder.AppendColumn(nil, data)})
		}
	}
	var decoder HuffmanDecoder
	for range 2 {
		for _, column := range columns {
			r := codec.NewReader(column[1])
			if actual, err := decoder.ReadColumn(&r, 3000); err != nil || r.Finish() != nil || !bytes.Equal(actual, column[0]) {
				t.Fatalf("column %x reads back as %x with error %v", column[0], actual, err)
			}
		}
		random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	}
}

func TestTableIsRepeatedOnlyWhileItFits(t *testing.T) {
	const length = 4000
	random := rand.New(rand.NewPCG(1, 2))
	var encoder HuffmanEncoder
	// A table for 64 symbols also codes 2 of them, with 6 bits instead of 1.
	encoder.AppendColumn(nil, drawColumn(random, length, 64))
	if actual := len(encoder.AppendColumn(nil, drawColumn(random, length, 2))); actual < length/2 {
		t.Errorf("the second column has %d bytes, expected the first one's table and at least %d", actual, length/2)
	}
	for range maxTableReuseCount - 1 {
		encoder.AppendColumn(nil, drawColumn(random, length, 2))
	}
	if actual := len(encoder.AppendColumn(nil, drawColumn(random, length, 2))); actual > length/7 {
		t.Errorf("a later column has %d bytes, expected a new table and at most %d", actual, length/7)
	}
}
