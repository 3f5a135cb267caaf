package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// follower is a leader's view of one peer.
type follower struct {
	*environment
	sender  *peerSender
	replica int
	// matchIndex is the highest index that it has acknowledged in this term. It never decreases.
	matchIndex uint64
	// report is the header of its latest message.
	report                            header
	lastRequestTime, lastResponseTime time.Duration
	// silentSince is the time of the first request after its latest message, or never.
	silentSince time.Duration
	// needsProbe is true if the next append to it must be sent even if it is empty.
	needsProbe bool
	// isSuccessor is true from when the leader would leave for this follower, until the follower is prepared to lead.
	isSuccessor    bool
	stateTransfers stateTransferSender
	fragments      fragmentSender
	gate           catchUpGate
	stall          stallDetector
}

// sendRequest sends a Raft message of any size. Fragments do not count as requests, so heartbeats continue between them.
func (f *follower) sendRequest(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgApp && f.fragments.isSending():
		// It would overtake the fragments, and be rejected.
	case countEntryBytes(message) > f.options.MaxAppendBytes && !mutation.IsActive("unfragmented-append"):
		f.fragments.startAppend(message)
	default:
		f.lastRequestTime, f.silentSince = f.now, min(f.silentSince, f.now)
		f.sender.sendRaftMessage(f.replica, message)
	}
}

func (f *follower) recordResponse(report *header) {
	f.lastResponseTime, f.silentSince, f.report = f.now, never, *report
	f.isSuccessor = f.isSuccessor && !report.prefersToLead
}

// recordAcknowledgement records a MsgAppResp or MsgHeartbeatResp of the current term.
func (f *follower) recordAcknowledgement(response *raftpb.Message) {
	f.needsProbe = response.GetType() == raftpb.MsgHeartbeatResp || response.GetReject()
	if !f.needsProbe {
		f.matchIndex = max(f.matchIndex, response.GetIndex())
	}
	if response.GetType() == raftpb.MsgAppResp {
		f.fragments.handleAppendResponse(response)
	}
}

// isSilent reports whether the follower has left a request unanswered for timeout.
func (f *follower) isSilent(timeout time.Duration) bool { return f.silentSince <= f.now-timeout }

// needsHeartbeat is false for a follower that is receiving and acknowledging appends.
func (f *follower) needsHeartbeat() bool {
	return f.now-min(f.lastRequestTime, f.lastResponseTime) >= f.options.HeartbeatInterval/2
}

// isCatchingUp is true while the follower depends on a state transfer, or is paced.
func (f *follower) isCatchingUp() bool {
	return f.stateTransfers.isCatchingUp || f.gate.deferredIndex == f.matchIndex && f.matchIndex > 0 && !f.isSilent(f.getStateTransferTimeout())
}

// followerPair has the followers in the order of environment.getPeers.
type followerPair [2]*follower

func (p followerPair) getFollower(replica int) *follower {
	if p[0].replica == replica {
		return p[0]
	}
	return p[1]
}

func (p followerPair) getLowestMatchIndex() uint64 { return min(p[0].matchIndex, p[1].matchIndex) }

func (p followerPair) isAnyCatchingUp() bool {
	return p[0].isCatchingUp() || p[1].isCatchingUp()
}

// getStateTransferBytes returns the larger stateTransferSender.sentBytes.
func (p followerPair) getStateTransferBytes() int {
	return max(p[0].stateTransfers.sentBytes, p[1].stateTransfers.sentBytes)
}
