package session

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	testShardCount = 3
	testClusterID  = 0xc1
)

// sentRequest is a request that the session has sent and the test can answer.
type sentRequest struct {
	wire.Request
	to wire.Address
}

// harness runs a session against scripted nodes. It answers probes itself, and queues the rest.
type harness struct {
	t *testing.T
	*Session
	now time.Duration
	// leaders and terms describe each shard. A node in isUnresponsive drops all messages.
	leaders        [testShardCount]int
	terms          [testShardCount]uint64
	isUnresponsive map[wire.Address]bool

	probes, requests []sentRequest
	probeCount       int
	// reports has the call reports that each node has received.
	reports map[wire.Address][]wire.CallReport
}

func newHarness(t *testing.T, config Config) *harness {
	h := &harness{t: t, leaders: [testShardCount]int{0, 1, 2}, terms: [testShardCount]uint64{1, 1, 1}, isUnresponsive: map[wire.Address]bool{}}
	config.Keyspace.ShardCount, config.Sender, config.Clock = testShardCount, h, func() time.Duration { return h.now }
	config.WallClockOrigin = 1e15
	h.Session, h.reports = New(config), map[wire.Address][]wire.CallReport{}
	return h
}

func (h *harness) Send(to wire.Address, payload []byte) {
	if report := (wire.CallReport{}); report.Decode(payload) == nil {
		h.reports[to] = append(h.reports[to], report)
		return
	}
	sent := sentRequest{to: to}
	if err := sent.Decode(bytes.Clone(payload)); err != nil {
		h.t.Fatalf("request to %v: %v", to, err)
	}
	if sent.Method == wire.MethodProbe {
		h.probeCount++
	}
	switch {
	case h.isUnresponsive[to]:
	case sent.Method == wire.MethodProbe:
		h.probes = append(h.probes, sent)
	default:
		h.requests = append(h.requests, sent)
	}
}

func (h *harness) sendResponse(request sentRequest, response wire.Response) {
	response.Method, response.ID = request.Method, request.ID
	h.HandleMessage(request.to, response.Append(nil))
}

func (h *harness) respondToProbes() {
	for h.Advance(); len(h.probes) > 0; h.Advance() {
		probe, shard := h.probes[0], h.probes[0].to.GetShard()
		h.probes = h.probes[1:]
		response := wire.Response{Leader: h.leaders[shard], Term: h.terms[shard]}
		if probe.to.GetReplica() != h.leaders[shard] {
			response.Code = wire.CodeNotLeader
		}
		h.sendResponse(probe, response)
	}
}

// advanceTime wakes the session only at the times that Advance asks for.
func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.respondToProbes()
		h.now = min(end, max(h.Advance(), h.now+1))
	}
	h.respondToProbes()
}

// takeRequests returns the requests sent since the last call, which must be expectedCount of method.
func (h *harness) takeRequests(method wire.Method, expectedCount int) []sentRequest {
	h.t.Helper()
	h.respondToProbes()
	requests := h.requests
	h.requests = nil
	if len(requests) != expectedCount {
		h.t.Fatalf("%d requests, expected %d: %+v", len(requests), expectedCount, requests)
	}
	for _, request := range requests {
		if request.Method != method {
			h.t.Fatalf("method %d, expected %d", request.Method, method)
		}
	}
	return requests
}

func (h *harness) takeRequest(method wire.Method) sentRequest {
	h.t.Helper()
	return h.takeRequests(method, 1)[0]
}

func (h *harness) setShardUnresponsive(shard keyspace.ShardID, isUnresponsive bool) {
	for replica := range keyspace.ReplicaCount {
		h.isUnresponsive[wire.GetNodeAddress(shard, replica)] = isUnresponsive
	}
}

// getKey returns a key of shard. It is also a transaction ID of that shard.
func getKey(shard keyspace.ShardID, prefix string) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(prefix, number); (keyspace.Map{ShardCount: testShardCount}).GetShard(key) == shard {
			return key
		}
	}
}

// outcomeResult receives the result of one call.
type outcomeResult struct {
	kv.Outcome
	err       error
	callCount int
}

func (r *outcomeResult) setResult(outcome kv.Outcome, err error) {
	r.Outcome, r.err = outcome, err
	r.callCount++
}

func (r *outcomeResult) requireStatus(t *testing.T, status kv.Status, refusal kv.RefusalReason) {
	t.Helper()
	if r.callCount != 1 || r.Status != status || r.Refusal != refusal || r.err != nil {
		t.Fatalf("%d callbacks with %v (%v), error %v; expected one with %v (%v)", r.callCount, r.Status, r.Refusal, r.err, status, refusal)
	}
}

func (h *harness) startCommit(shard keyspace.ShardID, options Options) *outcomeResult {
	result := &outcomeResult{}
	h.Commit(options, getKey(shard, "id"), []kv.Operation{kv.Add("stock", -1)}, result.setResult)
	return result
}

// connectShard completes one commit, so that the session knows the leader of shard.
func (h *harness) connectShard(shard keyspace.ShardID) {
	h.startCommit(shard, Options{})
	h.sendResponse(h.takeRequest(wire.MethodCommit), newOutcomeResponse(kv.StatusCommitted))
}

func newOutcomeResponse(status kv.Status) wire.Response {
	return wire.Response{Outcome: kv.Outcome{Status: status, Timestamp: 7, AttemptCount: 1, IsInteractive: true}}
}

func newRefusalResponse(reason kv.RefusalReason) wire.Response {
	return wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: reason, AttemptCount: 1}}
}

// newFetchResponse returns one counter, fetched at clock.
func newFetchResponse(counter int64, clock, contentionScore uint64) wire.Response {
	row := kv.Row{Kind: kv.RowCounter, Counter: counter, Max: 100, Version: kv.Version{Timestamp: 1}}
	fetched := lock.FetchedRow{Row: row, Token: lock.ReadToken{Count: uint64(counter)}, ContentionScore: contentionScore, IsLocked: contentionScore > 0}
	return wire.Response{Timestamp: clock, Fetched: []lock.FetchedRow{fetched}}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
