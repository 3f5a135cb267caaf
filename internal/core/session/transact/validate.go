package transact

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// validateStamps confirms at every shard that reads is current, and returns the timestamp at
// which it is serialized. After an error, reads is ready for another attempt.
func (r *Runner) validateStamps(scope exchange.Scope, reads *ReadSet, done func(timestamp uint64, err error)) {
	stamps := reads.stamps
	if len(stamps) == 0 {
		done(0, nil)
		return
	}
	timestamp := reads.highestClock + 1
	// highestClock may come from a token. The router checks the MinTimestamp of a scope, and trusts that of a request.
	scope.MinTimestamp = max(scope.MinTimestamp, timestamp)
	groups := r.router.GroupKeys(nil, len(stamps), func(index int) string { return stamps[index].Key })
	round := exchange.ResponseCounter{RemainingCount: len(groups)}
	handler := exchange.HandlerFunc(func(groupIndex int, response *wire.Response, _ bool) {
		if round.AcceptResponse(response, 0, 0) || response.Outcome.Refusal == kv.RefusalConflict {
			reads.lockedShards = slices.DeleteFunc(reads.lockedShards, func(shard keyspace.ShardID) bool { return shard == groups[groupIndex].Shard })
		}
		if round.RemainingCount > 0 {
			return
		}
		r.Release(reads)
		if round.Err != nil {
			reads.restartAttempt()
		}
		done(timestamp, round.Err)
	})
	spec := exchange.Spec{Scope: scope, Handler: handler, IsContinuation: true, RerunsConflicts: true}
	owner, request := reads.owner, wire.ValidateRequest{}
	for groupIndex, group := range groups {
		spec.Shard, spec.GroupIndex = group.Shard, int32(groupIndex)
		request.Reads = exchange.AppendSelected(request.Reads[:0], stamps, group.Indexes)
		r.router.StartExchange(spec, &wire.Request{Owner: owner, Body: &request})
	}
}
