package simcluster

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// segmentEntryCount is the granularity of truncation.
const segmentEntryCount = 4

type logEntry struct {
	term uint64
	data []byte
}

// logContent is the content of a log after some prefix of its operations.
type logContent struct {
	state      []byte
	firstIndex uint64
	entries    []logEntry
	// frame counts the state records, one of which ends each write.
	frame rejoin.Frame
}

func (l logContent) clone() logContent {
	l.entries = slices.Clone(l.entries)
	return l
}

type operationKind uint8

const (
	operationAppend operationKind = iota
	operationSaveState
	operationReset
	operationTruncate
)

type logOperation struct {
	kind        operationKind
	index, term uint64
	data        []byte
	// isSuperseded is true for an entry that the node appended after a later instance took over.
	isSuperseded bool
}

func (l *logContent) applyOperation(operation logOperation) {
	switch operation.kind {
	case operationAppend:
		if len(l.entries) == 0 {
			l.firstIndex = operation.index
		}
		if operation.index < l.firstIndex || operation.index > l.firstIndex+uint64(len(l.entries)) {
			panic(fmt.Sprintf("append index %d to a log of %d entries from index %d", operation.index, len(l.entries), l.firstIndex))
		}
		l.entries = append(l.entries[:operation.index-l.firstIndex], logEntry{operation.term, operation.data})
	case operationSaveState:
		l.state = operation.data
		l.frame.Number++
	case operationReset:
		l.entries = nil
	case operationTruncate:
		for len(l.entries) > 0 && l.firstIndex <= operation.index/segmentEntryCount*segmentEntryCount {
			l.firstIndex, l.entries = l.firstIndex+1, l.entries[1:]
		}
	}
}

// simulatedLog implements eventloop.Log. It runs one sync at a time.
type simulatedLog struct {
	node *Node
	// current is durable with the unsynced operations applied.
	current, durable logContent
	unsynced         []logOperation
	// requestedSequence is that of the last Sync, or 0 if its sync has begun. It covers the first
	// requestedCount unsynced operations.
	requestedSequence uint64
	requestedCount    int
	isPrefetching     bool
	// prefetchedFirst and prefetchedLast bound the latest consecutive entries that were prefetched.
	prefetchedFirst, prefetchedLast uint64
	blockingReadCount               int
	// isSyncing is true from Submit until Poll returns completedSequence.
	isSyncing         bool
	completedSequence uint64
}

func (l *simulatedLog) addOperation(operation logOperation) {
	l.current.applyOperation(operation)
	l.unsynced = append(l.unsynced, operation)
}

func (l *simulatedLog) Append(index, term uint64, data []byte) {
	l.addOperation(logOperation{kind: operationAppend, index: index, term: term, data: data, isSuperseded: l.node.isSuperseded()})
}

func (l *simulatedLog) SaveState(state []byte) {
	l.addOperation(logOperation{kind: operationSaveState, data: bytes.Clone(state)})
}

func (l *simulatedLog) Reset() { l.addOperation(logOperation{kind: operationReset}) }

func (l *simulatedLog) Truncate(index uint64) {
	l.addOperation(logOperation{kind: operationTruncate, index: index})
}

// RewriteStateRecord replaces the last state record in the log of a stopped node with the result of rewrite.
// The next start may count its data as lost.
func (n *Node) RewriteStateRecord(rewrite func(state []byte) []byte) {
	n.log.persistOperations(len(n.log.unsynced))
	n.log.current.state = rewrite(n.log.current.state)
	n.log.durable.state, n.hasLostData = n.log.current.state, true
}

// CountBlockingLogReads returns how many entries the process has read from its log without a prefetch.
func (n *Node) CountBlockingLogReads() int { return n.log.blockingReadCount }

func (l *simulatedLog) Read(index uint64) []byte {
	if index < l.prefetchedFirst || index > l.prefetchedLast {
		l.blockingReadCount++
	}
	return l.current.entries[index-l.current.firstIndex].data
}

