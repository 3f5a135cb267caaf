// Package replica is one member of a shard's Raft group: elections, replication, log application,
// checkpoints, snapshots, and the handshake that makes a restart with an old or empty disk safe.
//
// It is deterministic, and has no goroutines, clock or I/O of its own. One goroutine passes it
// messages and sync completions, and then calls Advance. An entry reaches Engine.Apply only after
// two replicas have synced it, and stays committed while at most one replica at a time has lost
// synced data and not yet caught up. No guarantee depends on time.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// ErrCorrupt is wrapped by the errors of New that report undecodable stored data.
var ErrCorrupt = errors.New("replica state is corrupt")

// never is the deadline of a timer that is not armed.
const never = time.Duration(math.MaxInt64)

// Replica is one member of a Raft group. It is not safe for concurrent use.
type Replica struct {
	address wire.Address
	self    int
	options Options
	random  *rand.Rand
	logger  *slog.Logger
	store   rowstore.Store
	engine  Engine
	sender  wire.Sender
	// now is the time passed to the call in progress.
	now time.Duration
	// buffer is scratch space for encoding.
	buffer []byte

	state  durableState
	log    entryLog
	writer logWriter
	// Exactly one of handshake and raft is not nil.
	handshake *handshake
	raft      *raft.RawNode

	role   raft.StateType
	leader int
	// leadership is nil unless role is raft.StateLeader.
	leadership *leadership
	election   electionTimer
	// applied is the position of the last entry that the engine has seen.
	applied position
	// published is what Engine.SetLeader was last told.
	published leaderView
	// retainIndex is the highest index that the leader knows all replicas to have.
	retainIndex uint64

	checkpoint       checkpointSchedule
	incomingSnapshot *incomingSnapshot
	// blockedShards are those for which this replica gave up leadership, until they answer a ping.
	blockedShards []keyspace.ShardID
	nextPingTime  time.Duration

	proposalInterval      time.Duration
	isWarm, isHandingOver bool
	counters              Counters
}

// New returns a replica that continues from config.Recovered and the checkpoint of config.Store.
func New(now time.Duration, config Config) (*Replica, error) {
	state, err := decodeState(config.Recovered.State)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	checkpoint := config.Store.GetCheckpoint()
	if err := config.Engine.Restore(checkpoint.Metadata); err != nil {
		return nil, fmt.Errorf("%w: restore checkpoint at index %d: %w", ErrCorrupt, checkpoint.Index, err)
	}
	r := &Replica{
		address: config.Self, self: config.Self.GetReplica(), options: config.Options.applyDefaults(),
		random: rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		store:  config.Store, engine: config.Engine, sender: config.Sender, now: now,
		state: state, writer: logWriter{markerFile: config.Marker},
		leader: wire.NoLeader, published: leaderView{leader: wire.NoLeader},
		applied:    position{term: checkpoint.Term, index: checkpoint.Index},
		checkpoint: checkpointSchedule{deadline: never}, isWarm: true,
	}
	r.log = recoverEntryLog(config.Log, &config.Recovered, r.applied)
	r.writer.syncedIndex = r.log.getLastIndex()
	r.state.isInitialized = state.isInitialized || config.Recovered.IsInitialized
	r.start(decodeMarker(config.Recovered.Marker))
	return r, nil
}

// start trusts the disk if marker proves that it lost nothing, and starts a handshake otherwise.
func (r *Replica) start(marker restartMarker) {
	last := r.log.getLastPosition()
	// A commit index beyond the log means that the store is older than the log.
	isTrusted := marker.isSatisfiedBy(&r.state, r.self) && r.state.commit <= last.index
	r.state.commit = max(r.applied.index, min(r.state.commit, last.index))
	if last.term > r.state.term {
		r.state.raiseTerm(last.term, r.self)
	}
	if !isTrusted {
		r.state.sequence = 0
		r.startHandshake()
		return
	}
	marker.startCount++
	r.storeMarker(marker)
	r.state.sequence = marker.startCount << sequenceBitsPerStart
	r.startRaft()
}

