package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const testWriteLimit = 200 << 10

// putStream sends a put of valueBytes to shard 0 at each interval.
type putStream struct {
	coordinator keyspace.ShardID
	valueBytes  int
	interval    time.Duration
	// requestIDs are those of the last call of runPutStreams.
	requestIDs []uint64
}

// runPutStreams returns the bytes that shard 0 has written.
func (h *harness) runPutStreams(duration time.Duration, streams ...*putStream) (writtenBytes int64) {
	startBytes := h.stores[0].GetWriteLimit().WrittenBytes
	for _, stream := range streams {
		stream.requestIDs = nil
	}
	for endTime := h.now + duration; h.now < endTime; h.runFor(time.Millisecond) {
		for _, stream := range streams {
			if h.now%stream.interval == 0 {
				name := fmt.Sprint(h.lastID, "-")
				operations := []kv.Operation{kv.Put(getKey(name, 0), make([]byte, stream.valueBytes))}
				body := &wire.CommitRequest{TransactionID: getKey(name, stream.coordinator), Operations: operations, IsPinned: true}
				stream.requestIDs = append(stream.requestIDs, h.sendRequest(stream.coordinator, wire.Request{Body: body, Timeout: 2 * time.Second}))
			}
		}
	}
	return h.stores[0].GetWriteLimit().WrittenBytes - startBytes
}

func (h *harness) countStatus(stream *putStream, status kv.Status) (count int) {
	for _, id := range stream.requestIDs {
		if response, found := h.responses[id]; found && response.Outcome.Status == status {
			count++
		}
	}
	return count
}

func TestLeaderKeepsItsWritesAtTheLimitOfItsStore(t *testing.T) {
	for name, streams := range map[string][]*putStream{
		"small":    {{valueBytes: 1000, interval: time.Millisecond}},
		"prepares": {{coordinator: 1, valueBytes: 1000, interval: time.Millisecond}},
		"both":     {{valueBytes: 1000, interval: time.Millisecond}, {coordinator: 1, valueBytes: 1000, interval: time.Millisecond}},
		"bulk":     {{valueBytes: 20 << 10, interval: 5 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.stores[0].WriteLimit = testWriteLimit
			h.runPutStreams(3*time.Second, streams...)
			for second := range 2 {
				if writtenBytes := h.runPutStreams(time.Second, streams...); writtenBytes < testWriteLimit*8/10 || writtenBytes > testWriteLimit*12/10 {
					t.Errorf("%d bytes written in second %d, expected about %d", writtenBytes, second, testWriteLimit)
				}
				for _, stream := range streams {
					committedCount, refusedCount := h.countStatus(stream, kv.StatusCommitted), h.countStatus(stream, kv.StatusRefused)
					if stream.valueBytes == 1000 && committedCount < 10 || refusedCount < len(stream.requestIDs)/2 {
						t.Errorf("coordinator %d committed %d and refused %d of %d puts within their second, expected a share and early refusals",
							stream.coordinator, committedCount, refusedCount, len(stream.requestIDs))
					}
				}
			}
			h.stores[0].WriteLimit = 0
			h.runPutStreams(2*time.Second, streams...)
			if h.runPutStreams(time.Second, streams...); h.countStatus(streams[0], kv.StatusRefused) != 0 {
				t.Errorf("%d refusals after the limit has ended, expected 0", h.countStatus(streams[0], kv.StatusRefused))
			}
		})
	}
}

func TestLargeWriteAboveTheLimitDoesNotStopSmallOnes(t *testing.T) {
	h := newHarness(t)
	h.stores[0].WriteLimit = testWriteLimit
	h.runFor(10 * time.Millisecond)
	var puts []kv.Operation
	for index := range 8 {
		puts = append(puts, kv.Put(getKey(fmt.Sprint("large", index, "-"), 0), make([]byte, testWriteLimit)))
	}
	h.expectStatus(h.sendPinnedCommit(0, "large", puts...), kv.StatusCommitted)
	streams := []*putStream{{valueBytes: 100, interval: 10 * time.Millisecond}, {coordinator: 1, valueBytes: 100, interval: 10 * time.Millisecond}}
	h.runPutStreams(time.Second, streams...)
	h.runFor(20 * time.Millisecond)
	for _, stream := range streams {
		if count := h.countStatus(stream, kv.StatusCommitted); count != len(stream.requestIDs) {
			t.Errorf("coordinator %d committed %d puts, expected %d", stream.coordinator, count, len(stream.requestIDs))
		}
	}
}
