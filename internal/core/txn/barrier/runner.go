package barrier

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// minBarrierInterval separates the starts of two barriers on a fast network.
	minBarrierInterval = 8 * time.Millisecond
	// maxRunningCount allows one barrier in each round, and one that waits for a slow confirmation.
	maxRunningCount = 4
	// maxBarrierHashCount limits the keys of one barrier, and maxQueuedHashCount those of all waiting requests.
	maxBarrierHashCount = 2 * kv.MaxOperationCount
	maxQueuedHashCount  = 8 * maxBarrierHashCount
)

// Runner answers each wire.BarrierRequest and wire.RestorePointRequest on the leader of wire.BarrierShard. A barrier serves all the
// requests that arrived before it began, and begins once its predecessor is armed. So a decision is deferred only for a round trip between leaders, whatever
// clients do, and the cost of barriers does not grow with the number of clients.
type Runner struct {
	*env.Environment
	peers *peer.Table
	table *Table

	// queue has the requests for later barriers, with queuedHashCount hashes.
	queue           []barrierRequest
	queuedHashCount int
	// running is in the order of the barriers' sequences.
	running       []*runningBarrier
	lastSequence  uint64
	nextStartTime time.Duration
}

type barrierRequest struct {
	owner lock.Owner
	// previewID is the ID of a preview that waits for the timestamp, if hasPreview.
	previewID       uint64
	hasPreview      bool
	replyTo         env.ReplyAddress
	coversAllKeys   bool
	keyHashes       []uint64
	deferralTimeout time.Duration
}

type runningBarrier struct {
	requests []barrierRequest
	// message is the request of the current round.
	message protocol.BarrierMessage
	shards  []shardProgress
	// pendingCount is the number of shards with isPending.
	pendingCount int
	// highestThreshold is that of the replies to protocol.RoundArm.
	highestThreshold uint64
}

type shardProgress struct {
	isPending, isResent bool
	sendTime            time.Duration
	// term is that of the reply to protocol.RoundArm.
	term uint64
}

// NewRunner returns an idle Runner.
func NewRunner(e *env.Environment, peers *peer.Table, table *Table) *Runner {
	return &Runner{Environment: e, peers: peers, table: table}
}

// HandleRead queues request for the next barrier, unless it is a preview.
func (r *Runner) HandleRead(request *env.Request, keyHashes []uint64) {
	switch {
	case len(keyHashes) == 0:
		r.handlePreview(request)
	case r.Options.DisableBarrierReads || r.queuedHashCount+len(keyHashes) > maxQueuedHashCount:
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
	default:
		r.queueRequest(barrierRequest{owner: request.Owner, replyTo: request.ReplyTo, keyHashes: keyHashes})
	}
}

// handlePreview searches only the latest requests, because a preview follows its request at once.
func (r *Runner) handlePreview(preview *env.Request) {
	const maxSearchCount = 64
	requests := r.queue
	if len(requests) == 0 && r.isArming() {
		requests = r.running[len(r.running)-1].requests
	}
	for index := len(requests) - 1; index >= max(len(requests)-maxSearchCount, 0); index-- {
		if request := &requests[index]; request.owner == preview.Owner && request.replyTo.Client == preview.ReplyTo.Client && !request.hasPreview {
			request.previewID, request.hasPreview = preview.ReplyTo.RequestID, true
			return
		}
	}
	r.SendRefusal(preview.ReplyTo, kv.RefusalConflict, 0)
}

// answerPreviews omits those of restore points unless includesRestorePoints.
func (r *Runner) answerPreviews(requests []barrierRequest, includesRestorePoints bool, response *wire.Response) {
	for index := range requests {
		if request := &requests[index]; request.hasPreview && (includesRestorePoints || !request.coversAllKeys) {
			replyTo := request.replyTo
			replyTo.Method, replyTo.RequestID, request.hasPreview = wire.MethodBarrier, request.previewID, false
			r.SendResponse(replyTo, response)
		}
	}
}

func (r *Runner) refusePreviews(requests []barrierRequest) {
	r.answerPreviews(requests, true, &wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: kv.RefusalConflict}})
}

// HandleRestorePoint queues request for the next barrier. Readers cannot cause its refusal.
func (r *Runner) HandleRestorePoint(request *env.Request, body *wire.RestorePointRequest) {
	r.queueRequest(barrierRequest{owner: request.Owner, replyTo: request.ReplyTo, coversAllKeys: true, deferralTimeout: body.DeferralTimeout})
}

