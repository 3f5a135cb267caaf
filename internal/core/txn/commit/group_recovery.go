package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// restoreGroups gives the undecided members of earlier terms their reservations, and starts to load their rows. The leader
// serves only once restoreLocks has found those in memory.
func (p *participant) restoreGroups(records []batchlog.Record) {
	var keys []string
	for index := range records {
		switch {
		case records[index].Kind != protocol.RecordGroup:
		case mutation.IsActive("new-leader-forgets-groups"):
			p.log.ForgetRecord(protocol.RecordIndex(index))
		default:
			keys = p.restoreGroup(protocol.RecordIndex(index), &records[index], keys)
		}
	}
	if p.locks.BuildLoad(&p.restoredRows, keys); !p.locks.LoadCachedRows(&p.restoredRows) {
		p.locks.BeginLoads(&p.restoredRows)
	}
}

// restoreGroup appends the keys of the undecided members.
func (p *participant) restoreGroup(recordIndex protocol.RecordIndex, content *batchlog.Record, keys []string) []string {
	r, record := codec.NewReader(content.Body), protocol.GroupRecord{}
	record.ReadFrom(&r)
	protocol.MustFinishRecord(&r, "group", protocol.AttemptID{Origin: record.Origin})
	g := p.beginGroup(record.Origin)
	g.timestamp, g.recordIndex, g.budgetBytes, g.queryTime = record.Timestamp, recordIndex, int32(len(content.Body)), p.Now-peer.ResendInterval
	for index, logged := range record.Members {
		p.reserved = p.reserved[:0]
		for _, step := range logged.Steps {
			if !content.FinishedMembers.Contains(index) {
				p.reserved, keys = append(p.reserved, p.locks.RestoreAddition(step.Key, step.Delta)), append(keys, step.Key)
			}
		}
		g.addMember(logged.Sequence, p.reserved)
	}
	g.undecided &^= content.FinishedMembers
	p.groups.Insert(hashGroup(g.timestamp), g)
	p.budget.small.countBytes(g.getShard(), int(g.budgetBytes))
	return keys
}
