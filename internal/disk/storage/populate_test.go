package storage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFastWritesPopulateTheBufferFurtherAhead(t *testing.T) {
	for pageInterval, expectedPageCount := range map[time.Duration]int{time.Second: 3, 10 * time.Millisecond: 5} {
		synctest.Test(t, func(t *testing.T) {
			buffer := newWriteBuffer(initialBufferBytes, initialBufferBytes)
			defer buffer.releaseMemory()
			buffer.beginPopulate(0)
			time.Sleep(pageInterval)
			buffer.beginPopulate(hugePageBytes)
			if pageCount := buffer.populatedBytes / hugePageBytes; pageCount != expectedPageCount {
				t.Errorf("%d pages are populated after one was written in %v, expected %d", pageCount, pageInterval, expectedPageCount)
			}
			time.Sleep(time.Minute) // The bubble's goroutines must end.
		})
	}
}
