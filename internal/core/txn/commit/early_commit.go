package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A commit in one round is final when its client is answered, but its decision is delivered only once the commit record
// is durable. A participant whose locks delay other requests therefore asks for the result, and receives an early
// commit at the time of that answer. It writes its rows and releases its locks.
//
// Until the commit record is durable, a later leader of the coordinator's shard can recover the attempt, and must
// then find every vote. So the branch stays prepared, without keys, until the decision arrives. See journal/early-commit.md.

// HandleWaiter asks for an early commit, unless the attempt can have no intent.
func (b *branch) HandleWaiter() {
	if !b.isPinned && !b.isInternal() && !b.locks.HasFailed() && b.staged == nil {
		b.sendQuery()
	}
}

// HandleWaiter does nothing: the coordinator releases its own locks with the decision.
func (*transaction) HandleWaiter() {}

// sendEarlyCommits tells the participants that have asked. The attempt is implicitly committed at timestamp.
func (t *transaction) sendEarlyCommits(timestamp uint64) {
	for index := range t.voters {
		if p := &t.voters[index]; p.hasQueried {
			t.coordinator.sendEarlyCommit(t.coordinator.peers.GetLeader(p.shard), t.id, timestamp)
		}
	}
}

// answerQueryEarly answers a query about an attempt whose decision is in d, and not durable yet.
func (c *coordinator) answerQueryEarly(from wire.Address, id protocol.AttemptID, d *delivery) {
	if result, _ := d.findResult(id); result.IsImplicit || mutation.IsActive("early-commit-of-two-rounds") && result.IsCommitted {
		c.sendEarlyCommit(from, id, result.Timestamp)
	}
}

func (c *coordinator) sendEarlyCommit(to wire.Address, id protocol.AttemptID, timestamp uint64) {
	c.SendMessage(to, codec.AppendUint(c.BeginMessage(protocol.KindEarlyCommit, id), timestamp))
}

func (p *participant) handleEarlyCommit(id protocol.AttemptID, r *codec.Reader) {
	result, b := protocol.DecisionResult{Timestamp: r.ReadUint(), IsCommitted: true}, p.findBranch(id)
	if r.Finish() != nil || b == nil || !b.hasCountedVote(result.Timestamp) || b.staged != nil || len(b.locks.Steps)+len(b.locks.Reads) == 0 {
		return
	}
	p.Counters.EarlyCommits++
	b.releaseLocks(&result)
	b.request = protocol.BranchHeader{Owner: protocol.YoungestOwner}.AppendTo(b.request[:0])
	b.locks.Reset()
	b.locks.Handler = b
	p.locks.BuildClaims(&b.locks)
	p.locks.RestoreLocks(&b.locks)
	if mutation.IsActive("early-commit-ends-the-branch") {
		b.abortBranch()
	} else if !mutation.IsActive("early-commit-keeps-the-logged-steps") {
		p.log.ReplaceRecord(protocol.RecordPrepare, b.recordIndex, b.encodePrepareRecord())
	}
	p.log.SealIfFull()
}
