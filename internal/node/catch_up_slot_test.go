package node

import (
	"crypto/rand"
	"runtime"
	"testing"
)

func TestOnlyTheFirstStartsOfAClusterGetASlot(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has abstract sockets")
	}
	requireSlot := func(clusterID string) (release func()) {
		t.Helper()
		if release = acquireFastStartSlot(clusterID); release == nil {
			t.Fatalf("cluster %s has no free slot, expected one", clusterID)
		}
		t.Cleanup(release)
		return release
	}
	clusterID := rand.Text()
	var release func()
	for range fastStartSlotCount {
		release = requireSlot(clusterID)
	}
	if acquireFastStartSlot(clusterID) != nil {
		t.Errorf("start %d got a slot, expected none", fastStartSlotCount+1)
	}
	requireSlot(rand.Text())
	release()
	requireSlot(clusterID)
}

func TestFastStartFactor(t *testing.T) {
	for shareCount, expected := range map[int]int{1: 1, 3: 1, 12: 2, 36: 6, 144: maxFastStartFactor} {
		if actual := getFastStartFactor(shareCount); actual != expected {
			t.Errorf("the factor for %d nodes is %d, expected %d", shareCount, actual, expected)
		}
	}
}
