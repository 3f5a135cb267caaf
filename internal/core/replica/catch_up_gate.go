package replica

import "go.etcd.io/raft/v3/raftpb"

// catchUpGate delays the responses of a follower that is behind, because Raft answers each with a
// window of further entries. It waits until those entries can be read without waiting for the disk, and
// until the follower has applied the earlier ones.
//
// To Raft that is a network delay, or the loss of a response that a later one replaces. An
// acknowledgement is deferred only if its entries are committed already, so its delivery commits nothing.
type catchUpGate struct {
	logPrefetcher
	// deferred is the latest delayed response, or nil. Raft answers it with the entries above deferredIndex.
	deferred      *raftpb.Message
	deferredIndex uint64
}

// deferResponse reports whether it has taken a MsgAppResp or MsgHeartbeatResp from the caller.
func (g *catchUpGate) deferResponse(response *raftpb.Message, matchIndex, commitIndex uint64) bool {
	index := response.GetIndex()
	switch {
	case response.GetType() == raftpb.MsgHeartbeatResp && g.deferred != nil:
		return true
	case response.GetType() == raftpb.MsgHeartbeatResp:
		index = matchIndex
	case response.GetReject():
		index = response.GetRejectHint()
	}
	g.deferred = nil
	if index == 0 || index >= commitIndex || index < g.log.baseIndex || g.log.countBytesAfter(index) <= 2*g.getWindowBytes() {
		return false
	}
	g.deferred, g.deferredIndex = response, index
	return true
}

// releaseResponse returns the deferred response once it is due, and otherwise nil.
func (g *catchUpGate) releaseResponse(hasApplyBacklog, isUrgent bool) *raftpb.Message {
	if g.deferred == nil {
		return nil
	}
	if !g.prefetchEntries(g.deferredIndex) || hasApplyBacklog && !isUrgent {
		return nil
	}
	response := g.deferred
	g.deferred = nil
	return response
}
