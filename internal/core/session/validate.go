package session

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// validateStamps confirms at every shard that reads is current, and returns the timestamp at
// which it is serialized. After an error, reads is ready for another attempt.
func (s *Session) validateStamps(scope callScope, reads *ReadSet, done func(timestamp uint64, err error)) {
	stamps := reads.stamps
	if len(stamps) == 0 {
		done(0, nil)
		return
	}
	timestamp := reads.highestClock + 1
	groups := s.groupKeys(nil, len(stamps), func(index int) string { return stamps[index].Key })
	round := responseCounter{remainingCount: len(groups)}
	handler := handlerFunc(func(groupIndex int, response *wire.Response, _ bool) {
		if round.acceptResponse(response, 0, 0) || response.Outcome.Refusal == kv.RefusalConflict {
			reads.lockedShards = slices.DeleteFunc(reads.lockedShards, func(shard keyspace.ShardID) bool { return shard == groups[groupIndex].shard })
		}
		if round.remainingCount > 0 {
			return
		}
		s.Release(reads)
		if round.err != nil {
			reads.restartAttempt()
		}
		done(timestamp, round.err)
	})
	d := exchangeConfig{callScope: scope, handler: handler, isContinuation: true, rerunsConflicts: true}
	request := wire.Request{Method: wire.MethodValidate, Owner: reads.owner, MinTimestamp: timestamp}
	for groupIndex, group := range groups {
		d.shard, d.groupIndex = group.shard, int32(groupIndex)
		request.Reads = appendSelected(request.Reads[:0], stamps, group.indexes)
		s.startExchange(d, &request)
	}
}
