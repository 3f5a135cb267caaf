package env

import (
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A transaction takes the buffers of its request.
func TestSmallRequestDoesNotRetainTheBuffersOfALargeOne(t *testing.T) {
	operations := make([]kv.Operation, kv.MaxOperationCount)
	for index := range operations {
		operations[index] = kv.Delete("key" + strconv.Itoa(index))
	}
	var request Request
	for _, count := range []int{len(operations), 1} {
		commit := wire.Request{Body: &wire.CommitRequest{TransactionID: "a", Operations: operations[:count]}}
		if err := request.DecodePayload(wire.FirstClientAddress, commit.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	operationCapacity := cap(request.Body.(*wire.CommitRequest).Operations)
	if cap(request.Payload) > MaxPooledBytes || operationCapacity >= len(operations) {
		t.Errorf("a small request retains %d payload bytes and capacity for %d operations", cap(request.Payload), operationCapacity)
	}
}
