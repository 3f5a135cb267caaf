package tablefile

// A mask has one bit for each byte of a word, the lowest for the lowest. These functions have no branches, which would be unpredictable.

// byteShuffle packs the bytes that a mask selects in three steps. Step s shifts the bytes of moves[s] down by 2^s bytes.
type byteShuffle struct {
	selected uint64
	moves    [3]uint64
}

var byteShuffles = func() (shuffles [256]byteShuffle) {
	for mask := range shuffles {
		shuffle, distance := &shuffles[mask], 0
		for index := range wordBytes {
			if mask>>index&1 == 0 {
				distance++
				continue
			}
			shuffle.selected |= 0xff << (8 * index)
			for step := range shuffle.moves {
				if distance>>step&1 != 0 {
					shuffle.moves[step] |= 0xff << (8 * (index - distance&(1<<step-1)))
				}
			}
		}
	}
	return shuffles
}()

func getNonzeroByteMask(word uint64) uint8 {
	const lowBits, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	highBits := (word&lowBits + lowBits | word) &^ lowBits
	return uint8(highBits * gatherFactor >> 56)
}

// packBytes returns the bytes of word that mask selects, in its lowest bytes.
func packBytes(word uint64, mask uint8) uint64 {
	shuffle := &byteShuffles[mask]
	word &= shuffle.selected
	word = word&^shuffle.moves[0] | word&shuffle.moves[0]>>8
	word = word&^shuffle.moves[1] | word&shuffle.moves[1]>>16
	return word&^shuffle.moves[2] | word&shuffle.moves[2]>>32
}

// replaceBytes returns word with the lowest bytes of packed in place of those that mask selects.
func replaceBytes(word, packed uint64, mask uint8) uint64 {
	shuffle := &byteShuffles[mask]
	packed ^= (packed ^ packed<<32) & shuffle.moves[2]
	packed ^= (packed ^ packed<<16) & shuffle.moves[1]
	packed ^= (packed ^ packed<<8) & shuffle.moves[0]
	return word ^ (word^packed)&shuffle.selected
}
