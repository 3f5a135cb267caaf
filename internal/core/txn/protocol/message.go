// Package protocol has the encodings of the transaction layer: the messages between shards, and the records of a
// shard's log. It has no state. Records are part of the stored format, which docs/storage-format.md describes.
package protocol

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The messages between shards. All but ping, pong, the votes, KindGroupAborts and those of feeds and migrations start with an AttemptID. Any of them may be
// lost, duplicated or delayed without harm to safety.
const (
	// KindPing has the sender's time.
	KindPing = wire.FirstShardKind + iota
	// KindPong has the ping's time, the sender's term, clock and wall clock, its shard's leader, its health.LeaderReport,
	// whether the sender serves, whether its disk is full, and whether it has just begun to serve.
	KindPong
	// KindPrepare has the coordinator's clock, the time until the client's deadline, and a branch request.
	KindPrepare
	// KindVote has a list of attempt IDs, each with a length-prefixed vote.
	KindVote
	// KindDecision has the ID of a delivery, and then a list of attempt IDs, each with a length-prefixed
	// DecisionResult that is durable in the coordinator's group.
	KindDecision
	// KindAbort says that the attempt can never commit. It may name an owner whose advisory locks end.
	KindAbort
	// KindAcknowledge says that the participant has durably applied all decisions of a delivery.
	KindAcknowledge
	// KindQuery asks for the result of an attempt, and KindWound also says that an older request waits for it.
	KindQuery
	KindWound
	// KindInquiry asks for the vote on an attempt in recovery. It has the timestamp that every later vote
	// must exceed, and the refusal that the attempt's locks cause meanwhile.
	KindInquiry
	// KindEarlyCommit has the timestamp of a commit in one round, whose KindDecision follows.
	KindEarlyCommit
	// KindAnnouncement has a transaction ID of the receiver's shard, and whether a request with it still waits at the sender.
	KindAnnouncement
	// KindAnnouncementRequest comes from a new leader. The receiver repeats its announcements, and then sends KindAnnouncementEnd.
	KindAnnouncementRequest
	KindAnnouncementEnd
	// KindFeedExpiry has the name and the start of a feed that has durably expired on the sender's shard.
	// KindFeedExpiryAcknowledge repeats both, once the receiver has durably stopped to record that feed.
	KindFeedExpiry
	KindFeedExpiryAcknowledge
	// KindMemberPrepares has the coordinator's clock, and the first prepares of attempts that may become members.
	KindMemberPrepares
	// KindGroupVote has a GroupVote that is durable. KindGroupQuery repeats it, and so asks for the results of its members.
	KindGroupVote
	KindGroupQuery
	// KindGroupCommits has the ID of a delivery, a base timestamp, and a list of MemberCommit that is durable in the coordinator's group.
	KindGroupCommits
	// KindGroupAborts has a list of groups, each with the members that can never commit.
	KindGroupAborts
	// KindSlotPull, KindSlotData and KindSlotOffer have the types of those names, and KindOwnership an OwnershipMessage. They
	// need format.FeatureMigrations.
	KindSlotPull
	KindSlotData
	KindSlotOffer
	KindOwnership
	// KindDeliveryEnd is never sent. In the inbox, it follows the decisions of one delivery.
	KindDeliveryEnd
)

// KindShardMap has a flag that asks for the receiver's map if that differs, and the sender's map. It needs format.FeatureMigrations.
const KindShardMap = wire.KindPathProbe - 1

// TimeoutShift makes the unit of the timeout in a prepare about 17 ms, so that it fits in two bytes.
const TimeoutShift = 24

// VoteKind is a participant's answer to a prepare or inquiry.
type VoteKind uint8

