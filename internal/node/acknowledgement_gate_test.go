package node

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func expectPolledSequence(t *testing.T, gate *acknowledgementGate, syncedSequence, expected uint64) {
	t.Helper()
	synctest.Wait()
	if actual := gate.pollSequence(syncedSequence); actual != expected {
		t.Errorf("pollSequence(%d) returned %d, expected %d", syncedSequence, actual, expected)
	}
}

func TestGateWithholdsEachSyncUntilItsFrameIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recordResults, gateResult, wakeups := make(chan error, 1), make(chan error, 1), make(chan struct{}, 10)
		gate := newAcknowledgementGate(func() error { return <-recordResults })
		go func() {
			gateResult <- gate.serveRequests(nil, func(write func() error) error { return write() }, func() { wakeups <- struct{}{} })
		}()
		recordResults <- syscall.ENOSPC
		for sequence := range uint64(4) {
			expectPolledSequence(t, gate, sequence, 0)
		}
		// The write in progress began before syncs 2 and 3.
		recordResults <- nil
		expectPolledSequence(t, gate, 0, 1)
		expectPolledSequence(t, gate, 0, 0)
		recordResults <- nil
		expectPolledSequence(t, gate, 0, 3)
		// Without a pending request, the caller writes.
		recordResults <- nil
		expectPolledSequence(t, gate, 4, 4)
		recordResults <- syscall.EIO
		expectPolledSequence(t, gate, 5, 0)
		recordResults <- syscall.EIO
		expectPolledSequence(t, gate, 0, 0)
		if err := <-gateResult; !errors.Is(err, syscall.EIO) || len(wakeups) != 2 {
			t.Errorf("serveRequests returned %v after %d wake-ups, expected EIO after 2", err, len(wakeups))
		}
	})
}

func TestGateLeavesSlowWritesToItsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newAcknowledgementGate(func() error {
			time.Sleep(slowRecordDuration)
			return nil
		})
		for sequence := range uint64(maxSlowRecordCount) {
			expectPolledSequence(t, gate, sequence+1, sequence+1)
		}
		expectPolledSequence(t, gate, maxSlowRecordCount+1, 0)
	})
}
