// Package forward routes around a failed link to a node, through another replica of that node's shard: the *forwarder*.
//
// Paths selects the path to each node, for a client or a node. Node adds what a node does as a forwarder,
// and as the destination of forwarded messages. Neither retains or repeats a message, so a forwarded
// request can be lost or reordered, but never duplicated. See journal/forwarding.md.
package forward

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// envelope is a wire.KindEnvelope: a message on its way to or from a forwarder.
type envelope struct {
	// node is the destination until isForwarded, and then the source.
	node        wire.Address
	isForwarded bool
	// requestsReplyPath asks the destination to send its own messages through the same forwarder.
	requestsReplyPath bool
	message           []byte
}

func (e *envelope) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(wire.KindEnvelope)), uint64(e.node))
	return append(codec.AppendFlags(buffer, e.isForwarded, e.requestsReplyPath), e.message...)
}

// decodeEnvelope accepts only nodes below nodeCount.
func decodeEnvelope(payload []byte, nodeCount int) (e envelope, isValid bool) {
	reader := codec.NewReader(payload[1:])
	e.node = wire.Address(reader.ReadBounded(nodeCount - 1))
	reader.ReadFlags(&e.isForwarded, &e.requestsReplyPath)
	e.message = reader.ReadRest()
	return e, !reader.HasFailed() && len(e.message) > 0
}

// clientEnvelope is a wire.KindClientEnvelope: a message of or for a client, between a forwarder and a peer.
type clientEnvelope struct {
	// connectionID identifies the client's connection to the forwarder. Unlike its address, it does not repeat after a restart.
	connectionID uint64
	isResponse   bool
	// role and name are those that the forwarder has authenticated. A response has neither.
	role wire.Role
	name string
	// message is empty once the connection has ended.
	message []byte
}

func (e *clientEnvelope) appendTo(buffer []byte) []byte {
	buffer = codec.AppendFlags(codec.AppendFixed(append(buffer, byte(wire.KindClientEnvelope)), e.connectionID), e.isResponse)
	return append(codec.AppendBytes(append(buffer, byte(e.role)), e.name), e.message...)
}

func decodeClientEnvelope(payload []byte) (e clientEnvelope, isValid bool) {
	reader := codec.NewReader(payload[1:])
	e.connectionID = reader.ReadFixed()
	reader.ReadFlags(&e.isResponse)
	e.role, e.name, e.message = wire.Role(reader.ReadBounded(int(wire.RoleAdmin))), reader.ReadString(), reader.ReadRest()
	return e, !reader.HasFailed()
}

// PeekMessage returns the message in an envelope, and any other payload unchanged. It is for traces and tests.
func PeekMessage(payload []byte) []byte {
	if e, isValid := decodeEnvelope(payload, math.MaxInt32); isValid && wire.Kind(payload[0]) == wire.KindEnvelope {
		return e.message
	}
	if e, isValid := decodeClientEnvelope(payload); isValid && wire.Kind(payload[0]) == wire.KindClientEnvelope && len(e.message) > 0 {
		return e.message
	}
	return payload
}

// appendProbe appends a wire.KindPathProbe or a wire.KindPathAnswer, which repeats the probe's sequence.
func appendProbe(buffer []byte, kind wire.Kind, sequence int) []byte {
	return codec.AppendCount(append(buffer, byte(kind)), sequence)
}

func decodeProbe(payload []byte) (sequence int, isValid bool) {
	reader := codec.NewReader(payload[1:])
	sequence = reader.ReadBounded(math.MaxInt32)
	return sequence, reader.Finish() == nil
}
