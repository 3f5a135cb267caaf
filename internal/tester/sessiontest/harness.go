// Package sessiontest runs a session against scripted nodes, for the tests of internal/core/session.
package sessiontest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The identity of the scripted cluster.
const (
	ShardCount = 3
	ClusterID  = 0xc1
)

// SentRequest is a request that the session has sent and the test can answer.
type SentRequest struct {
	wire.Request
	To wire.Address
}

// GetCommit returns the body of a commit request.
func (r SentRequest) GetCommit() *wire.CommitRequest { return r.Body.(*wire.CommitRequest) }

// GetFetch returns the body of a fetch request.
func (r SentRequest) GetFetch() *wire.FetchRequest { return r.Body.(*wire.FetchRequest) }

// Harness runs a session against scripted nodes. It answers probes itself, and queues the rest.
type Harness struct {
	T *testing.T
	*session.Session
	Router *exchange.Router
	now    time.Duration
	// Leaders and Terms describe each shard. A node in IsUnresponsive drops all messages.
	Leaders        [ShardCount]int
	Terms          [ShardCount]uint64
	IsUnresponsive map[wire.Address]bool

	probes []SentRequest
	// Requests are those that no call of TakeRequests has returned.
	Requests []SentRequest
	// MapRequests are those of exchange.Router.RequestKeyspace, which Requests omits.
	MapRequests []SentRequest
	ProbeCount  int
	// Reports has the call reports that each node has received.
	Reports map[wire.Address][]wire.CallReport
}

// NewHarness returns a Harness in which replica n leads shard n. It overrides the Keyspace, Sender and clocks of config.
func NewHarness(t *testing.T, config session.Config) *Harness {
	h := &Harness{T: t, Leaders: [ShardCount]int{0, 1, 2}, Terms: [ShardCount]uint64{1, 1, 1}, IsUnresponsive: map[wire.Address]bool{}}
	config.Keyspace, config.Sender, config.Clock = keyspace.NewInitialMap(ShardCount), h, func() time.Duration { return h.now }
	config.WallClockOrigin = 1e15
	h.Router = exchange.NewRouter(config)
	h.Session, h.Reports = session.NewWithRouter(h.Router), map[wire.Address][]wire.CallReport{}
	return h
}

// Send implements wire.Sender.
func (h *Harness) Send(to wire.Address, payload []byte) {
	if report := (wire.CallReport{}); report.Decode(payload) == nil {
		h.Reports[to] = append(h.Reports[to], report)
		return
	}
	if wire.Kind(payload[0]).IsForwarding() {
		return // No replica forwards.
	}
	sent := SentRequest{To: to}
	if err := sent.Decode(bytes.Clone(payload)); err != nil {
		h.T.Fatalf("request to %v: %v", to, err)
	}
	if sent.GetMethod() == wire.MethodProbe {
		h.ProbeCount++
	}
	switch {
	case h.IsUnresponsive[to]:
	case sent.GetMethod() == wire.MethodProbe:
		h.probes = append(h.probes, sent)
	case sent.GetMethod() == wire.MethodMap && sent.ID == 0:
		h.MapRequests = append(h.MapRequests, sent)
	default:
		h.Requests = append(h.Requests, sent)
	}
}

// SendResponse passes the session response as the answer to request.
func (h *Harness) SendResponse(request SentRequest, response wire.Response) {
	response.Method, response.ID = request.GetMethod(), request.ID
	h.HandleMessage(request.To, response.Append(nil))
}

// RespondToProbes advances the session and answers its probes until none is left.
func (h *Harness) RespondToProbes() {
	for h.Advance(); len(h.probes) > 0; h.Advance() {
		probe, shard := h.probes[0], h.probes[0].To.GetShard()
		h.probes = h.probes[1:]
		response := wire.Response{Leader: h.Leaders[shard], Term: h.Terms[shard]}
		if probe.To.GetReplica() != h.Leaders[shard] {
			response.Code = wire.CodeNotLeader
		}
		h.SendResponse(probe, response)
	}
}

// AdvanceTime wakes the session only at the times that Advance asks for.
func (h *Harness) AdvanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.RespondToProbes()
		h.now = min(end, max(h.Advance(), h.now+1))
	}
	h.RespondToProbes()
}