// HandleMessage handles any message that the node receives. It passes those of other packages to
// the engine, and ignores malformed ones. The payload need only be valid during the call.
func (r *Replica) HandleMessage(now time.Duration, from wire.Address, payload []byte) {
	r.now = now
	if len(payload) == 0 {
		return
	}
	kind := wire.Kind(payload[0])
	if kind >= wire.FirstShardKind {
		r.engine.HandleMessage(now, from, payload)
		return
	}
	reader := codec.NewReader(payload[1:])
	switch {
	case from.IsClient():
	case kind == kindPing:
		r.handlePing(from)
	case kind == kindPong:
		r.handlePong(from.GetShard(), reachedLeader)
	case kind == kindFollowerPong:
		r.handlePong(from.GetShard(), reachedFollower)
	case !r.isPeer(from):
	case kind == kindHandshake:
		r.handleHandshake(from.GetReplica(), &reader)
	default:
		r.handleFencedMessage(from.GetReplica(), kind, &reader)
	}
}

func (r *Replica) handleFencedMessage(from int, kind wire.Kind, reader *codec.Reader) {
	if r.raft == nil {
		return
	}
	header := readHeader(reader)
	if !r.checkIncarnations(from, &header) {
		return
	}
	if r.leadership != nil {
		r.leadership.getFollower(from).recordResponse(r.now, &header)
	}
	switch kind {
	case kindRaft:
		if message, err := decodeRaftMessage(reader.ReadRest(), from, r.self); err == nil {
			r.handleRaftMessage(from, &header, message)
		}
	case kindResignation:
		if reader.ReadUint() == r.state.term {
			r.suspectLeader(from)
		}
	case kindSnapshotChunk:
		r.handleSnapshotChunk(from, reader)
	case kindSnapshotAck:
		r.handleSnapshotAck(from, reader)
	case kindProbeRequest:
		r.handleProbeRequest(reader)
	case kindProbeSuccess:
		r.handleProbeSuccess(from, reader)
	default:
	}
}

// HandleDisconnect reports that the connection to peer broke, so that messages may be lost.
func (r *Replica) HandleDisconnect(now time.Duration, peer wire.Address) {
	r.now = now
	switch {
	case !r.isPeer(peer):
		r.engine.HandleDisconnect(now, peer)
	case r.leadership != nil:
		r.resetReplication(r.leadership.getFollower(peer.GetReplica()))
	case r.raft != nil:
		r.suspectLeader(peer.GetReplica())
	}
}

// Advance does all pending work, and returns the time by which it must be called again. It must
// also be called after the other methods, and after the store has finished background work.
func (r *Replica) Advance(now time.Duration) (next time.Duration) {
	r.now = now
	r.processReady()
	next = r.advanceIncomingSnapshot()
	next = min(next, r.applyCommitted(), r.engine.Advance(now))
	switch {
	case r.handshake != nil:
		next = min(next, r.advanceHandshake())
	case r.leadership != nil:
		next = min(next, r.advanceLeadership())
	default:
		next = min(next, r.advanceElection())
	}
	r.pingBlockedShards()
	r.processReady()
	if r.leadership != nil {
		next = min(next, r.flushLazyAppends())
	}
	return min(next, r.advanceCheckpoint())
}

// Close releases the snapshots in progress. No other method may be called afterwards.
func (r *Replica) Close() {
	r.endLeadership()
	r.abortIncomingSnapshot()
}

func (r *Replica) isPeer(address wire.Address) bool {
	return !address.IsClient() && address.GetShard() == r.address.GetShard() && address != r.address
}

// getPeers returns the other two replicas, in the order in which they follow this one.
func (r *Replica) getPeers() [2]int {
	return [2]int{(r.self + 1) % keyspace.ReplicaCount, (r.self + 2) % keyspace.ReplicaCount}
}

// beginMessage returns the scratch buffer, filled with kind and a header.
func (r *Replica) beginMessage(kind wire.Kind, to int) []byte {
	canLead := r.canLead()
	header := header{
		senderIncarnation:   r.state.incarnations[r.self].number,
		receiverIncarnation: r.state.incarnations[to].number,
		retainIndex:         r.retainIndex,
		syncLatency:         r.writer.getSyncLatency(r.now),
		canLead:             canLead,
		prefersToLead:       canLead && r.prefersToLead(),
		timeoutExtension:    r.getTimeoutExtension(),
	}
	return header.appendTo(append(r.buffer[:0], byte(kind)))
}

// maxScratchBytes is the largest scratch buffer that is kept between messages.
const maxScratchBytes = 1 << 20

// send sends payload to a peer, and keeps its memory as the scratch buffer.
func (r *Replica) send(to int, payload []byte) {
	r.sender.Send(wire.GetNodeAddress(r.address.GetShard(), to), payload)
	if cap(payload) > cap(r.buffer) && cap(payload) <= maxScratchBytes {
		r.buffer = payload
	}
}

// drawDuration returns a random duration in [0, limit].
func (r *Replica) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) + 1))
}
