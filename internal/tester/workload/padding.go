package workload

import (
	"bytes"
	"math/rand/v2"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	paddingAlphabet   = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	paddingCharBits   = 6
	charactersPerDraw = 64 / paddingCharBits
)

// randomizePadding replaces the trailing spaces of the order in operations, which compression would
// remove, by a comment of random characters. The workload's seed and number determine them.
func (b *Builder) randomizePadding(operations []kv.Operation, number RequestNumber) {
	for index := range operations {
		if operations[index].Kind != kv.OperationPut {
			continue
		}
		value := operations[index].Value
		padding := value[len(trimPadding(value)):]
		if len(padding) == 0 {
			continue
		}
		var source rand.PCG
		source.Seed(b.workload.deriveSeeds(PurposePadding, uint64(number)))
		fillPadding(padding, &source)
		padding[0] = rail.CommentSeparator
	}
}

// trimPadding is bytes.TrimRight for spaces, a word at a time.
func trimPadding(value []byte) []byte {
	const spaceWord = "        "
	for len(value) >= len(spaceWord) && string(value[len(value)-len(spaceWord):]) == spaceWord {
		value = value[:len(value)-len(spaceWord)]
	}
	return bytes.TrimRight(value, " ")
}

// characterPairs has two characters of paddingAlphabet for each value of 2*paddingCharBits bits, the low ones first.
var characterPairs = func() (pairs [1 << (2 * paddingCharBits)][2]byte) {
	for bits := range pairs {
		pairs[bits] = [2]byte{paddingAlphabet[bits%len(paddingAlphabet)], paddingAlphabet[bits>>paddingCharBits]}
	}
	return pairs
}()

// fillPadding takes charactersPerDraw characters from each number of source.
func fillPadding(padding []byte, source *rand.PCG) {
	for ; len(padding) >= charactersPerDraw; padding = padding[charactersPerDraw:] {
		encodeDraw((*[charactersPerDraw]byte)(padding), source.Uint64())
	}
	var last [charactersPerDraw]byte
	encodeDraw(&last, source.Uint64())
	copy(padding, last[:])
}

func encodeDraw(characters *[charactersPerDraw]byte, bits uint64) {
	const pairBits, pairMask = 2 * paddingCharBits, uint64(len(characterPairs) - 1)
	*(*[2]byte)(characters[0:]) = characterPairs[bits&pairMask]
	*(*[2]byte)(characters[2:]) = characterPairs[bits>>pairBits&pairMask]
	*(*[2]byte)(characters[4:]) = characterPairs[bits>>(2*pairBits)&pairMask]
	*(*[2]byte)(characters[6:]) = characterPairs[bits>>(3*pairBits)&pairMask]
	*(*[2]byte)(characters[8:]) = characterPairs[bits>>(4*pairBits)&pairMask]
}
