package apiclient

import (
	"testing"
	"time"
)

func TestInterleavedDeadlinesShareBatches(t *testing.T) {
	p := &pipeline[commitCall]{}
	p.batches.New = func() any { return new(batch[commitCall]) }
	now := time.Now()
	// Three workers are 0, 30 and 2,000 ms behind their schedules.
	timeouts := []time.Duration{5 * time.Second, 4970 * time.Millisecond, 3 * time.Second}
	for index := range 300 {
		p.addCall(now, timeouts[index%len(timeouts)], []byte("request"), commitCall{})
	}
	if len(p.queue) != 2 {
		t.Fatalf("%d batches, expected 2", len(p.queue))
	}
	for index, expectedCount := range []int{200, 100} {
		if b, expected := p.queue[index], now.Add(timeouts[index+1]); len(b.calls) != expectedCount || !b.deadline.Equal(expected) {
			t.Errorf("batch %d has %d calls and the deadline %v, expected %d and %v", index, len(b.calls), b.deadline, expectedCount, expected)
		}
	}
}
