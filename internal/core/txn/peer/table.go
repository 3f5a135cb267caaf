// Package peer tracks the leaders of the other shards, and detects those that do not answer.
package peer

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// overdueAge is the age at which unfinished work with another shard starts a probe of that shard.
	overdueAge = 60 * time.Millisecond
	// probeInterval is the period of pings to a silent shard, and slowProbeInterval that after
	// UnreachableSilence.
	probeInterval     = 40 * time.Millisecond
	slowProbeInterval = 200 * time.Millisecond
	// unavailableSilence is the time without an answer to a probe after which work that needs the
	// shard is refused for a retry.
	unavailableSilence = 100 * time.Millisecond
	// Until failoverSilence, attempts wait for the shard instead. That outlasts the replacement of a busy
	// leader, after which the backoff of so many retries would last as long again.
	failoverSilence = 350 * time.Millisecond
	// UnreachableSilence outlasts an election. After it the refusal is reported to the application.
	UnreachableSilence = 2 * time.Second
	// maxRoundTrip bounds the effect of one slow answer on later failure detection.
	maxRoundTrip = time.Second
	// voteDelayWeight is the inverse weight of a sample in the moving average.
	voteDelayWeight = 32
	// ResendInterval is the period of retransmission to a shard that shows no sign of loss.
	ResendInterval = 500 * time.Millisecond
)

// Table tracks the leader of every other shard, and whether it answers. It affects only where
// and when messages are sent, and which requests are refused early, so a wrong entry costs time.
type Table struct {
	*env.Environment
	// wallClocks has the Unix milliseconds of the last pong from each other replica of this shard.
	wallClocks [keyspace.ReplicaCount]uint64
	shardClock shardClock
	// wallClockOrigin is the wall clock at the monotonic time 0, as of anchorWallClock. It outlives a term.
	wallClockOrigin time.Time
	peers           []peer
	// hasChanged is true if the unfinished work must be checked against the state of the peers.
	hasChanged bool
	// isProbing is true while some shard has not answered a probe.
	isProbing bool
	// voteDelay is the moving average of the time from a prepare to its vote, over all shards.
	// It is forgotten at voteDelayExpiry.
	voteDelay, voteDelayExpiry, minVoteDelay time.Duration
	networkRoundTrip                         time.Duration
	// nextPingAllTime limits the rate of PingAllLeaders.
	nextPingAllTime time.Duration
	notices         leaderNotices
	// termChangeCount is the result of CountTermChanges.
	termChangeCount uint32
}

// NewTable returns a table that assumes each shard's preferred leader.
func NewTable(env *env.Environment) *Table {
	t := &Table{Environment: env}
	t.UpdateShards()
	t.ResetWatches()
	return t
}

// UpdateShards follows a change of the shard count. A removed shard is not probed, and work that needs it is refused for a retry.
func (t *Table) UpdateShards() {
	for shard := keyspace.ShardID(len(t.peers)); int(shard) < t.CountTableShards(); shard++ {
		t.peers = append(t.peers, peer{leader: wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard)), peerWatch: peerWatch{voteLimit: flow.NewPeerLimit()}})
	}
	for index := range t.peers {
		if p, isRemoved := &t.peers[index], index >= t.Shards.GetShardCount(); isRemoved != p.isRemoved {
			if p.isRemoved, p.isProbed, p.replyTime, p.refusal, t.hasChanged = isRemoved, false, t.Now, kv.RefusalNone, true; isRemoved {
				p.refusal = kv.RefusalUnavailable
			}
		}
	}
	t.notices.votes.SetShardCount(t.Shards.GetShardCount())
}

// ResetWatches forgets the outstanding work, which ends with a leader's term.
func (t *Table) ResetWatches() {
	t.isProbing, t.notices.votes = false, health.NewVoteMeter(len(t.peers))
	for index := range t.peers {
		t.peers[index].peerWatch = peerWatch{voteLimit: flow.NewPeerLimit()}
	}
	t.UpdateShards()
}

