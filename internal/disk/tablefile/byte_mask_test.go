package tablefile

import (
	"encoding/binary"
	"testing"
)

func TestByteMasksMatchALoop(t *testing.T) {
	const previous, next = uint64(0x8877665544332211), uint64(0x0881017f80ff00a1)
	for mask := range 256 {
		expected, expectedPacked := previous, make([]byte, 0, wordBytes)
		for index := range wordBytes {
			if selected := uint64(0xff) << (8 * index); mask>>index&1 != 0 {
				expected, expectedPacked = expected&^selected|next&selected, append(expectedPacked, byte(next>>(8*index)))
			}
		}
		packed := packBytes(next, uint8(mask))
		if expected := binary.LittleEndian.Uint64(expectedPacked[:wordBytes]); packed != expected {
			t.Errorf("mask %08b: packBytes returned %x, expected %x", mask, packed, expected)
		}
		// Other words' bytes follow the packed ones.
		if actual := replaceBytes(previous, packed|^uint64(0)<<(8*len(expectedPacked)), uint8(mask)); actual != expected {
			t.Errorf("mask %08b: replaceBytes returned %x, expected %x", mask, actual, expected)
		}
		if actual := getNonzeroByteMask(previous ^ expected); actual != uint8(mask) {
			t.Errorf("getNonzeroByteMask returned %08b, expected %08b", actual, mask)
		}
	}
}
