package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// requestQueue records the receiver, method and ID of each request.
type requestQueue struct {
	receivers []wire.Address
	responses []wire.Response
}

func (q *requestQueue) Send(to wire.Address, payload []byte) {
	r := codec.NewReader(payload[1:])
	q.receivers = append(q.receivers, to)
	q.responses = append(q.responses, wire.Response{Method: wire.Method(r.ReadUint8()), ID: r.ReadUint()})
}

// BenchmarkCommit measures a purchase and its response, with up to 4,096 calls in flight.
func BenchmarkCommit(b *testing.B) {
	var queue requestQueue
	var now time.Duration
	s := New(Config{Keyspace: keyspace.Map{ShardCount: 48}, Sender: &queue, Clock: func() time.Duration { return now }})
	operations := []kv.Operation{kv.Add("s/12345/123", -1), kv.Add("w/12345678", -5000), kv.Put("order/{id-1234567}", make([]byte, 96)), kv.Add("r/1234", 1)}
	transactionIDs := make([]string, 4096)
	for index := range transactionIDs {
		transactionIDs[index] = fmt.Sprint("id-", index)
	}
	var payload []byte
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(transactionIDs) {
		s.Commit(Options{}, transactionIDs[index], operations, func(kv.Outcome, error) {})
		if index > 0 {
			continue
		}
		// The answer to a probe adds the shard's parked requests to the queue.
		for position := 0; position < len(queue.responses); position++ { //nolint:intrange // The queue grows.
			payload = queue.responses[position].Append(payload[:0])
			s.HandleMessage(queue.receivers[position], payload)
		}
		queue.receivers, queue.responses = queue.receivers[:0], queue.responses[:0]
		now += 16 * time.Millisecond
		s.Advance()
	}
}
