package workload

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestPaddingTakesSixBitsForEachCharacter(t *testing.T) {
	for length := range 3 * charactersPerDraw {
		actual, expected, source := make([]byte, length), make([]byte, length), rand.NewPCG(1, 2)
		var bits uint64
		for index := range expected {
			if index%charactersPerDraw == 0 {
				bits = source.Uint64()
			}
			expected[index], bits = paddingAlphabet[bits%64], bits/64
		}
		if fillPadding(actual, rand.NewPCG(1, 2)); string(actual) != string(expected) {
			t.Errorf("padding of length %d is %q, expected %q", length, actual, expected)
		}
	}
}

func TestTrimPaddingRemovesOnlyTrailingSpaces(t *testing.T) {
	for _, expected := range []string{"", "a", "a         b"} {
		for spaceCount := range 20 {
			if actual := trimPadding([]byte(expected + strings.Repeat(" ", spaceCount))); string(actual) != expected {
				t.Errorf("%q with %d spaces is trimmed to %q", expected, spaceCount, actual)
			}
		}
	}
}