func (r *Runner) queueRequest(request barrierRequest) {
	if r.Shard != wire.BarrierShard {
		r.SendWrongShard(request.replyTo)
		return
	}
	r.queue, r.queuedHashCount = append(r.queue, request), r.queuedHashCount+len(request.keyHashes)
}

// HandleMessage handles a protocol.KindBarrier on any leader.
func (r *Runner) HandleMessage(from wire.Address, payload []byte) {
	switch message, err := protocol.DecodeBarrierMessage(payload); {
	case err != nil:
		r.Counters.MalformedMessages++
	case message.IsReply:
		r.peers.RecordLeader(from, message.Term)
		r.peers.RecordReply(from)
		r.handleReply(from, &message)
	default:
		r.table.handleRound(&message, func(reply *protocol.BarrierMessage) { r.SendMessage(from, reply.AppendTo(r.Scratch[:0])) })
	}
}

func (r *Runner) startBarrier() {
	b := &runningBarrier{shards: make([]shardProgress, r.Shards.GetShardCount())}
	r.lastSequence++
	b.message = protocol.BarrierMessage{ID: protocol.NewAttemptID(r.Shard, r.Term, r.lastSequence), Epoch: r.Shards.GetEpoch()}
	message := &b.message
	for len(r.queue) > 0 && len(message.KeyHashes)+len(r.queue[0].keyHashes) <= maxBarrierHashCount {
		request := pool.TakeFirst(&r.queue)
		b.requests, r.queuedHashCount = append(b.requests, request), r.queuedHashCount-len(request.keyHashes)
		message.CoversAllKeys, message.DeferralTimeout = message.CoversAllKeys || request.coversAllKeys, max(message.DeferralTimeout, request.deferralTimeout)
		if len(message.KeyHashes) == 0 || !mutation.IsActive("shared-barrier-covers-one-request") {
			message.KeyHashes = append(message.KeyHashes, request.keyHashes...)
		}
	}
	slices.Sort(message.KeyHashes)
	message.KeyHashes = slices.Compact(message.KeyHashes)
	r.running, r.nextStartTime = append(r.running, b), r.Now+minBarrierInterval
	if len(r.peers.GetUnreachableShards()) > 0 {
		r.finishBarrier(b, kv.RefusalConflict)
		return
	}
	r.startRound(b, protocol.RoundArm)
}

func (r *Runner) startRound(b *runningBarrier, round protocol.BarrierRound) {
	b.message.Round, b.pendingCount = round, len(b.shards)
	for index := range b.shards {
		shard, progress := keyspace.ShardID(index), &b.shards[index]
		if progress.isPending = true; shard != r.Shard {
			r.peers.BeginWork(shard)
			r.sendRequest(b, shard)
		}
	}
	// The reply may start the next round, which changes b.message.
	message := b.message
	r.table.handleRound(&message, func(reply *protocol.BarrierMessage) { r.handleReply(r.Self, reply) })
}

func (r *Runner) sendRequest(b *runningBarrier, shard keyspace.ShardID) {
	b.shards[shard].sendTime = r.Now
	r.SendMessage(r.peers.GetLeader(shard), b.message.AppendTo(r.Scratch[:0]))
}

func (r *Runner) endWait(b *runningBarrier, shard keyspace.ShardID) {
	b.shards[shard].isPending = false
	if b.pendingCount--; shard != r.Shard {
		r.peers.EndWork(shard)
	}
}

// handleReply requires one term for all replies of a shard. Messages may be duplicated, so a later leader
// could accept all three rounds, although the leaders before it have decided without the barrier.
func (r *Runner) handleReply(from wire.Address, reply *protocol.BarrierMessage) {
	index := slices.IndexFunc(r.running, func(b *runningBarrier) bool { return b.message.ID == reply.ID })
	if index < 0 {
		return
	}
	b, shard := r.running[index], from.GetShard()
	if reply.Round != b.message.Round || int(shard) >= len(b.shards) || !b.shards[shard].isPending {
		return
	}
	progress := &b.shards[shard]
	if reply.Round == protocol.RoundArm {
		progress.term, b.highestThreshold = reply.Term, max(b.highestThreshold, reply.Timestamp)
	}
	if len(reply.ShardMap) > 0 {
		r.MergeEncodedShards(reply.ShardMap)
	}
	if reply.IsRefusal || reply.Term != progress.term && !mutation.IsActive("barrier-spans-two-terms") {
		r.abandonBarrier(b)
		return
	}
	switch r.endWait(b, shard); {
	case b.pendingCount > 0:
	case reply.Round == protocol.RoundRelease:
		r.finishBarrier(b, kv.RefusalNone)
	case reply.Round == protocol.RoundAdvance:
		r.answerPreviews(b.requests, true, &wire.Response{Timestamp: b.message.Timestamp})
		r.startRound(b, protocol.RoundRelease)
	default:
		b.message.KeyHashes, b.message.Timestamp = nil, wire.AlignBarrier(b.highestThreshold)
		r.answerPreviews(b.requests, mutation.IsActive("restore-point-ends-before-its-advance"), &wire.Response{Timestamp: b.message.Timestamp})
		r.startRound(b, protocol.RoundAdvance)
	}
}

