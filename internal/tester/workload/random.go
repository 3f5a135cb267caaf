package workload

import "math/rand/v2"

// Purpose separates the random sequences that derive from one seed.
type Purpose uint64

// The purposes.
const (
	PurposeDataset Purpose = iota + 1
	PurposeArrivals
	PurposeRequests
	PurposeRefunds
	PurposeFaults
	PurposePadding
)

// NewRandom returns the random sequence that the seed, purpose and index determine.
func (w *Workload) NewRandom(purpose Purpose, index uint64) *rand.Rand {
	return rand.New(rand.NewPCG(w.deriveSeeds(purpose, index)))
}

func (w *Workload) deriveSeeds(purpose Purpose, index uint64) (high, low uint64) {
	base := scrambleBits(scrambleBits(uint64(w.Seed), idMultiplier)+uint64(purpose), idMultiplier)
	return scrambleBits(base+index, idMultiplier), scrambleBits(base^index, idInverse)
}
