package node

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// gateFixture has a gate whose goroutine takes the result of each request from saveResults.
type gateFixture struct {
	*acknowledgementGate
	t           *testing.T
	saveResults chan error
	saved       []gateRequest
	wakeCount   int
	err         error
}

func startGateFixture(t *testing.T, recordWrite func(rejoin.LogWrite) error) *gateFixture {
	f := &gateFixture{acknowledgementGate: newAcknowledgementGate(recordWrite), t: t, saveResults: make(chan error)}
	saveRequest := func(request gateRequest) error {
		f.saved = append(f.saved, request)
		return <-f.saveResults
	}
	go func() { f.err = f.serveRequests(t.Context().Done(), saveRequest, func() { f.wakeCount++ }) }()
	return f
}

func (f *gateFixture) expectRecordedSequence(expected uint64) {
	f.t.Helper()
	synctest.Wait()
	if actual := f.takeRecordedSequence(); actual != expected {
		f.t.Errorf("takeRecordedSequence returned %d, expected %d", actual, expected)
	}
}

func (f *gateFixture) submitSequence(sequence uint64, hasJoined bool, expectedSequence uint64) {
	f.t.Helper()
	if err := f.submitRequest(gateRequest{sequence: sequence, MachineRecord: replica.MachineRecord{HasJoined: hasJoined}}); err != nil {
		f.t.Errorf("sequence %d: %v", sequence, err)
	}
	f.expectRecordedSequence(expectedSequence)
}

func TestGateWithholdsEachSyncUntilItsFrameIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeErr := error(syscall.ENOSPC)
		f := startGateFixture(t, func(rejoin.LogWrite) error { return writeErr })
		for sequence := uint64(1); sequence <= 3; sequence++ {
			f.submitSequence(sequence, false, 0)
		}
		// The write in progress began before syncs 2 and 3.
		f.saveResults <- nil
		f.expectRecordedSequence(1)
		f.expectRecordedSequence(0)
		f.saveResults <- nil
		f.expectRecordedSequence(3)
		// Without a pending request, the caller writes.
		writeErr = nil
		f.submitSequence(4, false, 4)
		writeErr = syscall.EIO
		f.submitSequence(5, false, 0)
		f.saveResults <- syscall.EIO
		if f.expectRecordedSequence(0); !errors.Is(f.err, syscall.EIO) || f.wakeCount != 2 {
			t.Errorf("serveRequests returned %v after %d wake-ups, expected EIO after 2", f.err, f.wakeCount)
		}
	})
}

func TestGateLeavesEachJoinToItsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startGateFixture(t, func(rejoin.LogWrite) error { return nil })
		for index, hasJoined := range []bool{true, false, true, false} {
			f.submitSequence(uint64(index+1), hasJoined, 0)
		}
		f.saveResults <- nil
		f.saveResults <- nil
		f.expectRecordedSequence(4)
		// Sync 4 releases sync 3.
		if len(f.saved) != 2 || slices.ContainsFunc(f.saved, func(request gateRequest) bool { return !request.HasJoined }) {
			t.Errorf("the saved requests are %+v, expected two joins", f.saved)
		}
	})
}

func TestGateLeavesSlowWritesToItsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startGateFixture(t, func(rejoin.LogWrite) error {
			time.Sleep(slowRecordDuration)
			return nil
		})
		for sequence := uint64(1); sequence <= maxSlowRecordCount; sequence++ {
			f.submitSequence(sequence, false, sequence)
		}
		f.submitSequence(maxSlowRecordCount+1, false, 0)
		f.saveResults <- nil
		f.expectRecordedSequence(maxSlowRecordCount + 1)
	})
}

func TestAnotherGoroutineTakesOverTheLoopFromAStalledWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeResults, loopResult := make(chan error), make(chan error)
		f := startGateFixture(t, func(rejoin.LogWrite) error { return <-writeResults })
		go func() { loopResult <- f.submitRequest(gateRequest{sequence: 1}) }()
		for _, expected := range []bool{false, true, false} {
			synctest.Wait()
			if actual := f.takeOverLoop(); actual != expected {
				t.Fatalf("takeOverLoop returned %t after %v, expected %t", actual, f.getAge(), expected)
			}
			time.Sleep(stalledRecordDuration)
		}
		f.submitSequence(2, false, 0)
		writeResults <- nil
		if err := <-loopResult; !errors.Is(err, errLoopTakenOver) {
			t.Errorf("the stalled call returned %v, expected errLoopTakenOver", err)
		}
		f.expectRecordedSequence(0)
		f.saveResults <- nil
		f.saveResults <- nil
		f.expectRecordedSequence(2)
	})
}