// The kinds of votes.
const (
	// VotePrepared is durable. With a failure, the participant holds locks for a rejection.
	VotePrepared VoteKind = iota
	// VoteFailed reports a failed guard at the vote's timestamp. The participant holds nothing.
	VoteFailed
	// VoteDuplicate carries the recorded outcome, and the participant's clock as its timestamp.
	VoteDuplicate
	VoteRefused
	// VoteRedirect asks to coordinate, because the attempt needs a hot key.
	VoteRedirect
	// VoteAbsent answers an inquiry about an attempt that is not prepared to commit.
	VoteAbsent
	// VoteExpiredID says that the transaction ID has no outcome, and is below the minimum ID time.
	VoteExpiredID
	// VoteBlocked and VoteLoading are not final: the prepare waits for a lock, or long for the disk.
	VoteBlocked
	VoteLoading
	// VoteDeferred is not final either. No guard has failed, but the prepare needs scarce units. The participant
	// keeps nothing, and the coordinator asks again after the other guards.
	VoteDeferred
	// VoteGrouped is final. It asks the transaction to join a return group, and the participant keeps nothing.
	VoteGrouped
	// VoteWrongShard is final. A key of the prepare is elsewhere, or is migrating. It needs format.FeatureMigrations.
	VoteWrongShard
)

// IsFinal reports whether no other vote follows for the same prepare.
func (k VoteKind) IsFinal() bool { return k < VoteBlocked || k >= VoteGrouped }

// CanDecideOutcome reports whether a final answer can follow from a vote of this kind.
func (k VoteKind) CanDecideOutcome() bool {
	return k == VotePrepared || k == VoteFailed || k == VoteDuplicate || k == VoteExpiredID && !mutation.IsActive("expiry-vote-precedes-its-batch")
}

// Vote has the fields that its Kind describes.
type Vote struct {
	Kind      VoteKind
	Timestamp uint64
	Failure   kv.Failure
	// Failures is the lock.Request.Failures of a VoteFailed.
	Failures []kv.Failure
	Refusal  kv.RefusalReason
	Outcome  kv.Outcome
	// AdditionHash is the wire.Response.AdditionHash of a VoteRedirect.
	AdditionHash uint64
	// BlockingKey is the result of lock.Request.FindBlockingKey for a VoteBlocked.
	BlockingKey string
	// ShardMap is the participant's encoded map in a VoteWrongShard.
	ShardMap []byte
	// GroupInterval is that of the return groups for a VoteGrouped: a positive multiple of flow.MinGroupInterval.
	GroupInterval time.Duration
}

// AppendTo appends the vote.
func (v *Vote) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(v.Kind))
	switch v.Kind {
	case VotePrepared, VoteFailed:
		buffer = format.AppendFailure(codec.AppendUint(buffer, v.Timestamp), &v.Failure)
		for index := range v.Failures {
			buffer = format.AppendFailure(buffer, &v.Failures[index])
		}
		return buffer
	case VoteDuplicate:
		return format.AppendOutcome(codec.AppendUint(buffer, v.Timestamp), &v.Outcome)
	case VoteRedirect:
		return codec.AppendUint(buffer, v.AdditionHash)
	case VoteGrouped:
		return append(buffer, byte(v.GroupInterval/flow.MinGroupInterval-1))
	case VoteBlocked:
		return codec.AppendBytes(buffer, v.BlockingKey)
	case VoteWrongShard:
		return codec.AppendBytes(buffer, v.ShardMap)
	default:
		return append(buffer, byte(v.Refusal))
	}
}

// ReadFrom decodes the result of AppendTo.
func (v *Vote) ReadFrom(r *codec.Reader) {
	switch v.Kind = VoteKind(r.ReadBounded(int(VoteWrongShard))); v.Kind {
	case VotePrepared, VoteFailed:
		v.Timestamp, v.Failure = r.ReadUint(), format.ReadFailure(r)
		for v.Kind == VoteFailed && r.HasMore() {
			v.Failures = append(v.Failures, format.ReadFailure(r))
		}
	case VoteDuplicate:
		v.Timestamp = r.ReadUint()
		format.ReadOutcome(r, &v.Outcome)
	case VoteRedirect:
		v.AdditionHash = r.ReadUint()
	case VoteGrouped:
		v.GroupInterval = (time.Duration(r.ReadUint8()) + 1) * flow.MinGroupInterval
	case VoteBlocked:
		v.BlockingKey = r.ReadString()
	case VoteWrongShard:
		v.ShardMap = r.ReadBytes()
	default:
		v.Refusal = kv.RefusalReason(r.ReadUint8())
	}
}

