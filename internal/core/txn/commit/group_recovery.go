package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// restoreGroups adds the undecided members of earlier terms, and starts to load their rows. restoreReservations follows.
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
	p.ReserveShard(protocol.AttemptID{Origin: record.Origin}.GetShard())
	g := p.beginGroup(record.Origin)
	g.timestamp, g.recordIndex, g.budgetBytes, g.queryTime = record.Timestamp, recordIndex, int32(len(content.Body)), p.Now-peer.ResendInterval
	for index, logged := range record.Members {
		p.reserved = p.reserved[:0]
		for _, step := range logged.Steps {
			switch {
			case content.FinishedMembers.Contains(index):
			case step.HasBits():
				p.reserved, keys = append(p.reserved, p.locks.BuildBitReservation(step.Key, step.Kind, step.Value)), append(keys, step.Key)
			default:
				p.reserved, keys = append(p.reserved, p.locks.BuildAddition(step.Key, step.Delta)), append(keys, step.Key)
			}
		}
		if mutation.IsActive("restored-vote-omits-selection") {
			logged.Steps = nil
		}
		p.addMember(g, logged.Sequence, logged.Steps)
	}
	g.undecided &^= content.FinishedMembers
	p.groups.Insert(hashGroup(g.timestamp), g)
	p.budget.small.countBytes(g.getShard(), int(g.budgetBytes))
	return keys
}

// restoreReservations requires the rows of all restored members to be loaded.
func (p *participant) restoreReservations() {
	for _, reservation := range p.listReservations() {
		p.locks.RestoreReservation(&reservation)
	}
	for _, g := range p.listGroups() {
		for _, reservations := range g.listUndecided() {
			for index := range reservations {
				p.chargeRows(g, cost.GetRowBytes(reservations[index].GetEntry().CountBitRowBytes()))
			}
		}
	}
	p.locks.ReleaseRequest(&p.restoredRows)
	p.restoredRows = lock.Request{}
}
