package storage

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestViewKeepsNoMemoryOutsideTheWriteBuffers(t *testing.T) {
	subject := newDiskSubject(t)
	store := subject.store
	putRows(store, 10*runLength, "first")
	view := store.OpenView()
	defer view.Close()
	for index := range uint64(2) {
		putRows(store, runLength, "later")
		writeCheckpoint(subject, index+1)
	}
	var violation error
	for _, region := range store.views[0].buffered.regions {
		if region != store.active.recordRegion && region != store.immutable.recordRegion {
			violation = fmt.Errorf("the view keeps a region of %d bytes that the memory budget does not count", len(region.elements))
		}
	}
	knownbug.ExpectFailure(t, "Open snapshots keep write buffers beyond memory_bytes", violation)
}
