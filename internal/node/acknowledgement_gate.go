package node

import (
	"sync/atomic"
	"time"
)

// A write to the page cache can wait for the disk, as on ext4 with data=journal, and a slow disk would then count as scheduling
// delay. So after maxSlowRecordCount consecutive writes of slowRecordDuration, a goroutine writes for backgroundRecordDuration.
const (
	slowRecordDuration       = 2 * time.Millisecond
	maxSlowRecordCount       = 3
	backgroundRecordDuration = 10 * time.Minute
)

// acknowledgementGate withholds each completed sync of the log from the replica until the write record has its frame. So a
// copy of the data directory that lacks an acknowledged write contradicts the record. The event loop writes the record
// itself, unless that is slow or fails.
type acknowledgementGate struct {
	recordFrame func() error
	// requests has the latest synced sequence that the goroutine has not taken.
	requests chan uint64
	// recordedSequence is the latest sequence that the goroutine has recorded and pollSequence has not returned, or 0.
	recordedSequence atomic.Uint64

	// The remaining fields belong to the event loop.

	// pendingSequence is the latest request until pollSequence returns it, and then 0.
	pendingSequence   uint64
	slowRecordCount   int
	backgroundEndTime time.Time
}

func newAcknowledgementGate(recordFrame func() error) *acknowledgementGate {
	return &acknowledgementGate{recordFrame: recordFrame, requests: make(chan uint64, 1)}
}

// pollSequence takes a result of wal.Log.Poll, and returns, once, the latest one that is recorded, or else 0.
func (g *acknowledgementGate) pollSequence(syncedSequence uint64) (recordedSequence uint64) {
	if syncedSequence != 0 {
		if g.pendingSequence == 0 && g.recordOnLoop() {
			return syncedSequence
		}
		select {
		case <-g.requests:
		default:
		}
		g.pendingSequence = syncedSequence
		g.requests <- syncedSequence
	}
	if recordedSequence = g.recordedSequence.Swap(0); recordedSequence == g.pendingSequence {
		g.pendingSequence = 0
	}
	return recordedSequence
}

func (g *acknowledgementGate) recordOnLoop() (isRecorded bool) {
	startTime := time.Now()
	if startTime.Before(g.backgroundEndTime) || g.recordFrame() != nil {
		return false
	}
	if time.Since(startTime) < slowRecordDuration {
		g.slowRecordCount = 0
	} else if g.slowRecordCount++; g.slowRecordCount == maxSlowRecordCount {
		g.slowRecordCount, g.backgroundEndTime = 0, time.Now().Add(backgroundRecordDuration)
	}
	return true
}

// serveRequests passes recordFrame to retryWrite and then calls wake for each request, until stopped is closed or retryWrite fails.
func (g *acknowledgementGate) serveRequests(stopped <-chan struct{}, retryWrite func(func() error) error, wake func()) error {
	for {
		select {
		case <-stopped:
			return nil
		case sequence := <-g.requests:
			if err := retryWrite(g.recordFrame); err != nil {
				return err
			}
			g.recordedSequence.Store(sequence)
			wake()
		}
	}
}

// startAcknowledgementGate returns the gate of loop. A full disk stalls the gate, and any other error stops loop.
func (n *node) startAcknowledgementGate(loop *eventLoop) *acknowledgementGate {
	gate := newAcknowledgementGate(n.writeRecorder.recordSyncedFrame)
	retryWrite := func(write func() error) error { return n.saveMachineRecord("its last write", write) }
	go func() {
		if err := gate.serveRequests(loop.stopped, retryWrite, loop.transport.Wake); err != nil {
			loop.requestStop(err)
		}
	}()
	return gate
}
