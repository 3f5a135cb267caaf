package node

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

func expectRecordedSequence(t *testing.T, gate *acknowledgementGate, expected uint64) {
	t.Helper()
	synctest.Wait()
	if actual := gate.takeRecordedSequence(); actual != expected {
		t.Errorf("takeRecordedSequence returned %d, expected %d", actual, expected)
	}
}

// The calls of the event loop would deadlock if they waited for a record.
func TestGateWithholdsEachSyncUntilItsFrameIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recordResults, gateResult, wakeups := make(chan error), make(chan error, 1), make(chan struct{}, 10)
		gate := newAcknowledgementGate()
		var joins []bool
		saveRequest := func(request gateRequest) error {
			joins = append(joins, request.HasJoined)
			return <-recordResults
		}
		go func() { gateResult <- gate.serveRequests(nil, saveRequest, func() { wakeups <- struct{}{} }) }()
		for sequence := uint64(1); sequence <= 3; sequence++ {
			gate.submitRequest(gateRequest{sequence: sequence, MachineRecord: replica.MachineRecord{HasJoined: sequence == 2}})
			expectRecordedSequence(t, gate, 0)
		}
		// The write in progress began before syncs 2 and 3.
		recordResults <- nil
		expectRecordedSequence(t, gate, 1)
		expectRecordedSequence(t, gate, 0)
		recordResults <- nil
		expectRecordedSequence(t, gate, 3)
		gate.submitRequest(gateRequest{sequence: 4})
		recordResults <- syscall.EIO
		expectRecordedSequence(t, gate, 0)
		if err := <-gateResult; !errors.Is(err, syscall.EIO) || len(wakeups) != 2 {
			t.Errorf("serveRequests returned %v after %d wake-ups, expected EIO after 2", err, len(wakeups))
		}
		if expected := []bool{false, true, false}; !slices.Equal(joins, expected) {
			t.Errorf("the saved requests have the joins %v, expected %v, because sync 3 releases sync 2", joins, expected)
		}
	})
}
