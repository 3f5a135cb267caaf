package batchlog

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

func TestMetadataIsEncodedInOneAllocation(t *testing.T) {
	var state State
	for range 12 {
		state.records = append(state.records, Record{Kind: protocol.RecordPrepare, Body: make([]byte, 1<<20)})
	}
	if allocationCount := testing.AllocsPerRun(1, func() { state.EncodeMetadata() }); allocationCount != 1 {
		t.Errorf("EncodeMetadata made %.0f allocations, expected 1", allocationCount)
	}
}