// TakeRequests returns the requests sent since the last call, which must be expectedCount of method.
func (h *Harness) TakeRequests(method wire.Method, expectedCount int) []SentRequest {
	h.T.Helper()
	h.RespondToProbes()
	requests := h.Requests
	h.Requests = nil
	if len(requests) != expectedCount {
		h.T.Fatalf("%d requests, expected %d: %+v", len(requests), expectedCount, requests)
	}
	for _, request := range requests {
		if request.GetMethod() != method {
			h.T.Fatalf("method %v, expected %v", request.GetMethod(), method)
		}
	}
	return requests
}

// TakeRequest is TakeRequests for exactly one request.
func (h *Harness) TakeRequest(method wire.Method) SentRequest {
	h.T.Helper()
	return h.TakeRequests(method, 1)[0]
}

// SetShardUnresponsive sets IsUnresponsive for all replicas of shard.
func (h *Harness) SetShardUnresponsive(shard keyspace.ShardID, isUnresponsive bool) {
	for replica := range keyspace.ReplicaCount {
		h.IsUnresponsive[wire.GetNodeAddress(shard, replica)] = isUnresponsive
	}
}

// GetKey returns a key of shard. It is also a transaction ID of that shard.
func GetKey(shard keyspace.ShardID, prefix string) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(prefix, number); keyspace.NewInitialMap(ShardCount).GetShard(key) == shard {
			return key
		}
	}
}

// OutcomeResult receives the result of one call.
type OutcomeResult struct {
	kv.Outcome
	Err       error
	CallCount int
}

// SetResult is a session.OutcomeCallback.
func (r *OutcomeResult) SetResult(outcome kv.Outcome, err error) {
	r.Outcome, r.Err = outcome, err
	r.CallCount++
}

// RequireStatus fails t unless SetResult ran once, with status, refusal and no error.
func (r *OutcomeResult) RequireStatus(t *testing.T, status kv.Status, refusal kv.RefusalReason) {
	t.Helper()
	if r.CallCount != 1 || r.Status != status || r.Refusal != refusal || r.Err != nil {
		t.Fatalf("%d callbacks with %v (%v), error %v; expected one with %v (%v)", r.CallCount, r.Status, r.Refusal, r.Err, status, refusal)
	}
}

// StartCommit starts a small commit whose transaction ID belongs to shard.
func (h *Harness) StartCommit(shard keyspace.ShardID, options session.Options) *OutcomeResult {
	result := &OutcomeResult{}
	h.Commit(options, GetKey(shard, "id"), []kv.Operation{kv.Add("stock", -1)}, result.SetResult)
	return result
}

// ConnectShard completes one commit, so that the session knows the leader of shard.
func (h *Harness) ConnectShard(shard keyspace.ShardID) {
	h.StartCommit(shard, session.Options{})
	h.SendResponse(h.TakeRequest(wire.MethodCommit), NewOutcomeResponse(kv.StatusCommitted))
}

// NewOutcomeResponse returns a successful response with status.
func NewOutcomeResponse(status kv.Status) wire.Response {
	return wire.Response{Outcome: kv.Outcome{Status: status, Timestamp: 7, AttemptCount: 1, IsInteractive: true}}
}

// NewRefusalResponse returns a refusal with reason.
func NewRefusalResponse(reason kv.RefusalReason) wire.Response {
	return wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: reason, AttemptCount: 1}}
}

// NewFetchResponse returns one counter, fetched at clock.
func NewFetchResponse(counter int64, clock, contentionScore uint64) wire.Response {
	row := kv.Row{Kind: kv.RowCounter, Counter: counter, Max: 100, Version: kv.Version{Timestamp: 1}}
	fetched := lock.FetchedRow{Row: row, Token: lock.ReadSetToken{Count: uint64(counter)}, ContentionScore: contentionScore, IsLocked: contentionScore > 0}
	return wire.Response{Timestamp: clock, Fetched: []lock.FetchedRow{fetched}}
}

// RequireEqual fails t unless the value called name equals expected.
func RequireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
