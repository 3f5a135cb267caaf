package barrier

import (
	"cmp"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A writer that has voted below a read's timestamp is usually still undecided when its coordinator's clock passes that, and so
// commits above it. The read asks the coordinators, so that it waits for no such writer. A lost message only makes it wait.

// maxQueriedWriterCount bounds the work of a query and of its replies. The hottest rows have thousands of writers.
const maxQueriedWriterCount = 64

// queryWriters sends one message to each other shard that coordinates a writer of read, once few enough of them remain.
func (r *Reader) queryWriters(read *barrierRead) {
	if read.hasQueried || len(read.writers) > maxQueriedWriterCount {
		return
	}
	read.hasQueried = true
	ids := read.writers.AppendAttempts(r.writersMessage.Attempts[:0])
	r.writersMessage.Attempts = ids
	slices.SortFunc(ids, func(a, b protocol.AttemptID) int { return cmp.Compare(a.GetShard(), b.GetShard()) })
	for len(ids) > 0 {
		shard, count := ids[0].GetShard(), 1
		for count < len(ids) && ids[count].GetShard() == shard {
			count++
		}
		if query := (protocol.WritersMessage{Timestamp: read.timestamp, Attempts: ids[:count]}); shard != r.Shard && r.Shards.HasShard(shard) {
			r.SendMessage(r.peers.GetLeader(shard), query.AppendTo(r.Scratch[:0]))
		}
		ids = ids[count:]
	}
}

// HandleWritersMessage handles a protocol.KindWriters.
func (r *Reader) HandleWritersMessage(from wire.Address, payload []byte) {
	switch message := &r.writersMessage; {
	case message.Decode(payload) != nil:
		r.Counters.MalformedMessages++
	case message.IsReply:
		for _, read := range r.reads {
			if read.hasQueried && (read.timestamp == message.Timestamp || mutation.IsActive("barrier-read-trusts-an-earlier-reply")) {
				read.writers.RemoveAttempts(message.Attempts)
			}
		}
	default:
		r.log.AdvanceClock(message.Timestamp)
		message.Attempts = slices.DeleteFunc(message.Attempts, func(id protocol.AttemptID) bool { return !r.manager.CommitsOnlyAbove(id, message.Timestamp) })
		if message.IsReply = true; len(message.Attempts) > 0 {
			r.SendMessage(from, message.AppendTo(r.Scratch[:0]))
		}
	}
}
