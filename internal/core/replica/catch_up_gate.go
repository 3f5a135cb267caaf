package replica

import "go.etcd.io/raft/v3/raftpb"

// prefetchWindowFactor multiplies Raft's window of unacknowledged bytes to give the size of a prefetch.
const prefetchWindowFactor = 8

// catchUpGate delays the responses of a follower that is behind, because Raft answers each with a
// window of further entries. It waits until those entries can be read without waiting for the disk, and
// until the follower has applied the earlier ones.
//
// To Raft that is a network delay, or the loss of a response that a later one replaces. An
// acknowledgement is held only if its entries are committed already, so its delivery commits nothing.
type catchUpGate struct {
	*environment
	log    *entryLog
	writer *logWriter
	// held is the latest delayed response, or nil. Raft answers it with the entries above heldIndex.
	held      *raftpb.Message
	heldIndex uint64
	// The entries above startIndex are prefetched up to readyIndex, and requested up to requestedIndex.
	startIndex, readyIndex, requestedIndex uint64
}

func (g *catchUpGate) getWindowBytes() int { return inflightMessageFactor * g.options.MessageBytes }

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
	if isPrefetched := g.prefetchEntries(); !isUrgent && (!isPrefetched || hasApplyBacklog) {
		return nil
	}
	response := g.held
	g.held = nil
	return response
}

// prefetchEntries reads ahead of heldIndex, and reports whether the next window is in memory.
func (g *catchUpGate) prefetchEntries() (isPrefetched bool) {
	log, index := g.log, g.heldIndex
	if index >= log.evictedIndex || index < log.baseIndex {
		return true
	}
	if index < g.startIndex || index > g.requestedIndex {
		g.startIndex, g.readyIndex, g.requestedIndex = index, index, index
	}
	if !log.file.IsPrefetching() {
		g.readyIndex = g.requestedIndex
		if prefetchBytes := prefetchWindowFactor * g.getWindowBytes(); g.requestedIndex < min(log.findIndexAfter(index, prefetchBytes/2), log.evictedIndex) {
			g.requestedIndex = min(log.findIndexAfter(index, prefetchBytes), g.writer.syncedIndex)
			log.file.Prefetch(g.readyIndex+1, g.requestedIndex)
		}
	}
	// The last message of a window can exceed it.
	return g.readyIndex >= min(log.findIndexAfter(index, g.getWindowBytes()+g.options.MessageBytes), log.evictedIndex)
}