// HandleDisconnect reports that messages to and from address may have been lost.
func (t *Table) HandleDisconnect(address wire.Address) {
	if shard := address.GetShard(); int(shard) < len(t.peers) && t.peers[shard].leader == address {
		t.recordLoss(&t.peers[shard])
	}
}

// peer is what this replica knows of another shard.
type peer struct {
	leader wire.Address
	term   uint64
	// changeNumber is Table.termChangeCount after the last known change of the shard's leader.
	changeNumber uint32
	// lossTime is the last moment at which messages sent to the shard may have been lost.
	lossTime time.Duration
	// roundTrip is that of the last answered ping. It extends the silence that a distant shard is allowed.
	roundTrip time.Duration
	peerWatch
}

// peerWatch is a leader's failure detector for one shard.
type peerWatch struct {
	// workCount counts the votes, decisions and acknowledgements that the shard has yet to send.
	workCount int
	// replyTime is the later of the start of that work and the last proof that the shard's leader
	// receives our messages. Other traffic from the shard proves nothing under a one-way partition.
	replyTime time.Duration

	// voteLimit counts the prepares that have no answer.
	voteLimit flow.Limit
	voteRate  flow.PeakRate

	isProbed                 bool
	probeStart, nextPingTime time.Duration
	// hasPostponedResend is true if a retransmission became due during the probe.
	hasPostponedResend bool
	// hasFullDisk is true if a replica has reported a full disk during the probe.
	hasFullDisk bool
	// isRemoved is true if the shard is not below the shard count.
	isRemoved bool
	// awaitsFailover is true while the probe has not lasted for failoverSilence.
	awaitsFailover bool
	// refusal is the reason to refuse work that needs the shard, or RefusalNone.
	refusal kv.RefusalReason
}

// PrefetchPeers starts to load the state of all shards into the CPU cache.
func (t *Table) PrefetchPeers() { prefetch.LoadSlice(t.peers) }

// GetLeader returns the last known leader of shard.
func (t *Table) GetLeader(shard keyspace.ShardID) wire.Address { return t.peers[shard].leader }

// GetRefusal returns the reason to refuse work that needs shard, or kv.RefusalNone.
func (t *Table) GetRefusal(shard keyspace.ShardID) kv.RefusalReason {
	return t.peers[shard].refusal
}

// GetClientRefusal is GetRefusal for an attempt, with the cause of the silence if that is known.
func (t *Table) GetClientRefusal(shard keyspace.ShardID) kv.RefusalReason {
	switch p := &t.peers[shard]; {
	case p.refusal == kv.RefusalUnreachable && p.hasFullDisk:
		return kv.RefusalDiskFull
	case p.isProbed && p.awaitsFailover && !mutation.IsActive("refusals-precede-failover"):
		return kv.RefusalNone
	default:
		return p.refusal
	}
}

// BeginWork records that shard owes a vote, decision or acknowledgement.
func (t *Table) BeginWork(shard keyspace.ShardID) {
	w := &t.peers[shard].peerWatch
	if w.workCount++; w.workCount == 1 {
		w.replyTime = t.Now
	}
}

// EndWork follows each BeginWork.
func (t *Table) EndWork(shard keyspace.ShardID) { t.peers[shard].workCount-- }

// GetVoteLimit returns the limit on the prepares that shard has not answered.
func (t *Table) GetVoteLimit(shard keyspace.ShardID) *flow.Limit {
	return &t.peers[shard].voteLimit
}

// GetVoteRate returns the rate at which shard has recently voted.
func (t *Table) GetVoteRate(shard keyspace.ShardID) flow.PeakRate { return t.peers[shard].voteRate }

// IsProbing reports whether some shard has not answered a probe.
func (t *Table) IsProbing() bool { return t.isProbing }

