package session

import (
	"fmt"
	"math/rand/v2"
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
	payload   []byte
}

func (q *requestQueue) Send(to wire.Address, payload []byte) {
	r := codec.NewReader(payload[1:])
	q.receivers = append(q.receivers, to)
	q.responses = append(q.responses, wire.Response{Method: wire.Method(r.ReadUint8()), ID: r.ReadUint()})
}

// answerRequests empties the queue. The answer to a probe adds the shard's waiting requests to it.
func (q *requestQueue) answerRequests(s *Session) (requestCount int) {
	bounds := make([]kv.Bounds, 1)
	for ; requestCount < len(q.responses); requestCount++ {
		q.responses[requestCount].Bounds = bounds
		q.payload = q.responses[requestCount].Append(q.payload[:0])
		s.HandleMessage(q.receivers[requestCount], q.payload)
	}
	q.receivers, q.responses = q.receivers[:0], q.responses[:0]
	return requestCount
}

// BenchmarkCommit measures a purchase and its response, with up to 4,096 calls in flight.
func BenchmarkCommit(b *testing.B) {
	var queue requestQueue
	var now time.Duration
	s := New(Config{Keyspace: keyspace.NewInitialMap(48), Sender: &queue, Clock: func() time.Duration { return now }})
	operations := []kv.Operation{kv.Add("s/12345/123", -1), kv.Add("w/12345678", -5000), kv.Put("order/{id-1234567}", make([]byte, 96)), kv.Add("r/1234", 1)}
	transactionIDs := make([]string, 4096)
	for index := range transactionIDs {
		transactionIDs[index] = fmt.Sprint("id-", index)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(transactionIDs) {
		s.Commit(Options{}, transactionIDs[index], operations, func(kv.Outcome, error) {})
		if index > 0 {
			continue
		}
		queue.answerRequests(s)
		now += 16 * time.Millisecond
		s.Advance()
	}
}

// BenchmarkGetBounds measures a read of one of 3,000 counters with a Zipf distribution, in iterations of 800 calls.
func BenchmarkGetBounds(b *testing.B) {
	var queue requestQueue
	var now time.Duration
	s := New(Config{Keyspace: keyspace.NewInitialMap(48), Sender: &queue, Clock: func() time.Duration { return now }})
	keys, zipf := make([]string, 1<<16), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 2, 3000)
	for index := range keys {
		keys[index] = fmt.Sprint("s/12345/", zipf.Uint64())
	}
	requestCount := 0
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		s.GetBounds(Options{}, keys[index%len(keys):][:1], func([]kv.Bounds, error) {})
		if index%800 == 0 {
			s.Advance()
			requestCount += queue.answerRequests(s)
			now += 2 * time.Millisecond
		}
	}
	b.ReportMetric(float64(requestCount)/float64(b.N), "requests/op")
}
