package replica

import "go.etcd.io/raft/v3/raftpb"

// catchUpGate delays the responses of a follower that is behind, because Raft answers each with a
// window of further entries. It waits until those entries can be read without waiting for the disk, and
// until the follower has applied the earlier ones.
//
// To Raft that is a network delay, or the loss of a response that a later one replaces. An
// acknowledgement is held only if its entries are committed already, so its delivery commits nothing.
type catchUpGate struct {
	logPrefetcher
	// held is the latest delayed response, or nil. Raft answers it with the entries above heldIndex.
	held      *raftpb.Message
	heldIndex uint64
}

// holdResponse reports whether it has taken a MsgAppResp or MsgHeartbeatResp from the caller.
func (g *catchUpGate) holdResponse(response *raftpb.Message, matchIndex, commitIndex uint64) bool {
	index := response.GetIndex()
	switch {
	case response.GetType() == raftpb.MsgHeartbeatResp && g.held != nil:
		return true
	case response.GetType() == raftpb.MsgHeartbeatResp:
		index = matchIndex
	case response.GetReject():
		index = response.GetRejectHint()
	}
	g.held = nil
	if index == 0 || index >= commitIndex || index < g.log.baseIndex || g.log.countBytesAfter(index) <= 2*g.getWindowBytes() {
		return false
	}
	g.held, g.heldIndex = response, index
	return true
}

// releaseResponse returns the held response once it is due, and otherwise nil.
func (g *catchUpGate) releaseResponse(hasApplyBacklog, isUrgent bool) *raftpb.Message {
	if g.held == nil {
		return nil
	}
	if !g.prefetchEntries(g.heldIndex) || hasApplyBacklog && !isUrgent {
		return nil
	}
	response := g.held
	g.held = nil
	return response
}
