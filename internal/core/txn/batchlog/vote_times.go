package batchlog

import "time"

// voteTimes has the number of votes that each iteration has added to a batch.
type voteTimes []voteCount

type voteCount struct {
	time  time.Duration
	count uint64
}

func (v *voteTimes) addVote(now time.Duration) {
	if length := len(*v); length == 0 || (*v)[length-1].time != now {
		*v = append(*v, voteCount{time: now})
	}
	(*v)[len(*v)-1].count++
}

// recordAppliedBatch records the stages of the votes in a batch that is applied now.
func (log *Log) recordAppliedBatch(b *batch) {
	for _, votes := range b.voteTimes {
		log.Stages.EntryWait.RecordDurations(b.proposalTime-votes.time, votes.count)
		log.Stages.Replication.RecordDurations(log.Now-b.proposalTime, votes.count)
	}
}
