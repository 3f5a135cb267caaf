package replica

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/core/wire"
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

// startRaft joins the group as a follower. The node is never ticked: this package keeps deadlines
// instead, because the library's timer is not seeded and ticks would wake an idle process.
func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        getRaftID(r.self),
		ElectionTick:              2,
		HeartbeatTick:             1,
		Storage:                   raftStorage{&r.log, &r.state},
		Applied:                   r.state.commit,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(r.options.MessageBytes),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          uint64(inflightMessageFactor * r.options.MessageBytes),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft node: %v", err))
	}
	r.raft, r.handshake = node, nil
	r.clearReachedFloors()
	r.writer.isDirty = true
	r.writer.joinSequence = r.state.sequence + 1
	r.scheduleFirstElection()
}

// stopRaft leaves the group. The caller has drained the node with processReady.
func (r *Replica) stopRaft() {
	r.endLeadership()
	r.abortIncomingSnapshot()
	r.writer.held = nil
	r.raft, r.role, r.leader = nil, raft.StateFollower, wire.NoLeader
	r.publishLeader()
}

// step passes a message to Raft, which returns errors only for proposals and unknown senders.
func (r *Replica) step(message *raftpb.Message) {
	if err := r.raft.Step(message); err != nil {
		panic(fmt.Sprintf("step %v from %d: %v", message.GetType(), message.GetFrom(), err))
	}
}

// stepLocal passes Raft one of the messages that a tick or a method of raft.RawNode would create.
func (r *Replica) stepLocal(messageType raftpb.MessageType) {
	r.step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

func (r *Replica) handleRaftMessage(from int, header *header, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() >= r.state.term {
			r.retainIndex = header.retainIndex
			r.recordLeaderContact(header.timeoutExtension)
		}
		if message.GetType() == raftpb.MsgApp && r.isLogBacklogged() {
			return
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.admitVoteRequest(from, message) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.canCampaign() {
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.leadership != nil && message.GetTerm() == r.state.term {
			// This answers a message of an earlier term, and only reports the current one. Raft would
			// conclude that the follower's log is empty, and send it a snapshot.
			if message.GetType() == raftpb.MsgAppResp && message.GetIndex() == 0 {
				return
			}
			r.leadership.recordAcknowledgement(from, message)
		}
	default:
	}
	r.step(message)
	// Only consecutive appends of one term are left to be processed together, so that the fields
	// of the replica otherwise agree with Raft.
	if message.GetType() != raftpb.MsgApp || message.GetTerm() != r.state.term || from != r.leader {
		r.drainRaft()
	}
}

// processReady carries out all that Raft asks for, and starts one sync for the resulting writes.
func (r *Replica) processReady() {
	r.drainRaft()
	r.startSync()
}

func (r *Replica) drainRaft() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		r.updateRole(&ready)
		if ready.Snapshot != nil {
			r.installSnapshot()
		}
		if len(ready.Entries) > 0 {
			r.appendEntries(ready.Entries)
		}
		for _, message := range ready.Messages {
			r.routeMessage(message)
		}
	}
}

func (r *Replica) updateRole(ready *raft.Ready) {
	previousTerm, previousRole, previousLeader := r.state.term, r.role, r.leader
	if state := ready.HardState; state != nil {
		if state.GetTerm() != r.state.term || state.GetVote() != r.state.vote {
			r.writer.isDirty = true
		}
		r.state.term, r.state.vote, r.state.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		r.role, r.leader = ready.RaftState, getReplicaNumber(ready.Lead)
	}
	if r.state.term == previousTerm && r.role == previousRole && r.leader == previousLeader {
		return
	}
	r.endLeadership()
	if r.role == raft.StateLeader {
		r.beginLeadership()
	}
	if r.state.term != previousTerm || previousRole == raft.StateLeader {
		r.resetElectionTimer()
	}
	r.publishLeader()
}

func (r *Replica) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range message.GetResponses() {
			r.routeMessage(response)
		}
	case raftpb.MsgStorageAppendResp, raftpb.MsgStorageApplyResp:
		// These only tell Raft that entryLog has the entries, and that applyCommitted will take
		// them from there. Durability is reported by MsgAppResp, so a leader with a slow disk can
		// apply what its two followers have synced.
		r.step(message)
	case raftpb.MsgApp:
		r.sendAppend(message)
	case raftpb.MsgHeartbeat:
		r.sendHeartbeat(message)
	case raftpb.MsgSnap:
		r.startOutgoingSnapshot(getReplicaNumber(message.GetTo()))
	case raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow, raftpb.MsgPreVote:
		if r.writer.hasSyncedJoin() {
			r.deliver(message)
		} else {
			r.deliverAfterSync(message)
		}
	default:
		// The library defers only responses, but MsgVote must wait as well. Otherwise a candidate
		// can win term T with two remote votes, send an entry, crash before T is durable, win T
		// again and commit another entry at the same index and term.
		r.deliverAfterSync(message)
	}
}

// deliver passes a Raft message to its receiver, which may be this replica.
func (r *Replica) deliver(message *raftpb.Message) {
	to := getReplicaNumber(message.GetTo())
	if to == r.self {
		r.step(message)
		return
	}
	if r.leadership != nil {
		r.leadership.getFollower(to).recordRequest(r.now)
	}
	r.send(to, appendRaftMessage(r.beginMessage(kindRaft, to), message))
}
