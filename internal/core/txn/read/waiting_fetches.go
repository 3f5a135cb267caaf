package read

import (
	"container/heap"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/kv"
)

// waitingFetches is a heap of the fetches that count against MaxWaitingFetchBytes, with the youngest first.
type waitingFetches struct {
	fetches []*fetch
	// byteCount is the sum of fetch.waitingBytes.
	byteCount int
}

func (w *waitingFetches) Len() int { return len(w.fetches) }

func (w *waitingFetches) Less(a, b int) bool {
	return w.fetches[a].locks.Owner.CompareAge(w.fetches[b].locks.Owner) > 0
}

func (w *waitingFetches) Swap(a, b int) {
	w.fetches[a], w.fetches[b] = w.fetches[b], w.fetches[a]
	w.fetches[a].waitingIndex, w.fetches[b].waitingIndex = a, b
}

func (w *waitingFetches) Push(element any) {
	f, _ := element.(*fetch)
	f.waitingIndex, w.fetches = len(w.fetches), append(w.fetches, f)
}

func (w *waitingFetches) Pop() any { return pool.TakeLast(&w.fetches) }

// reserveWaitingBytes counts a waiting fetch, and cancels the youngest ones while they exceed MaxWaitingFetchBytes.
// That may include f. The session retries them with the same priority.
func (f *fetch) reserveWaitingBytes() {
	waiting := &f.reader.waitingFetches
	byteCount, _ := f.reader.locks.CountValueBytes(f.keys)
	for _, key := range f.keys {
		byteCount += len(key)
	}
	if byteCount <= smallFetchBytes {
		return
	}
	f.waitingBytes, waiting.byteCount = byteCount, waiting.byteCount+byteCount
	heap.Push(waiting, f)
	for waiting.byteCount > MaxWaitingFetchBytes && waiting.Len() > 1 {
		waiting.fetches[0].cancelFetch(kv.RefusalUnavailable)
	}
}

func (f *fetch) releaseWaitingBytes() {
	if waiting := &f.reader.waitingFetches; f.waitingBytes > 0 {
		heap.Remove(waiting, f.waitingIndex)
		waiting.byteCount, f.waitingBytes = waiting.byteCount-f.waitingBytes, 0
	}
}