func (l *simulatedLog) Prefetch(first, last uint64) {
	node := l.node
	if end := l.current.firstIndex + uint64(len(l.current.entries)); l.isPrefetching || first < l.current.firstIndex || first > last || last >= end {
		node.cluster.Fail(fmt.Errorf("node %v prefetches the entries %d to %d, expected %d to %d and no prefetch in progress", node.Address, first, last, l.current.firstIndex, end-1))
	}
	l.isPrefetching = true
	node.scheduleDiskWork(node.cluster.config.ReadLatency, func() {
		node.receiveInput(func() {
			if first != l.prefetchedLast+1 {
				l.prefetchedFirst = first
			}
			l.isPrefetching, l.prefetchedLast = false, last
		})
	})
}

func (l *simulatedLog) IsPrefetching() bool { return l.isPrefetching }

func (l *simulatedLog) Sync(sequence uint64) {
	l.requestedSequence, l.requestedCount = sequence, len(l.unsynced)
}

func (l *simulatedLog) Submit() {
	if l.isSyncing || l.requestedSequence == 0 {
		return
	}
	node, sequence, count := l.node, l.requestedSequence, l.requestedCount
	l.isSyncing, l.requestedSequence = true, 0
	node.scheduleDiskWork(node.cluster.config.SyncLatency, func() {
		l.persistOperations(count)
		l.requestedCount -= count
		node.saveMachineRecord(sequence, func() {
			l.completedSequence = sequence
			node.Wake()
		})
	})
}

func (l *simulatedLog) Poll() (sequence uint64, err error) {
	if sequence = l.completedSequence; sequence != 0 {
		l.isSyncing, l.completedSequence = false, 0
	}
	return sequence, nil
}

func (l *simulatedLog) persistOperations(count int) {
	for _, operation := range l.unsynced[:count] {
		l.durable.applyOperation(operation)
		if operation.kind == operationAppend && !operation.isSuperseded {
			l.node.monitor.recordSync(l.node.Address.GetReplica(), operation.index, operation.data)
		}
	}
	l.unsynced = slices.Delete(l.unsynced, 0, count)
	l.node.checkExclusion()
}

// discardUnsynced keeps the first keptCount unsynced operations. They stay unsynced, as in a page cache.
func (l *simulatedLog) discardUnsynced(keptCount int) {
	kept := l.unsynced[:keptCount]
	*l = simulatedLog{node: l.node, durable: l.durable, current: l.durable.clone()}
	for _, operation := range kept {
		l.addOperation(operation)
	}
}

func (l *simulatedLog) getRecovered() replica.Recovered {
	recovered := replica.Recovered{State: l.current.state, FirstIndex: l.current.firstIndex, AcceptedEpoch: l.node.record.acceptedEpoch}
	for _, entry := range l.current.entries {
		recovered.Entries = append(recovered.Entries, replica.EntryHeader{Term: entry.term, Size: len(entry.data)})
	}
	return recovered
}

// scheduleDiskWork calls complete after about latency, unless the process stops first. A stalled
// disk postpones it.
func (n *Node) scheduleDiskWork(latency time.Duration, complete func()) {
	startCount := n.startCount
	n.cluster.ScheduleAction(n.cluster.drawLatency(latency)+n.syncDelay, func() {
		switch {
		case !n.IsRunning() || n.startCount != startCount:
		case n.isDiskStalled:
			n.stalledCompletions = append(n.stalledCompletions, complete)
		default:
			complete()
		}
	})
}

// SetSyncDelay adds delay to every sync and checkpoint that begins from now on.
func (n *Node) SetSyncDelay(delay time.Duration) { n.syncDelay = delay }

// SetDiskFull stalls the disk, and tells the replica that it is full.
func (n *Node) SetDiskFull(isFull bool) {
	n.SetDiskStalled(isFull)
	n.isDiskFull = isFull
}

// SetDiskStalled keeps syncs and checkpoints from completing.
func (n *Node) SetDiskStalled(isStalled bool) {
	if isStalled != n.isDiskStalled {
		n.cluster.Logf("%v disk stalled: %t", n.Address, isStalled)
	}
	n.isDiskStalled = isStalled
	if !isStalled {
		n.isDiskFull = false
		for _, complete := range n.stalledCompletions {
			complete()
		}
		n.stalledCompletions = nil
	}
}
