package txn

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// listKeys returns keyCount keys of shard, of at least keyBytes each.
func listKeys(shard keyspace.ShardID, keyCount, keyBytes int) (keys []string) {
	tag := getKey("tag", shard)
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("{%s}%0*d", tag, keyBytes, index))
	}
	return keys
}

// fillPools runs many small transactions at once.
func (h *harness) fillPools() {
	ownKeys, otherKeys := listKeys(0, 200, 1), listKeys(1, 200, 1)
	var requestIDs []uint64
	for index := range ownKeys {
		transactionID := getKey(fmt.Sprint("surge", index, "-"), 0)
		requestIDs = append(requestIDs, h.sendCommit(transactionID, kv.Put(ownKeys[index], nil), kv.Put(otherKeys[index], nil)))
	}
	for _, id := range requestIDs {
		h.expectStatus(id, kv.StatusCommitted)
	}
}

// Each request leaves a position in a pool or a reused slice that no later request overwrites.
func TestLeaderRetainsNoFinishedRequest(t *testing.T) {
	const requestCount, maxRetainedBytes = 100, 6 << 20
	commitPuts := func(h *harness, index int, keys []string, valueBytes int) {
		var puts []kv.Operation
		for _, key := range keys {
			puts = append(puts, kv.Put(key, make([]byte, valueBytes)))
		}
		h.expectStatus(h.sendCommit(getKey(fmt.Sprint("id", index, "-"), 0), puts...), kv.StatusCommitted)
	}
	for name, sendRequest := range map[string]func(h *harness, index int){
		"puts at the coordinator": func(h *harness, index int) { commitPuts(h, index, listKeys(0, 2000, 1), 40) },
		"puts at a participant":   func(h *harness, index int) { commitPuts(h, index, listKeys(1, 2000, 1), 40) },
		"large values":            func(h *harness, index int) { commitPuts(h, index, listKeys(0, 1, 1), kv.MaxValueBytes) },
		"fetches of fewer and fewer keys": func(h *harness, index int) {
			largeKeys := listKeys(0, 1, 20)
			if index == 0 {
				commitPuts(h, index, largeKeys, kv.MaxValueBytes)
			}
			keys := append(listKeys(0, requestCount-index, 1), largeKeys...)
			h.waitForResponse(h.sendRequest(0, wire.Request{Body: &wire.FetchRequest{Keys: keys}}))
		},
		"validations of fewer and fewer keys": func(h *harness, index int) {
			var reads []lock.ReadStamp
			for _, key := range listKeys(0, 500-index, 1) {
				reads = append(reads, lock.ReadStamp{Key: key + strings.Repeat("k", 900)})
			}
			h.waitForResponse(h.sendRequest(0, wire.Request{Body: &wire.ValidateRequest{Reads: reads}}))
			h.waitForResponse(h.sendRequest(0, wire.Request{Body: &wire.ProbeRequest{}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.fillPools()
			initialBytes := measureHeapBytes()
			for index := range requestCount {
				sendRequest(h, index)
				clear(h.responses)
			}
			if actual := measureHeapBytes() - initialBytes; actual > maxRetainedBytes {
				t.Errorf("the heap grew by %d bytes, expected at most %d", actual, maxRetainedBytes)
			}
			h.expectIdle()
		})
	}
}
