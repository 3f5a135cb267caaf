package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

// gateRequest is what the machine must record before the replica learns of the sync with sequence.
type gateRequest struct {
	sequence uint64
	write    rejoin.LogWrite
	replica.MachineRecord
}

// A write to the page cache takes microseconds, and a wake-up of another thread several times as much CPU time. So the
// goroutine of the event loop makes that write itself. But the write can wait for the disk, as on ext4 with data=journal. After
// maxSlowRecordCount consecutive writes of slowRecordDuration, or one of stalledRecordDuration, the gate's own goroutine
// therefore writes for backgroundRecordDuration. See journal/acknowledgement-gate.md.
const (
	slowRecordDuration       = 2 * time.Millisecond
	maxSlowRecordCount       = 3
	stalledRecordDuration    = 50 * time.Millisecond
	backgroundRecordDuration = 10 * time.Minute
	// stallCheckInterval is the time between two calls of takeOverLoop. With stalledRecordDuration, it is below every election timeout.
	stallCheckInterval = 100 * time.Millisecond
)

// acknowledgementGate withholds each completed sync of the log from the replica until it is recorded outside the data directory. So
// a copy that lacks an acknowledged write contradicts the record. Each record that needs a sync is saved by the gate's goroutine.
type acknowledgementGate struct {
	// recordWrite is datadir.Recorder.RecordWrite.
	recordWrite func(rejoin.LogWrite) error
	createTime  time.Time
	// requests has the latest request that the gate's goroutine has not taken.
	requests chan gateRequest
	// recordedSequence is the latest sequence that is recorded and that takeRecordedSequence has not returned, or 0.
	recordedSequence atomic.Uint64
	// writeStartTime is the result of getAge when the loop's goroutine began its write, or 0. Whoever resets it runs the loop.
	writeStartTime atomic.Int64

	// The remaining fields belong to the event loop.

	latest gateRequest
	// pendingSequence is that of the last queued request until takeRecordedSequence returns it, and then 0.
	pendingSequence   uint64
	slowRecordCount   int
	backgroundEndTime time.Duration
}

func newAcknowledgementGate(recordWrite func(rejoin.LogWrite) error) *acknowledgementGate {
	return &acknowledgementGate{recordWrite: recordWrite, createTime: time.Now(), requests: make(chan gateRequest, 1)}
}

// getAge is positive.
func (g *acknowledgementGate) getAge() time.Duration { return time.Since(g.createTime) + 1 }

// submitRequest runs on the event loop, between two iterations. request includes all earlier ones. After
// errLoopTakenOver, the calling goroutine must not touch the loop again.
func (g *acknowledgementGate) submitRequest(request gateRequest) error {
	startTime, isChanged := g.getAge(), request.MachineRecord != g.latest.MachineRecord
	if g.latest = request; isChanged || g.pendingSequence != 0 || startTime < g.backgroundEndTime {
		g.queueLatest()
		return nil
	}
	g.writeStartTime.Store(int64(startTime))
	err := g.recordWrite(request.write)
	if !g.writeStartTime.CompareAndSwap(int64(startTime), 0) {
		return errLoopTakenOver
	}
	if g.getAge()-startTime < slowRecordDuration {
		g.slowRecordCount = 0
	} else if g.slowRecordCount++; g.slowRecordCount == maxSlowRecordCount {
		g.slowRecordCount, g.backgroundEndTime = 0, g.getAge()+backgroundRecordDuration
	}
	if err != nil {
		g.queueLatest() // The gate's goroutine repeats the write, and handles its error.
	} else {
		g.recordedSequence.Store(request.sequence)
	}
	return nil
}

var errLoopTakenOver = errors.New("another goroutine runs the event loop")

// takeOverLoop reports whether the loop's goroutine is stalled in submitRequest. If so, the caller must continue the loop.
func (g *acknowledgementGate) takeOverLoop() bool {
	startTime := g.writeStartTime.Load()
	if startTime == 0 || g.getAge()-time.Duration(startTime) < stalledRecordDuration || !g.writeStartTime.CompareAndSwap(startTime, 0) {
		return false
	}
	g.backgroundEndTime = g.getAge() + backgroundRecordDuration
	g.queueLatest()
	return true
}

func (g *acknowledgementGate) queueLatest() {
	request := g.latest
	select {
	case replaced := <-g.requests:
		request.HasJoined = request.HasJoined || replaced.HasJoined
	default:
	}
	g.pendingSequence = request.sequence
	g.requests <- request
}

// takeRecordedSequence returns, once, the latest sequence that is recorded, or else 0.
func (g *acknowledgementGate) takeRecordedSequence() uint64 {
	sequence := g.recordedSequence.Swap(0)
	if sequence == g.pendingSequence {
		g.pendingSequence = 0
	}
	return sequence
}

// serveRequests passes each request to saveRequest, until stopped is closed or that fails.
func (g *acknowledgementGate) serveRequests(stopped <-chan struct{}, saveRequest func(gateRequest) error, wake func()) error {
	for {
		select {
		case <-stopped:
			return nil
		case request := <-g.requests:
			if err := saveRequest(request); err != nil {
				return err
			}
			g.recordedSequence.Store(request.sequence)
			wake()
		}
	}
}

// serveGate runs the goroutine of loop.gate. A full disk stalls it, and any other error stops loop.
func (n *node) serveGate(loop *eventLoop, recorder *datadir.Recorder) {
	hasJoined, recordedEpoch, shard := false, format.RecoveryEpoch(0), n.Self.GetShard()
	saveRequest := func(request gateRequest) error {
		if epoch := request.RecoveryEpoch; epoch > recordedEpoch {
			subject := fmt.Sprintf("recovery epoch %d of shard %d", epoch, shard)
			if err := n.saveMachineRecord(recorder, subject, func() error { return n.Cluster.SaveRecoveryEpoch(shard, epoch) }); err != nil {
				return err
			}
			recordedEpoch = epoch
		}
		if request.HasJoined && !hasJoined {
			hasJoined = true
			return n.saveMachineRecord(recorder, "its data directory", func() error { return recorder.RecordJoin(request.write) })
		}
		return n.saveMachineRecord(recorder, "its last write", func() error { return recorder.RecordWrite(request.write) })
	}
	if err := loop.gate.serveRequests(loop.stopped, saveRequest, loop.transport.Wake); err != nil {
		loop.requestStop(err)
	}
}
