package admission

import (
	"math/rand/v2"
	"testing"
)

// The classes fill up in a random order, and none releases anything.
func TestFullClassesAreBoundedAndExcludeNoOther(t *testing.T) {
	const minClassBytes, maxTotalBytes = 4 << 20, 400 << 20
	for seed := range uint64(20) {
		memory := &NewController(1, nil).memory
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(int(classCount)) {
			for memory.reserveBytes(&Call{}, Class(index), 256<<10) {
				continue
			}
			if usedBytes, _ := memory.getUsage(Class(index)); usedBytes < minClassBytes || memory.usedBytes > maxTotalBytes {
				t.Fatalf("seed %d: class %d got %d bytes of %d, expected at least %d of at most %d", seed, index, usedBytes, memory.usedBytes, minClassBytes, maxTotalBytes)
			}
		}
	}
}

func TestOnlyCallOfAClassExceedsItsShare(t *testing.T) {
	memory, batch := &NewController(1, nil).memory, &Call{}
	memory.reserveBytes(&Call{}, classLargeMessage, 2*MaxClassBytes)
	if !memory.reserveBytes(batch, ClassCommitBatch, MaxClassBytes) || memory.reserveBytes(&Call{}, ClassCommitBatch, 1) {
		t.Error("the first batch is refused or the second is accepted, expected only the first")
	}
	if memory.releaseCall(batch); !memory.reserveBytes(&Call{}, ClassCommitBatch, 1) {
		t.Error("a batch is refused after the release of the only other one")
	}
}
