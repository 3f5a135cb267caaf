package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxScratchBytes is the largest scratch buffer that is kept between messages.
const maxScratchBytes = 1 << 20

// peerSender sends messages to the other replicas of the shard.
type peerSender struct {
	*environment
	network wire.Sender
	// buildHeader describes the replica, as it is at the time of the call, to one peer.
	buildHeader func(to int) header
	// buffer is scratch space for encoding.
	buffer []byte
}

// beginMessage returns the scratch buffer, filled with kind and a header.
func (s *peerSender) beginMessage(kind wire.Kind, to int) []byte {
	header := s.buildHeader(to)
	return header.appendTo(append(s.buffer[:0], byte(kind)))
}

// sendPayload sends payload to a peer, and keeps its memory as the scratch buffer.
func (s *peerSender) sendPayload(to int, payload []byte) {
	s.network.Send(s.getPeerAddress(to), payload)
	if cap(payload) > cap(s.buffer) && cap(payload) <= maxScratchBytes {
		s.buffer = payload
	}
}

// sendBody sends a message of kind, with a header and body.
func (s *peerSender) sendBody(to int, kind wire.Kind, body []byte) {
	s.sendPayload(to, append(s.beginMessage(kind, to), body...))
}

func (s *peerSender) sendRaftMessage(to int, message *raftpb.Message) {
	s.sendPayload(to, appendRaftMessage(s.beginMessage(kindRaft, to), message))
}
