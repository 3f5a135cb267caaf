// Package env has what all components of the transaction layer share: the replica's identity and role, the time,
// the options, the counters, and the responses that need not wait for the log.
package env

import (
	"fmt"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Environment is what every component of an engine has in common: the replica's identity and role,
// the time of the current event, the counters, and immediate messages. Only Engine changes the role
// and the time.
type Environment struct {
	Self         wire.Address
	Shard        keyspace.ShardID
	Options      Options
	GetWallClock func() time.Time
	// GetTime reads the clock of Now. A pause of the process can put Now any duration before the event that is being
	// handled, so a timer that must never fire early starts from GetTime.
	GetTime func() time.Duration

	// Shards routes to other shards. It is a hint, and only IsOwnKey says what this shard may lock or read. MergeShards changes it.
	Shards keyspace.Map
	ownership
	// VisibleSlots is the rowstore.Range.Slots of every scan for the shard's own rows. It is OwnedSlots if the applied store
	// may also have rows of other slots, and otherwise nil. Engine replaces these sets, and never modifies one.
	VisibleSlots *keyspace.SlotSet

	Now  time.Duration
	Term uint64
	// LeaderReplica is the leader of this shard, or wire.NoLeader.
	LeaderReplica int
	IsServing     bool
	// IsBlockedByFullDisk is true while a full disk keeps this replica from serving or voting.
	IsBlockedByFullDisk bool

	Counters      Counters
	CommitLatency histogram.Latency
	Stages        StageLatencies

	Sender Sender
	// Scratch holds the message or record under construction. No call preserves it.
	Scratch []byte
}

// MethodInternal marks the reply address of a transaction that has no client, such as the expiry of a hold.
const MethodInternal wire.Method = math.MaxUint8

// ReplyAddress identifies the request that a response answers.
type ReplyAddress struct {
	Client    wire.Address
	Method    wire.Method
	RequestID uint64
}

// BeginMessage starts a message in the scratch buffer.
func (e *Environment) BeginMessage(kind wire.Kind, id protocol.AttemptID) []byte {
	return id.AppendTo(append(e.Scratch[:0], byte(kind)))
}

// SendMessage sends a message that BeginMessage started.
func (e *Environment) SendMessage(to wire.Address, message []byte) {
	e.Scratch = message
	e.Sender.Send(to, message)
}

// EncodeResponse returns the response in Scratch.
func (e *Environment) EncodeResponse(to ReplyAddress, response *wire.Response) []byte {
	response.Method, response.ID = to.Method, to.RequestID
	e.Scratch = response.Append(e.Scratch[:0])
	return e.Scratch
}

// SendResponse answers at once. The answer must not depend on the leader's state being current.
func (e *Environment) SendResponse(to ReplyAddress, response *wire.Response) {
	if to.Method != MethodInternal {
		e.Sender.Send(to.Client, e.EncodeResponse(to, response))
	}
}

// SendNotLeader sends the client of a request that has had no effect to the leader.
func (e *Environment) SendNotLeader(to ReplyAddress) {
	e.SendResponse(to, &wire.Response{Code: wire.CodeNotLeader, Leader: e.LeaderReplica, Term: e.Term})
}

// SendUnknown is SendNotLeader for a request that the next leader may still commit.
func (e *Environment) SendUnknown(to ReplyAddress) {
	e.SendResponse(to, &wire.Response{Code: wire.CodeUnknown, Leader: e.LeaderReplica, Term: e.Term})
}

// SendRefusal answers a request that has had no effect.
func (e *Environment) SendRefusal(to ReplyAddress, reason kv.RefusalReason, attemptCount int) {
	e.SendRefusalWithStages(to, reason, attemptCount, wire.CommitStages{})
}

// SendRefusalWithStages is SendRefusal for a transaction that has started.
func (e *Environment) SendRefusalWithStages(to ReplyAddress, reason kv.RefusalReason, attemptCount int, stages wire.CommitStages) {
	e.Counters.Refused++
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: reason, AttemptCount: attemptCount}
	e.SendResponse(to, &wire.Response{Code: wire.CodeRefused, Outcome: outcome, Stages: stages})
}

// SendOverloaded refuses a request that has not started, and asks for a retry after retryDelay.
func (e *Environment) SendOverloaded(to ReplyAddress, retryDelay time.Duration, isCongested bool) {
	e.Counters.Refused++
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded, RetryAfter: retryDelay}
	e.SendResponse(to, &wire.Response{Code: wire.CodeRefused, Outcome: outcome, IsCongested: isCongested})
}

// SendInvalid answers a request that no retry can make succeed.
func (e *Environment) SendInvalid(to ReplyAddress, err error) {
	e.SendResponse(to, NewInvalidResponse(err))
}

// NewInvalidResponse returns the response of SendInvalid.
func NewInvalidResponse(err error) *wire.Response {
	return &wire.Response{Code: wire.CodeInvalid, Leader: wire.NoLeader, Message: err.Error()}
}

// Sender is a wire.Sender that reports how far a client is behind.
type Sender interface {
	wire.Sender
	// GetUnsentBytes returns the size of the messages for client that its connection has not accepted.
	GetUnsentBytes(client wire.Address) int
}

// GetUnixMilliseconds returns the wall clock, or 0 if that is before 1970.
func (e *Environment) GetUnixMilliseconds() uint64 {
	return uint64(max(e.GetWallClock().UnixMilli(), 0))
}

// RejectOversizedRead answers a read whose values exceed kv.MaxReadBytes.
func (e *Environment) RejectOversizedRead(replyTo ReplyAddress) {
	e.SendInvalid(replyTo, fmt.Errorf("the values read from shard %d exceed the limit of %d bytes", e.Shard, kv.MaxReadBytes))
}