// abandonBarrier lets the shards resume the decisions that they defer.
func (r *Runner) abandonBarrier(b *runningBarrier) {
	b.message.Round, b.message.KeyHashes = protocol.RoundAbandon, nil
	for index := range b.shards {
		shard := keyspace.ShardID(index)
		if b.shards[index].isPending {
			r.endWait(b, shard)
		}
		if shard != r.Shard {
			r.sendRequest(b, shard)
		}
	}
	r.table.handleRound(&b.message, nil)
	r.finishBarrier(b, kv.RefusalConflict)
}

func (r *Runner) finishBarrier(b *runningBarrier, refusal kv.RefusalReason) {
	r.refusePreviews(b.requests)
	for _, request := range b.requests {
		if refusal == kv.RefusalNone {
			r.SendResponse(request.replyTo, &wire.Response{Timestamp: b.message.Timestamp})
		} else {
			r.SendRefusal(request.replyTo, refusal, 0)
		}
	}
	r.running = slices.DeleteFunc(r.running, func(other *runningBarrier) bool { return other == b })
}

// checkPendingShards repeats a lost protocol.RoundArm once, because it may have gone to a former leader. After any other loss the barrier fails.
func (r *Runner) checkPendingShards(b *runningBarrier) {
	for index := range b.shards {
		shard, progress := keyspace.ShardID(index), &b.shards[index]
		sendTime := progress.sendTime
		if b.message.CoversAllKeys && b.message.Round == protocol.RoundRelease && shard != r.Shard && progress.isPending && r.Shards.HasShard(shard) {
			// The confirmation adds a round trip within the shard. It defers no decision, so a slow shard gets its allowance twice.
			sendTime += r.peers.GetResendTimeout(shard) - peer.ResendInterval
		}
		switch {
		case !progress.isPending || shard == r.Shard:
		case r.peers.GetRefusal(shard) != kv.RefusalNone || !r.Shards.HasShard(shard):
			r.abandonBarrier(b)
			return
		case !r.peers.IsResendDue(shard, sendTime):
		case b.message.Round != protocol.RoundArm || progress.isResent:
			r.abandonBarrier(b)
			return
		default:
			progress.isResent = true
			r.sendRequest(b, shard)
		}
	}
}

// AdvanceRunner ends a barrier that cannot succeed, and starts the next.
func (r *Runner) AdvanceRunner() {
	for _, b := range slices.Backward(r.running) {
		r.checkPendingShards(b)
	}
	if r.GetNextDeadline() <= r.Now {
		r.startBarrier()
	}
}

// IsRunning reports whether a barrier waits for replies, so that AdvanceRunner must be called periodically.
func (r *Runner) IsRunning() bool { return len(r.running) > 0 }

func (r *Runner) isArming() bool {
	return r.IsRunning() && r.running[len(r.running)-1].message.Round == protocol.RoundArm
}

// GetNextDeadline returns the start of the next barrier.
func (r *Runner) GetNextDeadline() time.Duration {
	if len(r.queue) == 0 || r.isArming() || r.IsRunning() && r.lastSequence+1-r.running[0].message.ID.Sequence >= maxRunningCount {
		return env.Never
	}
	return r.nextStartTime
}

// StepDown sends the waiting clients to the next leader.
func (r *Runner) StepDown() {
	for _, b := range r.running {
		r.queue = append(r.queue, b.requests...)
	}
	r.refusePreviews(r.queue)
	for _, request := range r.queue {
		r.SendNotLeader(request.replyTo)
	}
}