// TakeChange reports whether the state of a peer has changed since the last call. The caller must then check its unfinished work.
func (t *Table) TakeChange() (hasChanged bool) {
	hasChanged, t.hasChanged = t.hasChanged, false
	return hasChanged
}

// GetVoteDelay returns the recent average of the time from a prepare to its vote, or 0.
func (t *Table) GetVoteDelay() time.Duration { return t.voteDelay }

// SetNetworkRoundTrip sets the round trip of the best link between this shard's replicas, which no load affects.
func (t *Table) SetNetworkRoundTrip(roundTrip time.Duration) { t.networkRoundTrip = roundTrip }

// GetNetworkRoundTrip returns the last argument of SetNetworkRoundTrip.
func (t *Table) GetNetworkRoundTrip() time.Duration { return t.networkRoundTrip }

// SetMinVoteDelay sets the least vote delay that timeouts allow for.
func (t *Table) SetMinVoteDelay(delay time.Duration) { t.minVoteDelay = delay }

// GetWallClocks returns the Unix milliseconds of the last pong from each other replica of this shard, or 0.
func (t *Table) GetWallClocks() [keyspace.ReplicaCount]uint64 { return t.wallClocks }

// ClearWallClocks discards the samples of GetWallClocks and GetShardTime.
func (t *Table) ClearWallClocks() {
	clear(t.wallClocks[:])
	t.shardClock = shardClock{startTime: t.Now}
}

// GetResendTimeout returns the time after which a message to shard counts as lost.
func (t *Table) GetResendTimeout(shard keyspace.ShardID) time.Duration {
	return ResendInterval + t.getAllowance(&t.peers[shard])
}

// GetUnreachableShards returns the shards whose leader has stopped answering this leader.
func (t *Table) GetUnreachableShards() []keyspace.ShardID {
	if !t.isProbing {
		return nil
	}
	var shards []keyspace.ShardID
	for index := range t.Shards.GetShardCount() {
		if t.peers[index].refusal != kv.RefusalNone {
			shards = append(shards, keyspace.ShardID(index))
		}
	}
	return shards
}

func getSilenceRefusal(silence time.Duration) kv.RefusalReason {
	switch {
	case silence < unavailableSilence:
		return kv.RefusalNone
	case silence < UnreachableSilence:
		return kv.RefusalUnavailable
	default:
		return kv.RefusalUnreachable
	}
}

func (t *Table) recordLoss(p *peer) { p.lossTime, t.hasChanged = t.Now, true }

// IsResendDue reports whether a message sent at sendTime should be repeated now. During a probe it
// postpones that until the reply.
func (t *Table) IsResendDue(shard keyspace.ShardID, sendTime time.Duration) bool {
	p := &t.peers[shard]
	isDue := t.Now-sendTime >= t.GetResendTimeout(shard) || p.lossTime >= sendTime && t.Now > sendTime
	p.hasPostponedResend = p.hasPostponedResend || isDue && p.isProbed
	return isDue && !p.isProbed
}

// getAllowance returns the time by which every timeout of p is extended. A distant shard, or any
// shard on machines that are short of CPU time, is slow and not dead.
func (t *Table) getAllowance(p *peer) time.Duration {
	return max(2*p.roundTrip, 4*max(t.voteDelay, t.minVoteDelay))
}

// RecordVoteDelay records the time from a prepare to its vote. The vote limit of shard aims for target.
//
// The vote on a resent prepare may answer an earlier copy, so delay is only a lower bound. The limit would take it for the delay without queueing.
func (t *Table) RecordVoteDelay(shard keyspace.ShardID, delay, target time.Duration, isResent bool) {
	if !isResent {
		// A vote needs the prepare's round trip and that of its replication.
		t.peers[shard].voteLimit.RecordNetworkLatency(t.Now, 2*t.networkRoundTrip)
		t.peers[shard].voteLimit.RecordLatency(delay, target)
	}
	t.peers[shard].voteRate.AddEvent(t.Now)
	t.notices.votes.RecordVote(t.Now, int(shard), t.peers[shard].leader.GetReplica(), delay)
	t.Stages.OneVote.RecordDuration(delay)
	t.voteDelayExpiry = t.Now + 2*maxRoundTrip
	t.voteDelay += (min(delay, maxRoundTrip) - t.voteDelay) / voteDelayWeight
}

