package tablefile

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var seedCount = flag.Uint64("seeds", 20, "number of tables of TestRandomTablesReadBack")

// boundaryLengths are adjacent to the limits of a word, a short value, a row's code, a varint and a Huffman column.
var boundaryLengths = []int{0, 1, 7, 8, 9, 16, 23, 24, 25, 62, 63, 64, 119, 120, 127, 128, 190, 191, 192, 199, 200, 1024, 16383, 16384}

// newChangingShape returns rows in runs with different alphabets and lengths, so that the encoder's reused tables stop fitting.
func newChangingShape() rowShape {
	var prefix, keyAlphabet, valueAlphabet string
	var keyLength, valueLength, runEnd int
	return rowShape{drawRow: func(random *rand.Rand, number int) (string, []byte) {
		drawAlphabet := func() string {
			skewed := string(bytes.Repeat([]byte{'a'}, 1000)) + string(drawBytes(random, 60, ""))
			return []string{"", "\x00", "\xff\x00", "0123456789abcdef", "09af-AFg", skewed, string(drawBytes(random, 1+random.IntN(200), ""))}[random.IntN(7)]
		}
		if number >= runEnd {
			keyLength, valueLength = boundaryLengths[random.IntN(len(boundaryLengths)-2)], boundaryLengths[random.IntN(len(boundaryLengths))]
			runEnd = number + 1 + random.IntN(min(500, 200_000/(1+valueLength)))
			prefix, keyAlphabet, valueAlphabet = fmt.Sprintf("%06d%s", number, drawBytes(random, random.IntN(2)*random.IntN(300), "")), drawAlphabet(), drawAlphabet()
		}
		key := prefix + string(drawBytes(random, keyLength+random.IntN(10)/9, keyAlphabet))
		switch random.IntN(1000) {
		case 0:
			return key, drawBytes(random, []int{minPendingBytes, 64 << 10, 256 << 10, 1 << 20}[random.IntN(4)]+random.IntN(40)-20, valueAlphabet)
		case 1, 2, 3:
			return key, nil
		}
		return key, drawBytes(random, valueLength+random.IntN(10)/9, valueAlphabet)
	}}
}

func TestRandomTablesReadBack(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			table := buildTable(t, newChangingShape(), 500+int(seed), 1+random.IntN(64<<random.IntN(12)))
			if _, _, err := new(blockEncoder).appendFrame(nil, table); err != nil {
				t.Fatalf("the first block of the table has no frame: %v", err)
			}
			compressTable(t, table, 1+random.IntN(16<<random.IntN(16)))
		})
	}
}
