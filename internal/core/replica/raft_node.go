package replica

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxInflightMessages and inflightMessageFactor, a multiple of Options.MessageBytes, bound the
	// appends that one follower has not acknowledged. The factor is small because a leader reads that
	// much of its log at once, on its event loop, for a follower that catches up. See journal/log.md.
	maxInflightMessages   = 1024
	inflightMessageFactor = 2
)

// raftLogger discards the library's log lines, and keeps its panics.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// getRaftID returns the Raft ID of a replica. It maps wire.NoLeader to raft.None.
func getRaftID(replica int) uint64 { return uint64(replica + 1) }

func getReplicaNumber(raftID uint64) int { return int(raftID) - 1 }

// raftStorage implements raft.Storage.
type raftStorage struct {
	*entryLog
	state *durableState
}

func newConfState() *raftpb.ConfState { return &raftpb.ConfState{Voters: []uint64{1, 2, 3}} }

func newRaftSnapshot(at position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.index, Term: &at.term, ConfState: newConfState()}}
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := *s.state
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}, newConfState(), nil
}

// Snapshot implements raft.Storage. The result only makes Raft emit a MsgSnap, which starts a
// transfer of the store's checkpoint.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.getPosition(s.baseIndex)), nil
}

// raftNode is the library's state machine. It is never ticked: this package keeps deadlines
// instead, because the library's timer is not seeded and ticks would wake an idle process.
type raftNode struct{ *raft.RawNode }

func newRaftNode(env *environment, log *entryLog, state *durableState) *raftNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        getRaftID(env.self),
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   raftStorage{log, state},
		Applied:                   state.commit,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(env.options.MessageBytes),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          uint64(inflightMessageFactor * env.options.MessageBytes),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft node: %v", err))
	}
	return &raftNode{node}
}

// stepMessage passes a message to Raft, which returns errors only for proposals and unknown senders.
func (n *raftNode) stepMessage(message *raftpb.Message) {
	if err := n.Step(message); err != nil {
		panic(fmt.Sprintf("step %v from %d: %v", message.GetType(), message.GetFrom(), err))
	}
}

// stepLocalMessage passes Raft one of the messages that a tick or a method of raft.RawNode would create.
func (n *raftNode) stepLocalMessage(messageType raftpb.MessageType) {
	n.stepMessage(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}
