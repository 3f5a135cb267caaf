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
		value := operations[index].Value
		padding := value[len(bytes.TrimRight(value, " ")):]
		if len(padding) == 0 {
			continue
		}
		var source rand.PCG
		source.Seed(b.workload.deriveSeeds(PurposePadding, uint64(number)))
		for start := 0; start < len(padding); start += charactersPerDraw {
			chunk, bits := padding[start:min(start+charactersPerDraw, len(padding))], source.Uint64()
			for offset := range chunk {
				chunk[offset] = paddingAlphabet[bits%(1<<paddingCharBits)]
				bits >>= paddingCharBits
			}
		}
		padding[0] = rail.CommentSeparator
	}
}
