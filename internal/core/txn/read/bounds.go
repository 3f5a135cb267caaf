package read

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

// handleBounds answers without a log entry if it can. See journal/availability-reads.md.
func (r *Reader) handleBounds(replyTo env.ReplyAddress, keys []string) {
	r.Counters.Reads++
	response, lastDecisionBatch := &r.boundsResponse, uint64(0)
	response.Bounds = response.Bounds[:0]
	for _, key := range keys {
		bounds, decisionBatch := r.locks.GetBounds(key)
		bounds.Timestamp, lastDecisionBatch = r.log.TakeTimestamp(), max(lastDecisionBatch, decisionBatch)
		response.Bounds = append(response.Bounds, bounds)
	}
	if mutation.IsActive("bounds-reveal-an-unlogged-decision") {
		lastDecisionBatch = 0
	}
	if r.log.AllowsLeadershipCheck(lastDecisionBatch) {
		r.log.SendAfterLeadershipCheck(replyTo.Client, r.EncodeResponse(replyTo, response))
	} else {
		r.log.RespondAfterBatch(replyTo, response)
	}
}
