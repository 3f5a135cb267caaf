package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The messages between shards. All but ping, pong and vote start with an attemptID. Any of them may be
// lost, duplicated or delayed without harm to safety.
const (
	// kindPing has the sender's time.
	kindPing = wire.FirstShardKind + iota
	// kindPong has the ping's time, the sender's term, clock and wall clock, its shard's leader, and whether the sender serves.
	kindPong
	// kindPrepare has the coordinator's clock, the time until the client's deadline, and a branch request.
	kindPrepare
	// kindVote has a list of attempt IDs, each with a length-prefixed vote.
	kindVote
	// kindDecision has the ID of a delivery, and then a list of attempt IDs, each with a length-prefixed
	// decisionResult that is durable in the coordinator's group.
	kindDecision
	// kindAbort says that the attempt can never commit. It may name an owner whose advisory locks end.
	kindAbort
	// kindAcknowledge says that the participant has durably applied all decisions of a delivery.
	kindAcknowledge
	// kindQuery asks for the result of an attempt, and kindWound also says that an older request waits for it.
	kindQuery
	kindWound
	// kindInquiry asks for the vote on an attempt in recovery. It has the timestamp that every later vote
	// must exceed, and the refusal that the attempt's locks cause meanwhile.
	kindInquiry
	// kindOffer says that the participant would grant escrow blocks for the attempt's additions.
	kindOffer
	// kindDeliveryEnd is never sent. In the inbox, it follows the decisions of one delivery.
	kindDeliveryEnd
)

// timeoutShift makes the unit of the timeout in a prepare about 17 ms, so that it fits in two bytes.
const timeoutShift = 24

type voteKind uint8

const (
	// votePrepared is durable. With a failure, the participant holds locks for a rejection.
	votePrepared voteKind = iota
	// voteFailed reports a failed guard at the vote's timestamp. The participant holds nothing.
	voteFailed
	// voteDuplicate carries the recorded outcome, and the participant's clock as its timestamp.
	voteDuplicate
	voteRefused
	// voteRedirect asks to coordinate, because the attempt needs a hot key.
	voteRedirect
	// voteAbsent answers an inquiry about an attempt that is not prepared.
	voteAbsent
	// voteExpiredID says that the transaction ID has no outcome, and is below the minimum ID time.
	voteExpiredID
	// voteBlocked and voteLoading are not final: the prepare waits for a lock, or long for the disk.
	voteBlocked
	voteLoading
	// voteDeferred is not final either. No guard has failed, but the prepare needs scarce units. The participant
	// keeps nothing, and the coordinator asks again after the other guards.
	voteDeferred
)

func (k voteKind) isFinal() bool { return k < voteBlocked }

// canDecideOutcome reports whether a final answer can follow from a vote of this kind.
func (k voteKind) canDecideOutcome() bool {
	return k == votePrepared || k == voteFailed || k == voteDuplicate || k == voteExpiredID
}

type vote struct {
	kind      voteKind
	timestamp uint64
	failure   kv.Failure
	refusal   kv.RefusalReason
	outcome   kv.Outcome
}

func (v *vote) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(v.kind))
	switch v.kind {
	case votePrepared, voteFailed:
		return format.AppendFailure(codec.AppendUint(buffer, v.timestamp), &v.failure)
	case voteDuplicate:
		return format.AppendOutcome(codec.AppendUint(buffer, v.timestamp), &v.outcome)
	default:
		return append(buffer, byte(v.refusal))
	}
}

func (v *vote) readFrom(r *codec.Reader) {
	switch v.kind = voteKind(r.ReadBounded(int(voteDeferred))); v.kind {
	case votePrepared, voteFailed:
		v.timestamp, v.failure = r.ReadUint(), format.ReadFailure(r)
	case voteDuplicate:
		v.timestamp = r.ReadUint()
		format.ReadOutcome(r, &v.outcome)
	default:
		v.refusal = kv.RefusalReason(r.ReadUint8())
	}
}

// decisionResult is what a participant needs to know of a decision.
type decisionResult struct {
	// timestamp is above that of every vote that the decision counted.
	timestamp   uint64
	isCommitted bool
	// outcome is the value of the outcome row. It is empty if the coordinator has that row. An escrow block
	// has its usages here.
	outcome []byte
	// hasCommitRecord is true if this shard has logged a recordCommit for the decision. It is not encoded.
	hasCommitRecord bool
}

func (d *decisionResult) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendFlags(codec.AppendUint(buffer, d.timestamp), d.isCommitted), d.outcome)
}

func (d *decisionResult) readFrom(r *codec.Reader) {
	d.timestamp = r.ReadUint()
	r.ReadFlags(&d.isCommitted)
	d.outcome = r.ReadBytes()
}

// appendListElement appends one element of a kindVote or kindDecision message.
func appendListElement(message []byte, id attemptID, body []byte) []byte {
	return codec.AppendBytes(id.appendTo(message), body)
}
