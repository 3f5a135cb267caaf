package simcluster

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
)

// nodeHandler runs the event loop of one start of a node, and waits as the loop specifies.
type nodeHandler struct {
	node      *Node
	loop      *eventloop.Loop
	transport simulatedTransport
	store     simulatedStore
	// wait is the last result of the loop's Advance.
	wait eventloop.Wait
	// queuedInputs arrived before wait.PauseEnd.
	queuedInputs []func()
}

func (h *nodeHandler) HandleMessage(from wire.Address, payload []byte) {
	if h.transport.isUrgent(from) {
		h.endCommitWait()
	}
	if h.drainInputs() {
		h.loop.HandleMessage(from, payload)
		return
	}
	queuedPayload := bytes.Clone(payload)
	h.queuedInputs = append(h.queuedInputs, func() {
		h.loop.HandleMessage(from, queuedPayload)
		clear(queuedPayload)
	})
}

func (h *nodeHandler) HandleDisconnect(peer wire.Address) {
	h.queuedInputs = append(h.queuedInputs, func() { h.loop.HandleDisconnect(peer) })
	h.drainInputs()
}

func (h *nodeHandler) endCommitWait() {
	if h.wait.IsForCommit {
		h.wait.PauseEnd = 0
	}
}

// drainInputs passes queuedInputs to the loop if its pause has ended, and reports whether it has.
func (h *nodeHandler) drainInputs() (hasPauseEnded bool) {
	if h.node.GetClock() < h.wait.PauseEnd {
		return false
	}
	for _, input := range h.queuedInputs {
		input()
	}
	h.queuedInputs = nil
	return true
}

func (h *nodeHandler) Advance() (next time.Duration) {
	if !h.drainInputs() {
		return h.wait.PauseEnd
	}
	node := h.node
	var err error
	h.wait, err = h.loop.Advance()
	if err = errors.Join(err, node.Replica.CheckInvariants(), node.Engine.CheckInvariants()); err != nil {
		node.cluster.Fail(fmt.Errorf("invariant of node %v: %w", node.Address, err))
	}
	node.trackRejoin()
	node.trackTakeover()
	h.store.scheduleCheckpoint()
	return max(h.wait.PauseEnd, h.wait.Deadline)
}

// simulatedTransport implements eventloop.Transport. A flush moves messages to the outbox of sender.
type simulatedTransport struct {
	sender    *process
	unflushed []*Message
}

func (t *simulatedTransport) Send(to wire.Address, payload []byte) {
	t.unflushed = append(t.unflushed, t.sender.newMessage(to, payload))
}

// GetUnsentBytes returns 0, because a simulated connection accepts every message.
func (*simulatedTransport) GetUnsentBytes(wire.Address) int { return 0 }

func (t *simulatedTransport) GetRole(client wire.Address) wire.Role {
	return t.sender.cluster.clients[client-wire.FirstClientAddress].Role
}

func (t *simulatedTransport) Flush() {
	t.sender.outbox, t.unflushed = append(t.sender.outbox, t.unflushed...), t.unflushed[:0]
}

func (t *simulatedTransport) FlushUrgent() {
	t.unflushed = slices.DeleteFunc(t.unflushed, func(message *Message) bool {
		isUrgent := t.isUrgent(message.To)
		if isUrgent {
			t.sender.outbox = append(t.sender.outbox, message)
		}
		return isUrgent
	})
}

// isUrgent reports whether peer is a replica of the sender's shard.
func (t *simulatedTransport) isUrgent(peer wire.Address) bool {
	return !peer.IsClient() && peer.GetShard() == t.sender.Address.GetShard()
}

// simulatedStore implements eventloop.Store.
type simulatedStore struct {
	*storage.MemoryStore
	node *Node
	// warmupEnd and warmupCheckTime are on the cluster's clock.
	warmupEnd, warmupCheckTime time.Duration
	isWarmupPaused             bool

	isCheckpointScheduled, isCheckpointWritten bool
}

// evictionInterval is the time in which a hundredth of the keys leave the cache, and as many enter it.
const evictionInterval = time.Millisecond

func newSimulatedStore(node *Node) simulatedStore {
	config := &node.cluster.config
	node.Store.Disk = storage.MemoryDisk{
		MaxPageRowCount: config.MaxPageRowCount,
		// The uncached keys change over time, as evictions change them.
		IsCached: func(key string) bool {
			return (xxhash.Sum64String(key)+uint64(node.cluster.now/evictionInterval))%100 >= uint64(config.UncachedPercent)
		},
		OnBlockingGet: func(key string) { panic(fmt.Sprintf("the event loop waited for the disk to read %q", key)) },
		ScheduleRead: func(complete func()) {
			node.scheduleDiskWork(config.ReadLatency, func() { node.receiveInput(complete) })
		},
	}
	return simulatedStore{MemoryStore: node.Store, node: node, warmupEnd: node.cluster.now + node.WarmupDuration}
}

func (s *simulatedStore) IsWarm() bool { return s.node.cluster.now >= s.warmupEnd }

// SetWarmupPaused is called at intervals, and does not count the one that has just ended if it was paused.
func (s *simulatedStore) SetWarmupPaused(isPaused bool) {
	now := s.node.cluster.now
	if s.isWarmupPaused && s.warmupCheckTime < s.warmupEnd {
		s.warmupEnd += now - s.warmupCheckTime
	}
	s.isWarmupPaused, s.warmupCheckTime = isPaused, now
}

func (s *simulatedStore) Poll() {
	if s.isCheckpointWritten {
		s.isCheckpointScheduled, s.isCheckpointWritten = false, false
		s.CompleteCheckpoint()
	}
	s.MemoryStore.Poll()
}

// scheduleCheckpoint starts the disk work of a checkpoint that has begun.
func (s *simulatedStore) scheduleCheckpoint() {
	if s.IsCheckpointing() && !s.isCheckpointScheduled {
		s.isCheckpointScheduled = true
		s.node.scheduleDiskWork(s.node.cluster.config.CheckpointLatency, func() {
			s.node.receiveInput(func() { s.isCheckpointWritten = true })
		})
	}
}