// RecordLeader records that leader leads its shard in term.
func (t *Table) RecordLeader(leader wire.Address, term uint64) {
	p := &t.peers[leader.GetShard()]
	if term < p.term || term == p.term && leader == p.leader {
		return
	}
	if t.termChangeCount++; p.term != 0 || leader != p.leader {
		t.recordLoss(p)
		p.changeNumber = t.termChangeCount
	}
	p.leader, p.term = leader, term
}

// GetTerm returns the last known term of shard, or 0.
func (t *Table) GetTerm(shard keyspace.ShardID) uint64 { return t.peers[shard].term }

// CountTermChanges returns a number that rises whenever GetTerm changes for any shard.
func (t *Table) CountTermChanges() uint32 { return t.termChangeCount }

// HasChangedLeader reports whether shard has had a new leader since CountTermChanges returned termChangeCount.
func (t *Table) HasChangedLeader(shard keyspace.ShardID, termChangeCount uint32) bool {
	return t.peers[shard].changeNumber > termChangeCount
}

// RecordReply records an answer from a serving leader.
func (t *Table) RecordReply(from wire.Address) {
	p := &t.peers[from.GetShard()]
	if from != p.leader || p.isRemoved {
		return
	}
	if p.refusal != kv.RefusalNone {
		t.recordLoss(p)
	}
	// The next periodic sweep may find the next probe open, and so may every later one.
	t.hasChanged = t.hasChanged || p.hasPostponedResend
	p.replyTime, p.isProbed, p.hasPostponedResend, p.hasFullDisk, p.refusal = t.Now, false, false, false, kv.RefusalNone
}

// SendPong repeats pingTime, which is 0 if the pong answers no ping.
func (t *Table) SendPong(to wire.Address, pingTime, clock uint64) {
	t.sendPong(to, pingTime, clock, false)
}

func (t *Table) sendPong(to wire.Address, pingTime, clock uint64, isAnnouncement bool) {
	t.anchorWallClock()
	message := codec.AppendUint(codec.AppendUint(append(t.Scratch[:0], byte(protocol.KindPong)), pingTime), t.Term)
	message = codec.AppendUint(codec.AppendUint(message, clock), t.GetUnixMilliseconds())
	message = codec.AppendInt(codec.AppendCount(message, t.LeaderReplica-wire.NoLeader), t.notices.ownReport.Jitter.Microseconds())
	message = codec.AppendCount(codec.AppendCount(message, t.notices.ownReport.LateVotePermille), t.notices.ownReport.LeastLateVotePermille)
	message = codec.AppendInt(message, t.notices.ownReport.LeastVoteDelay.Microseconds())
	t.SendMessage(to, codec.AppendFlags(message, t.IsServing, t.IsBlockedByFullDisk, isAnnouncement))
}

