package replica

import (
	"math/rand/v2"
	"testing"
)

func TestPackedProgressIsExactNearTheRecordAndOtherwiseLower(t *testing.T) {
	random, peers := rand.New(rand.NewPCG(1, 2)), [2]int{2, 0}
	drawValue := func(base uint64, maxBitCount int) uint64 {
		offset := random.Uint64N(1 << random.IntN(maxBitCount+1))
		if random.IntN(2) == 0 {
			return base + offset
		}
		return base - min(base, offset)
	}
	for index := range 20000 {
		original := durableState{data: DataComplete, term: drawValue(1, 62), commit: drawValue(1, 62), copySources: replicaSet{2: index%3 == 0}}
		termBitCount, stepBitCount, isInRange := 62, 62, index%2 == 0
		if isInRange {
			termBitCount, stepBitCount = packedTermBits-1, packedStepBits-1
		}
		for _, peer := range peers[:random.IntN(3)] {
			original.formerProgress[peer] = progress{term: drawValue(original.term, termBitCount), stepCount: drawValue(original.commit, stepBitCount)}
		}
		saved := original
		saved.packFormerProgress(peers)
		decoded, err := decodeState(saved.appendTo(nil))
		if err != nil || decoded.formerProgress != [3]progress{} {
			t.Fatalf("the record of %+v has the field of format 7 %v and the error %v, expected neither", original, decoded.formerProgress, err)
		}
		decoded.unpackFormerProgress(peers)
		for _, peer := range peers {
			if !isInRange && decoded.formerProgress[peer].isBefore(original.formerProgress[peer]) {
				decoded.formerProgress[peer] = original.formerProgress[peer]
			}
		}
		if decoded != original {
			t.Fatalf("the decoded state is %+v, expected %+v", decoded, original)
		}
	}
}
