package node

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// replicaLog adapts a log to eventloop.Log, whose reads cannot return an error, and passes its syncs through loop.gate.
type replicaLog struct {
	*wal.Log
	loop *eventLoop
	self wire.Address
	// pending has the sequence, term and incarnation number of each sync that pollFile has not reported.
	pending []gateRequest
}

func (l *replicaLog) Sync(sequence uint64) {
	l.pending = append(l.pending, gateRequest{sequence: sequence, write: datadir.DescribeWrite(l.self, wal.FrameID{}, l.GetState())})
	l.Log.Sync(sequence)
}

// pollFile passes a completed sync to the gate. It precedes each iteration.
func (l *replicaLog) pollFile() error {
	sequence, err := l.Log.Poll()
	if sequence == 0 || err != nil {
		return err
	}
	index := slices.IndexFunc(l.pending, func(request gateRequest) bool { return request.sequence == sequence })
	request := l.pending[index]
	l.pending = slices.Delete(l.pending, 0, index+1)
	request.write.Frame, request.MachineRecord = rejoin.Frame(l.GetSyncedFrame()), l.loop.Replica.GetMachineRecord(sequence)
	return l.loop.gate.submitRequest(request)
}

func (l *replicaLog) Poll() (sequence uint64, err error) {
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
