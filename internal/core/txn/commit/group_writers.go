package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// A reader waits for single members, or one blocked member would delay the readers of the other rows in its group. It ignores
// the open groups: their votes are not sent, and will be above the clock.

// appendMemberWriters appends the undecided members with a vote up to timestamp, and a reservation whose entry isSelected.
func (p *participant) appendMemberWriters(writers WriterList, timestamp uint64, isSelected func(*lock.Entry) bool) WriterList {
	for _, g := range p.groups.Select(func(g *memberGroup) bool { return g.timestamp <= timestamp }) {
		for index, reservations := range g.listUndecided() {
			if slices.ContainsFunc(reservations, func(r lock.Reservation) bool { return isSelected(r.GetEntry()) }) {
				writers = append(writers, writer{id: g.getAttemptID(index), address: protocol.MemberAddress{Group: g.timestamp, Index: uint8(index)}})
			}
		}
	}
	return writers
}

// appendRowMembers appends the members that write one of entries, and may still commit at or below timestamp.
func (p *participant) appendRowMembers(writers WriterList, entries []*lock.Entry, timestamp uint64) WriterList {
	isReserved := map[*lock.Entry]bool{}
	for _, entry := range entries {
		if entry.HasReservations() && !mutation.IsActive("barrier-read-ignores-members") {
			isReserved[entry] = true
		}
	}
	if len(isReserved) == 0 {
		return writers
	}
	return p.appendMemberWriters(writers, timestamp, func(entry *lock.Entry) bool { return entry.BarrierReadCount > 0 && isReserved[entry] })
}

// findMember returns the group of an undecided member, or nil.
func (p *participant) findMember(address protocol.MemberAddress) *memberGroup {
	if g := p.findGroup(address.Group); g != nil && g.undecided.Contains(int(address.Index)) {
		return g
	}
	return nil
}

// findWrites returns the span of the keys from startKey up to endKey that the member at index writes.
func (g *memberGroup) findWrites(index int, startKey, endKey string) (span keySpan) {
	for _, reservation := range g.getReservations(index) {
		span.addKeyInRange(reservation.GetEntry().Key, startKey, endKey)
	}
	return span
}
