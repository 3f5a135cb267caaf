package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The commits of all members in one batch are one record. It has a base timestamp, and for each shard a length-prefixed list
// of commits, which is also the content of a delivery. The record is retained like the other decisions of its batch.

// estimatedCommitBytes approximates an encoded protocol.MemberCommit.
const estimatedCommitBytes = 4

// decideMembers adds the commit of each counted member to the open batch, or aborts it. The voter then holds nothing.
func (t *transaction) decideMembers(result *protocol.DecisionResult) {
	table := &t.coordinator.decisions
	for index := range t.voters {
		switch p := &t.voters[index]; {
		case !p.hasMember():
		case result.IsCommitted:
			commits := &table.memberCommits[p.shard]
			if len(*commits) == 0 {
				table.committedShards = append(table.committedShards, p.shard)
			}
			*commits = append(*commits, protocol.MemberCommit{MemberAddress: p.getAddress(), Timestamp: result.Timestamp})
			table.log.AddPendingBytes(estimatedCommitBytes)
			p.state, p.memberGroup, p.memberIndex = voterFinished, 0, 0
		default:
			t.abortVoter(p, endRetry)
		}
	}
}

// logMemberCommits is the coordinator's part of batchlog.Sealer.
func (table *decisionTable) logMemberCommits() {
	if len(table.committedShards) == 0 {
		return
	}
	group, baseTimestamp := table.getOpenGroup(), table.log.GetClock()
	record := codec.AppendUint(table.Scratch[:0], baseTimestamp)
	for _, shard := range table.committedShards {
		commits := table.memberCommits[shard]
		record = codec.AppendBytes(codec.AppendUint(record, uint64(shard)), table.addMemberDelivery(group, shard, commits, baseTimestamp))
		table.memberCommits[shard] = commits[:0]
	}
	group.recordIndexes = append(group.recordIndexes, table.log.AddRecord(protocol.RecordGroupCommits, record))
	table.Scratch, table.committedShards = record, table.committedShards[:0]
	for index := 0; mutation.IsActive("commit-before-decision-is-durable") && index < len(group.deliveries); index++ {
		if d := group.deliveries[index]; d.highestGroup != 0 {
			table.sendDelivery(d)
		}
	}
}

// addMemberDelivery returns the encoded list.
func (table *decisionTable) addMemberDelivery(group *decisionGroup, shard keyspace.ShardID, commits []protocol.MemberCommit, baseTimestamp uint64) []byte {
	d := table.addDelivery(group, shard, protocol.KindGroupCommits)
	d.message = codec.AppendUint(d.message, baseTimestamp)
	start := len(d.message)
	d.message = protocol.AppendMemberCommits(d.message, commits, baseTimestamp)
	for index := range commits {
		d.highestGroup = max(d.highestGroup, commits[index].Group)
	}
	return d.message[start:]
}

// restoreMemberCommits leaves the sending to sweepDecisions.
func (table *decisionTable) restoreMemberCommits(index protocol.RecordIndex, body []byte) {
	if mutation.IsActive("new-leader-forgets-member-commits") {
		table.log.ForgetRecord(index)
		return
	}
	r, group := codec.NewReader(body), table.getRestoredGroup()
	for baseTimestamp := r.ReadUint(); r.HasMore(); {
		shard, list := table.readLoggedShard(&r), codec.NewReader(r.ReadBytes())
		if table.addMemberDelivery(group, shard, protocol.ReadMemberCommits(&list, nil, baseTimestamp), baseTimestamp); list.HasFailed() {
			r.Fail()
		}
	}
	protocol.MustFinishRecord(&r, "group commits", protocol.AttemptID{Origin: uint64(table.Shard)})
	group.recordIndexes = append(group.recordIndexes, index)
}

func containsAddress(commits []protocol.MemberCommit, address protocol.MemberAddress) bool {
	return slices.ContainsFunc(commits, func(commit protocol.MemberCommit) bool { return commit.MemberAddress == address })
}

// findMemberDelivery returns the unacknowledged delivery that commits a member of shard, or nil.
func (table *decisionTable) findMemberDelivery(shard keyspace.ShardID, address protocol.MemberAddress) *delivery {
	for _, d := range table.unacknowledged[shard] {
		if address.Group > d.highestGroup {
			continue
		}
		r := codec.NewReader(d.message[1:])
		protocol.ReadAttemptID(&r)
		baseTimestamp := r.ReadUint()
		if table.commitScratch = protocol.ReadMemberCommits(&r, table.commitScratch[:0], baseTimestamp); containsAddress(table.commitScratch, address) {
			return d
		}
	}
	return nil
}

// repeatMemberCommit reports whether the member has a commit that its participant has not acknowledged, and sends it if it is durable.
func (c *coordinator) repeatMemberCommit(participant wire.Address, address protocol.MemberAddress) (isCommitted bool) {
	d := c.decisions.findMemberDelivery(participant.GetShard(), address)
	switch {
	case d == nil:
		return containsAddress(c.decisions.memberCommits[participant.GetShard()], address) && !mutation.IsActive("vote-aborts-unlogged-commit")
	case !c.log.IsApplied(d.group.batch):
		return !mutation.IsActive("vote-aborts-unlogged-commit")
	case d != c.repeatedDelivery:
		c.repeatedDelivery = d
		c.Sender.Send(participant, d.message)
	}
	return true
}
