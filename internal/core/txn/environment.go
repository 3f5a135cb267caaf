package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// environment is what every component of an engine has in common: the replica's identity and role,
// the time of the current event, the counters, and immediate messages. Only Engine changes the role
// and the time.
type environment struct {
	self         wire.Address
	shard        keyspace.ShardID
	shards       keyspace.Map
	options      Options
	getWallClock func() time.Time

	now  time.Duration
	term uint64
	// leaderReplica is the leader of this shard, or wire.NoLeader.
	leaderReplica int
	isServing     bool
	// minIDTime points to the applied value in the engine's replicatedState.
	minIDTime *uint64

	counters      Counters
	commitLatency histogram.Latency
	stages        StageLatencies
	// pendingHoldCounters are those of the batches that this replica has opened and not applied.
	pendingHoldCounters []batchHoldCounters

	sender Sender
	// scratch holds the message or record under construction. No call preserves it.
	scratch []byte
}

// replyAddress identifies the request that a response answers.
type replyAddress struct {
	client    wire.Address
	method    wire.Method
	requestID uint64
}

// beginMessage starts a message in the scratch buffer.
func (e *environment) beginMessage(kind wire.Kind, id attemptID) []byte {
	return id.appendTo(append(e.scratch[:0], byte(kind)))
}

// sendMessage sends a message that beginMessage started.
func (e *environment) sendMessage(to wire.Address, message []byte) {
	e.scratch = message
	e.sender.Send(to, message)
}

func (e *environment) encodeResponse(to replyAddress, response *wire.Response) []byte {
	response.Method, response.ID = to.method, to.requestID
	e.scratch = response.Append(e.scratch[:0])
	return e.scratch
}

// sendResponse answers at once. The answer must not depend on the leader's state being current.
func (e *environment) sendResponse(to replyAddress, response *wire.Response) {
	if to.method != methodExpire {
		e.sender.Send(to.client, e.encodeResponse(to, response))
	}
}

func (e *environment) sendNotLeader(to replyAddress) {
	e.sendResponse(to, &wire.Response{Code: wire.CodeNotLeader, Leader: e.leaderReplica, Term: e.term})
}

// sendUnknown is sendNotLeader for a request that the next leader may still commit.
func (e *environment) sendUnknown(to replyAddress) {
	e.sendResponse(to, &wire.Response{Code: wire.CodeUnknown, Leader: e.leaderReplica, Term: e.term})
}

func (e *environment) sendRefusal(to replyAddress, reason kv.RefusalReason, attemptCount int) {
	e.counters.Refused++
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: reason, AttemptCount: attemptCount}
	e.sendResponse(to, &wire.Response{Code: wire.CodeRefused, Outcome: outcome})
}

// sendOverloaded refuses a request that has not started, and asks for a retry after retryDelay.
func (e *environment) sendOverloaded(to replyAddress, retryDelay time.Duration, isCongested bool) {
	e.counters.Refused++
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded, RetryAfter: retryDelay}
	e.sendResponse(to, &wire.Response{Code: wire.CodeRefused, Outcome: outcome, IsCongested: isCongested})
}

func (e *environment) sendInvalid(to replyAddress, err error) {
	e.sendResponse(to, newInvalidResponse(err))
}

func newInvalidResponse(err error) *wire.Response {
	return &wire.Response{Code: wire.CodeInvalid, Leader: wire.NoLeader, Message: err.Error()}
}
