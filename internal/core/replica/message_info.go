package replica

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// MessageInfo describes a message between replicas, for traces and scripted tests.
type MessageInfo struct {
	// Name is the type of a Raft message, such as "MsgApp", a value of kindNames, or one of
	// "handshake-request", "handshake-reply", "handshake-notice" and "malformed".
	Name string
	// The remaining fields belong to Raft messages.
	Term, Index uint64
	EntryCount  int
	IsRejection bool
}

// DescribeMessage decodes a payload whose kind is below wire.FirstShardKind.
func DescribeMessage(payload []byte) MessageInfo {
	reader := codec.NewReader(payload)
	kind := wire.Kind(reader.ReadUint8())
	switch kind {
	case kindHandshake:
		if message, err := decodeHandshake(&reader); err == nil {
			return MessageInfo{Name: message.getName()}
		}
	case kindRaft:
		readHeader(&reader)
		if message, err := decodeRaftMessage(reader.ReadRest(), 0, 0); err == nil {
			return MessageInfo{
				Name: message.GetType().String(), Term: message.GetTerm(), Index: message.GetIndex(),
				EntryCount: len(message.GetEntries()), IsRejection: message.GetReject(),
			}
		}
	default:
		if name, isKnown := kindNames[kind]; isKnown {
			return MessageInfo{Name: name}
		}
	}
	return MessageInfo{Name: "malformed"}
}

var kindNames = map[wire.Kind]string{
	kindPing: "ping", kindPong: "pong", kindFollowerPong: "follower-pong", kindStepDown: "step-down",
	kindStateTransferChunk: "state-transfer-chunk", kindStateTransferAck: "state-transfer-ack",
	kindProbeRequest: "probe-request", kindProbeSuccess: "probe-success",
	kindExclusionReport: "exclusion-report", kindProgressNotice: "progress-notice",
	kindAbandonment: "abandonment", kindLeadershipCheck: "leadership-check", kindLeadershipConfirmation: "leadership-confirmation",
	kindLatencyProbe: "latency-probe", kindLatencyEcho: "latency-echo", kindAppendFragment: "append-fragment", kindAppendFragmentAck: "append-fragment-ack",
	kindScrubRequest: "scrub-request", kindScrubDigest: "scrub-digest", kindLogTail: "log-tail",
}

func (m *handshakeMessage) getName() string {
	switch {
	case m.isRequest:
		return "handshake-request"
	case m.isReply:
		return "handshake-reply"
	default:
		return "handshake-notice"
	}
}
