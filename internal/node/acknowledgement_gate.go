package node

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// gateRequest is what the machine must record before the replica learns of the sync with sequence.
type gateRequest struct {
	sequence uint64
	write    rejoin.LogWrite
	replica.MachineRecord
}

// acknowledgementGate withholds each completed sync of the log from the replica until a goroutine has recorded it outside
// the data directory. So a copy that lacks an acknowledged write contradicts the record, and the event loop waits for no disk.
type acknowledgementGate struct {
	// requests has the latest request that the goroutine has not taken.
	requests chan gateRequest
	// recordedSequence is the latest sequence that the goroutine has recorded and takeRecordedSequence has not returned, or 0.
	recordedSequence atomic.Uint64
	// isYielding is true while the event loop is certain to call takeRecordedSequence without a wake-up.
	isYielding atomic.Bool
}

func newAcknowledgementGate() *acknowledgementGate {
	return &acknowledgementGate{requests: make(chan gateRequest, 1)}
}

// submitRequest runs on the event loop. request includes all earlier ones.
func (g *acknowledgementGate) submitRequest(request gateRequest) {
	select {
	case replaced := <-g.requests:
		request.HasJoined = request.HasJoined || replaced.HasJoined
	default:
	}
	// The goroutine is next on this thread, so a write to the page cache costs no wake-up of another. If
	// the write blocks, the runtime continues the event loop on another thread. See journal/evidence-for-a-start.md.
	g.isYielding.Store(true)
	g.requests <- request
	runtime.Gosched()
	g.isYielding.Store(false)
}

// takeRecordedSequence returns, once, the latest sequence that is recorded, or else 0.
func (g *acknowledgementGate) takeRecordedSequence() uint64 { return g.recordedSequence.Swap(0) }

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
			if g.recordedSequence.Store(request.sequence); !g.isYielding.Load() {
				wake()
			}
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

// replicaLog adapts a log to eventloop.Log, whose reads cannot return an error, and passes its syncs through loop.gate.
type replicaLog struct {
	*wal.Log
	loop     *eventLoop
	instance *datadir.Instance
	// pending has the sequence, term and incarnation number of each sync that Poll has not reported.
	pending []gateRequest
}

func (l *replicaLog) Sync(sequence uint64) {
	l.pending = append(l.pending, gateRequest{sequence: sequence, write: datadir.DescribeWrite(l.instance.Address, wal.FrameID{}, l.GetState())})
	l.Log.Sync(sequence)
}

func (l *replicaLog) Poll() (sequence uint64, err error) {
	if sequence, err = l.Log.Poll(); err != nil {
		return 0, err
	}
	if sequence != 0 {
		index := slices.IndexFunc(l.pending, func(request gateRequest) bool { return request.sequence == sequence })
		request := l.pending[index]
		l.pending = slices.Delete(l.pending, 0, index+1)
		request.write.Frame, request.MachineRecord = rejoin.Frame(l.GetSyncedFrame()), l.loop.Replica.GetMachineRecord(sequence)
		l.loop.gate.submitRequest(request)
	}
	return l.loop.gate.takeRecordedSequence(), nil
}

// Read reports a failure as the store does: it stops the loop, and unwinds it with a panic.
func (l *replicaLog) Read(index uint64) []byte {
	data, err := l.ReadData(index)
	if err != nil {
		l.loop.requestStop(err)
		panic(err)
	}
	return data
}
