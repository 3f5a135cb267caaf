package txn

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/kv"
)

const testShardCount = 3

var testShards = keyspace.NewInitialMap(testShardCount)

type envelope struct {
	from, to wire.Address
	payload  []byte
}

// harness connects one leader per shard, each with a log that commits at once. Failover and message
// reordering are the simulator's subject.
type harness struct {
	t         *testing.T
	now       time.Duration
	engines   []*Engine
	stores    []*storage.MemoryStore
	inFlight  []envelope
	responses map[uint64]wire.Response
	// loadingIDs are the requests that have received wire.CodeLoading.
	loadingIDs []uint64
	lastID     uint64
	// client sends the requests. The messages for stalledClient stay in inFlight.
	client, stalledClient          wire.Address
	largestBatchBytes, loggedBytes int
	// isDropped selects the messages between shards that are lost.
	isDropped func(envelope) bool
}

type harnessSender struct {
	*harness
	from wire.Address
}

func (s harnessSender) Send(to wire.Address, payload []byte) {
	s.inFlight = append(s.inFlight, envelope{s.from, to, bytes.Clone(payload)})
}

func (s harnessSender) GetUnsentBytes(client wire.Address) (byteCount int) {
	for _, message := range s.inFlight {
		if message.to == client {
			byteCount += len(message.payload)
		}
	}
	return byteCount
}

// readyReplica stands for the replication layer, which the harness omits.
type readyReplica struct{}

func (readyReplica) GetAppliedIndex() uint64 { return 1 }

func (readyReplica) IsReady() bool { return true }

func (readyReplica) MayServeRows() bool { return true }

func newHarness(t *testing.T) *harness {
	t.Helper()
	h := &harness{t: t, now: time.Second, client: wire.FirstClientAddress, responses: map[uint64]wire.Response{}, isDropped: func(envelope) bool { return false }}
	for shard := range keyspace.ShardID(testShardCount) {
		self := wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
		h.stores = append(h.stores, storage.NewMemoryStore(1<<20))
		engine := NewEngine(Config{
			Self: self, Keyspace: testShards, GetTime: func() time.Duration { return h.now }, GetWallClock: func() time.Time { return time.Unix(0, int64(h.now)) },
			Options: Options{CommitRounds: 1},
		}, h.stores[shard], harnessSender{h, self})
		engine.SetReplica(readyReplica{})
		engine.SetLeader(h.now, 1, self.GetReplica(), true)
		h.engines = append(h.engines, engine)
	}
	return h
}

// getKey returns a key or transaction ID on shard that starts with prefix.
func getKey(prefix string, shard keyspace.ShardID) string {
	for index := 0; ; index++ {
		if key := prefix + strconv.Itoa(index); testShards.GetShard(key) == shard {
			return key
		}
	}
}

// sendRequest delivers request to shard, and returns the ID of its response.
func (h *harness) sendRequest(shard keyspace.ShardID, request wire.Request) uint64 {
	h.lastID++
	request.ID = h.lastID
	if request.Timeout == 0 {
		request.Timeout = time.Minute
	}
	if request.Owner == (lock.Owner{}) {
		request.Owner.Priority = int64(h.lastID)
	}
	h.engines[shard].HandleMessage(h.now, h.client, request.Append(nil))
	return h.lastID
}

func (h *harness) sendCommit(transactionID string, operations ...kv.Operation) uint64 {
	request := wire.Request{Body: &wire.CommitRequest{TransactionID: transactionID, Operations: operations}}
	return h.sendRequest(testShards.GetTransactionShard(transactionID), request)
}

// runFor advances time by duration, in steps of one message delay.
func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.now += time.Millisecond {
		messages := h.inFlight
		h.inFlight = nil
		for _, message := range messages {
			h.deliverMessage(message)
		}
		for _, engine := range h.engines {
			h.stores[engine.env.Shard].Poll()
			for engine.Advance(h.now); engine.HasBatch(); {
				data := bytes.Clone(engine.TakeBatch())
				h.largestBatchBytes = max(h.largestBatchBytes, len(data))
				h.loggedBytes += len(data)
				engine.Apply(h.now, data)
			}
			if engine.NeedsLeadershipCheck() {
				engine.ConfirmLeadership(engine.BeginLeadershipCheck())
			}
			if err := engine.CheckInvariants(); err != nil {
				h.t.Fatal(err)
			}
		}
	}
}

func (h *harness) deliverMessage(message envelope) {
	if message.to == h.stalledClient && message.to.IsClient() {
		h.inFlight = append(h.inFlight, message)
	} else if message.to.IsClient() {
		var response wire.Response
		if err := response.Decode(message.payload); err != nil {
			h.t.Fatal(err)
		}
		if response.Code != wire.CodeLoading {
			h.responses[response.ID] = response
		} else if response.BlockingKeyHash != wire.UndecidedKeyHash {
			h.loadingIDs = append(h.loadingIDs, response.ID)
		}
	} else if engine := h.engines[message.to.GetShard()]; engine.env.Self == message.to && !h.isDropped(message) {
		engine.HandleMessage(h.now, message.from, message.payload)
	} else if message.from == engine.env.Self {
		// A follower answers its leader's ping.
		follower := NewEngine(Config{Self: message.to, Keyspace: testShards, GetTime: engine.env.GetTime, GetWallClock: engine.env.GetWallClock}, nil, harnessSender{h, message.to})
		follower.HandleMessage(h.now, message.from, message.payload)
	}
}

func (h *harness) waitForResponse(id uint64) wire.Response {
	h.t.Helper()
	for end := h.now + 10*time.Second; h.now < end; h.runFor(time.Millisecond) {
		if response, found := h.responses[id]; found {
			return response
		}
	}
	h.t.Fatalf("request %d has no response after 10 s", id)
	return wire.Response{}
}

func (h *harness) expectStatus(id uint64, expected kv.Status) kv.Outcome {
	h.t.Helper()
	response := h.waitForResponse(id)
	if response.Outcome.Status != expected {
		h.t.Fatalf("response %+v, expected status %v", response, expected)
	}
	return response.Outcome
}

func (h *harness) expectCounter(key string, expected int64) {
	h.t.Helper()
	request := wire.Request{Body: &wire.FetchRequest{Keys: []string{key}, IsConfirmed: true}}
	response := h.waitForResponse(h.sendRequest(testShards.GetShard(key), request))
	if len(response.Fetched) != 1 || response.Fetched[0].Row.Counter != expected {
		h.t.Fatalf("read of %q: %+v, expected %d", key, response, expected)
	}
}

// expectIdle verifies that nothing stays locked, recorded or scheduled.
func (h *harness) expectIdle() {
	h.t.Helper()
	h.runFor(10 * time.Second)
	for _, engine := range h.engines {
		s := engine.GetStatus(h.now)
		if s.LockCount+s.WaiterCount+s.PreparedCount+s.DecisionCount+s.ActiveCount+s.QueuedCount > 0 || engine.Advance(h.now) != env.Never {
			h.t.Fatalf("shard %d is not idle: %+v", engine.env.Shard, s)
		}
	}
}