// HandlePong returns the sender's clock.
func (t *Table) HandlePong(from wire.Address, r *codec.Reader) uint64 {
	pingTime, term, clock, wallClock := time.Duration(r.ReadUint()), r.ReadUint(), r.ReadUint(), r.ReadUint()
	leaderReplica := r.ReadBounded(keyspace.ReplicaCount) + wire.NoLeader
	report := health.LeaderReport{Jitter: time.Duration(r.ReadInt()) * time.Microsecond, LateVotePermille: r.ReadBounded(1000), LeastLateVotePermille: r.ReadBounded(1000)}
	report.LeastVoteDelay = time.Duration(r.ReadInt()) * time.Microsecond
	var isServing, hasFullDisk, isAnnouncement bool
	r.ReadFlags(&isServing, &hasFullDisk, &isAnnouncement)
	if r.Finish() != nil {
		return 0
	}
	if from.GetShard() == t.Shard {
		t.wallClocks[from.GetReplica()] = wallClock
		t.addClockSample(from.GetReplica(), wallClock, pingTime)
		return 0
	}
	p := &t.peers[from.GetShard()]
	p.hasFullDisk = p.hasFullDisk || hasFullDisk && p.isProbed
	if leaderReplica != wire.NoLeader {
		t.RecordLeader(wire.GetNodeAddress(from.GetShard(), leaderReplica), term)
	}
	switch {
	case !isServing && from == p.leader:
		// The replica has discarded what was sent to it.
		t.recordLoss(p)
	case !isServing:
	case pingTime > 0:
		p.roundTrip = min(max(t.Now-pingTime, 0), maxRoundTrip)
		t.RecordReply(from)
	case !isAnnouncement:
		// This report proves nothing about the messages to its sender.
		t.notices.addReport(receivedReport{report, from.GetReplica(), t.Now})
	case from == p.leader:
		t.recordLoss(p)
		t.RecordReply(from)
		t.notices.hasNewLeader = true
	}
	return clock
}

// WatchPeers probes the shards that owe an answer and have sent none recently. A probe continues
// until it is answered.
func (t *Table) WatchPeers() {
	if t.isProbing = false; t.Now >= t.voteDelayExpiry {
		t.voteDelay = 0
	}
	for index := range t.Shards.GetShardCount() {
		p := &t.peers[index]
		if !p.isProbed && p.workCount > 0 && t.Now-p.replyTime >= overdueAge+t.getAllowance(p) {
			p.isProbed, p.probeStart, p.nextPingTime = true, t.Now, t.Now
		}
		if !p.isProbed {
			continue
		}
		silence := t.Now - p.probeStart - t.getAllowance(p)
		refusal, awaitsFailover := getSilenceRefusal(silence), silence < failoverSilence
		t.isProbing, t.hasChanged = true, t.hasChanged || refusal != p.refusal || p.awaitsFailover && !awaitsFailover
		p.refusal, p.awaitsFailover = refusal, awaitsFailover
		if t.Now >= p.nextPingTime {
			t.sendPings(p)
		}
	}
}

func (t *Table) sendPings(p *peer) {
	p.nextPingTime = t.Now + probeInterval
	if p.refusal == kv.RefusalUnreachable {
		p.nextPingTime = t.Now + slowProbeInterval
	}
	// A ping takes as long as a vote where leaders pause for long.
	p.nextPingTime += 4 * t.minVoteDelay
	for replica := range keyspace.ReplicaCount {
		// The first ping goes to the leader alone, which is usually only busy.
		if to := wire.GetNodeAddress(p.leader.GetShard(), replica); to == p.leader || t.Now > p.probeStart {
			t.SendPing(to)
		}
	}
}

// SendPing asks a replica for its shard's leader and its clocks.
func (t *Table) SendPing(to wire.Address) {
	t.SendMessage(to, codec.AppendUint(append(t.Scratch[:0], byte(protocol.KindPing)), uint64(t.Now)))
}

// PingAllLeaders is PingAllLeadersNow, at most once in slowProbeInterval.
func (t *Table) PingAllLeaders() {
	if t.Now >= t.nextPingAllTime {
		t.PingAllLeadersNow()
	}
}

// PingAllLeadersNow asks every other shard for its clock. It pings all replicas, because the known
// leader may be dead, and without unfinished work no probe finds its successor.
func (t *Table) PingAllLeadersNow() {
	t.nextPingAllTime = t.Now + slowProbeInterval
	for index := range t.Shards.GetShardCount() {
		if keyspace.ShardID(index) != t.Shard {
			for replica := range keyspace.ReplicaCount {
				t.SendPing(wire.GetNodeAddress(keyspace.ShardID(index), replica))
			}
		}
	}
}
