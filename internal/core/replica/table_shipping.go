package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	shipmentChunkBytes, shipmentChunkInterval = 64 << 10, 4 * time.Millisecond
	// A follower applies its log after all once it is behind by maxUnshippedFactor times Options.CheckpointLogBytes.
	maxUnshippedFactor = 3
)

// tableShipping lets one follower of a busy leader install that leader's checkpoints instead of applying entries.
// A shipment is not acknowledged. After a lost one, the follower applies its log and writes a checkpoint of its own.
type tableShipping struct {
	// store is nil unless Options.ShipsTables is set.
	store rowstore.Shipper

	// outgoing is the encoded shipment, of which sentBytes have been sent.
	outgoing      []byte
	sentBytes     int
	nextChunkTime time.Duration

	incoming []byte
	// received waits for its entries to be committed and synced.
	received     *rowstore.Shipment
	isInstalling bool
	// The follower applies entries until its checkpoint has reached resumeIndex.
	resumeIndex uint64
}

func getShippingReceiver(leader int) int {
	return (leader + keyspace.ReplicaCount - 1) % keyspace.ReplicaCount
}

// skipsEntries reports whether the replica waits for a shipment instead of applying entries.
func (r *Replica) skipsEntries() bool {
	s := &r.shipping
	return s.isInstalling || s.store != nil && r.leader >= 0 && r.self == getShippingReceiver(r.leader) && r.pacer.writeRate > minPacedWriteRate &&
		r.store.GetCheckpoint().Index >= s.resumeIndex && !r.checkpointer.isRequested
}

func (r *Replica) advanceShipping() (next time.Duration) {
	s := &r.shipping
	if s.store == nil {
		return never
	}
	if shipment := s.store.TakeShipment(r.leadership != nil); shipment != nil {
		s.outgoing, s.sentBytes = encodeShipment(shipment), 0
	}
	if r.leadership == nil {
		s.outgoing = nil
		r.installShipment()
	}
	if s.outgoing == nil {
		return never
	}
	if r.now >= s.nextChunkTime {
		to, end := getShippingReceiver(r.self), min(s.sentBytes+shipmentChunkBytes, len(s.outgoing))
		message := codec.AppendCount(codec.AppendCount(r.sender.beginMessage(kindShipmentChunk, to), len(s.outgoing)), s.sentBytes)
		r.sender.sendPayload(to, append(message, s.outgoing[s.sentBytes:end]...))
		if s.sentBytes, s.nextChunkTime = end, r.now+shipmentChunkInterval; end == len(s.outgoing) {
			s.outgoing = nil
		}
	}
	return s.nextChunkTime
}

func encodeShipment(shipment *rowstore.Shipment) []byte {
	byteCount := len(shipment.Checkpoint.Metadata) + 64
	for _, table := range shipment.Tables {
		byteCount += len(table) + 8
	}
	buffer := position{shipment.Checkpoint.Term, shipment.Checkpoint.Index}.appendTo(codec.AppendUint(make([]byte, 0, byteCount), shipment.BaseIndex))
	buffer = codec.AppendBytes(buffer, shipment.Checkpoint.Metadata)
	for _, table := range shipment.Tables {
		buffer = codec.AppendBytes(buffer, table)
	}
	return buffer
}

func (r *Replica) handleShipmentChunk(reader *codec.Reader) {
	s := &r.shipping
	byteCount, offset := reader.ReadBounded(1<<30), reader.ReadBounded(1<<30)
	if offset == 0 {
		s.incoming = make([]byte, 0, byteCount)
	}
	if offset != len(s.incoming) || byteCount != cap(s.incoming) {
		s.incoming = nil
		return
	}
	if s.incoming = append(s.incoming, reader.ReadRest()...); len(s.incoming) < byteCount {
		return
	}
	content := codec.NewReader(s.incoming)
	shipment := &rowstore.Shipment{BaseIndex: content.ReadUint()}
	last := readPosition(&content)
	shipment.Checkpoint = rowstore.Checkpoint{Index: last.index, Term: last.term, Metadata: append([]byte(nil), content.ReadBytes()...)}
	for content.HasMore() {
		shipment.Tables = append(shipment.Tables, content.ReadBytes())
	}
	if s.incoming = nil; content.Finish() == nil {
		s.received = shipment
	}
}

func (r *Replica) installShipment() {
	s := &r.shipping
	if !r.skipsEntries() || s.isInstalling || r.store.IsCheckpointing() {
		return
	}
	shipment := s.received
	switch {
	case r.applier.countBacklogBytes(r.state.commit) > maxUnshippedFactor*r.options.CheckpointLogBytes:
		s.resumeIndex = r.state.commit
	case shipment == nil || shipment.Checkpoint.Index > min(r.state.commit, r.writer.syncedIndex):
		return
	case shipment.Checkpoint.Index <= r.applier.applied.index:
	case shipment.BaseIndex > r.store.GetCheckpoint().Index:
		s.resumeIndex = shipment.Checkpoint.Index
	default:
		s.isInstalling = true
		s.store.BeginShipmentInstall(shipment, func() {
			s.isInstalling = false
			r.applier.restoreCheckpoint(shipment.Checkpoint)
		})
	}
	s.received = nil
}

// applyUnlessShipped is applier.applyEntries.
func (r *Replica) applyUnlessShipped() (next time.Duration) {
	if r.skipsEntries() {
		return never
	}
	if resumeIndex := r.shipping.resumeIndex; r.store.GetCheckpoint().Index < resumeIndex && r.applier.applied.index >= resumeIndex && !r.store.IsCheckpointing() {
		r.checkpointer.isRequested = true
	}
	return r.applier.applyEntries(r.state.commit, r.handleAppliedEntry)
}