// DecisionResult is what a participant needs to know of a decision.
type DecisionResult struct {
	// Timestamp is above that of every vote that the decision counted.
	Timestamp   uint64
	IsCommitted bool
	// IsImplicit is true for a commit in one round, which is final before its record is durable.
	IsImplicit bool
	// Outcome is the value of the outcome row. It is empty if the coordinator has that row. An escrow block
	// has its usages here.
	Outcome []byte
	// TimeoutStart, in Unix microseconds, is the start of the timeouts of the holds that a commit creates or extends. It is
	// 0 without such holds, and in a decision from before format.Version4.
	TimeoutStart int64
	// VotingDuration accompanies TimeoutStart. It is the coordinator's monotonic time from its first prepare to the decision, or 0 if unknown.
	VotingDuration time.Duration
	// MinAge is the least time that has passed since TimeoutStart. It is not encoded.
	MinAge time.Duration
	// HasCommitRecord is true if this shard has logged a RecordCommit for the decision. It is not encoded.
	HasCommitRecord bool
}

// AppendTo appends the result.
func (d *DecisionResult) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendFlags(codec.AppendUint(buffer, d.Timestamp), d.IsCommitted, d.IsImplicit, d.TimeoutStart != 0, d.VotingDuration != 0), d.Outcome)
	if d.TimeoutStart != 0 {
		buffer = codec.AppendInt(buffer, d.TimeoutStart)
	}
	if d.VotingDuration != 0 {
		buffer = codec.AppendInt(buffer, int64(d.VotingDuration))
	}
	return buffer
}

// ReadFrom decodes the result of AppendTo, whose memory it retains.
func (d *DecisionResult) ReadFrom(r *codec.Reader) {
	d.Timestamp = r.ReadUint()
	var hasTimeoutStart, hasVotingDuration bool
	r.ReadFlags(&d.IsCommitted, &d.IsImplicit, &hasTimeoutStart, &hasVotingDuration)
	if d.Outcome, d.TimeoutStart = r.ReadBytes(), 0; hasTimeoutStart {
		d.TimeoutStart = r.ReadInt()
	}
	if d.VotingDuration = 0; hasVotingDuration {
		d.VotingDuration = time.Duration(r.ReadInt())
	}
}

// AppendListElement appends one element of a KindVote or KindDecision message.
func AppendListElement(message []byte, id AttemptID, body []byte) []byte {
	return codec.AppendBytes(id.AppendTo(message), body)
}

var messageNames = map[wire.Kind]string{
	KindPing: "shard-ping", KindPong: "shard-pong", KindPrepare: "prepare", KindVote: "vote", KindDecision: "decision",
	KindAbort: "abort", KindAcknowledge: "acknowledge", KindQuery: "query", KindWound: "wound", KindInquiry: "inquiry", KindAnnouncement: "announcement",
	KindEarlyCommit: "early-commit", KindAnnouncementRequest: "announcement-request", KindAnnouncementEnd: "announcement-end",
	KindWriters: "writers", KindShardMap: "shard-map", KindFeedExpiry: "feed-expiry", KindFeedExpiryAcknowledge: "feed-expiry-acknowledge", KindSlotPull: "slot-pull", KindSlotData: "slot-data",
	KindSlotOffer: "slot-offer", KindOwnership: "ownership",
	// The messages of members have the names of those that they replace, so that a test which selects one selects both.
	KindMemberPrepares: "prepare", KindGroupVote: "vote", KindGroupQuery: "vote", KindGroupCommits: "decision", KindGroupAborts: "abort",
}

// GetMessageName names a message between shards, for traces and scripted tests.
func GetMessageName(payload []byte) string {
	if wire.Kind(payload[0]) == KindBarrier {
		return getBarrierMessageName(payload)
	}
	return messageNames[wire.Kind(payload[0])]
}
