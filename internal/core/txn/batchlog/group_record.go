package batchlog

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// Sealer has records that summarize the changes of a batch.
type Sealer interface {
	// AddFinalRecords is called once for each batch, before it is sealed. It may take timestamps and record indexes.
	AddFinalRecords()
}

// SetSealer must precede the first batch.
func (log *Log) SetSealer(sealer Sealer) { log.sealer = sealer }

// AddGroupProgress logs which members of the group at index are finished.
func (log *Log) AddGroupProgress(index protocol.RecordIndex, finished protocol.MemberMask) {
	log.open.data = protocol.AppendGroupProgress(log.open.data, index, finished)
}

// ScheduleVote makes the open batch due for a vote that the caller sends once it is applied.
func (log *Log) ScheduleVote() {
	log.open.voteTimes.addVote(log.Now)
	log.ScheduleBatch(0)
}

func (s *State) applyGroupProgress(r *codec.Reader) {
	index, finished := r.ReadUint(), protocol.MemberMask(r.ReadUint())
	if index >= uint64(len(s.records)) || s.records[index].Kind != protocol.RecordGroup {
		r.Fail()
		return
	}
	s.records[index].FinishedMembers = finished
}

// CountMembers returns the number of unfinished members in the records of groups.
func (s *State) CountMembers() (count int) {
	for _, content := range s.records {
		if content.Kind == protocol.RecordGroup {
			r, group := codec.NewReader(content.Body), protocol.GroupRecord{}
			group.ReadFrom(&r)
			count += len(group.Members) - content.FinishedMembers.CountMembers()
		}
	}
	return count
}
