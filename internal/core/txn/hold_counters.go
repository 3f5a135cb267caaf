package txn

import "slices"

// HoldCounters counts the holds with an ID of this shard. An event counts once it is durable, on the replica
// that proposed it, so the sum over the replicas is exact through changes of the leader.
type HoldCounters struct {
	Holds          uint64 `json:"holds"`
	ExtendedHolds  uint64 `json:"extended_holds"`
	ConfirmedHolds uint64 `json:"confirmed_holds"`
	ReleasedHolds  uint64 `json:"released_holds"`
	ExpiredHolds   uint64 `json:"expired_holds"`
	// FailedReversals counts the additions that expiries could not reverse.
	FailedReversals uint64 `json:"failed_reversals"`
}

func (c *HoldCounters) addCounters(other *HoldCounters) {
	c.Holds += other.Holds
	c.ExtendedHolds += other.ExtendedHolds
	c.ConfirmedHolds += other.ConfirmedHolds
	c.ReleasedHolds += other.ReleasedHolds
	c.ExpiredHolds += other.ExpiredHolds
	c.FailedReversals += other.FailedReversals
}

// batchHoldCounters has the events of a batch that is not applied.
type batchHoldCounters struct {
	term, sequence uint64
	HoldCounters
}

// getHoldCounters returns those of the open batch.
func (log *batchLog) getHoldCounters() *HoldCounters {
	pending := log.pendingHoldCounters
	if last := len(pending) - 1; last < 0 || pending[last].term != log.term || pending[last].sequence != log.open.sequence {
		log.pendingHoldCounters = append(log.pendingHoldCounters, batchHoldCounters{term: log.term, sequence: log.open.sequence})
	}
	return &log.pendingHoldCounters[len(log.pendingHoldCounters)-1].HoldCounters
}

// countAppliedHolds follows each applied batch, in any role. Batches of earlier terms can no longer commit.
func (e *environment) countAppliedHolds(term, sequence uint64) {
	e.pendingHoldCounters = slices.DeleteFunc(e.pendingHoldCounters, func(pending batchHoldCounters) bool {
		isApplied := pending.term == term && pending.sequence == sequence
		if isApplied {
			e.counters.addCounters(&pending.HoldCounters)
		}
		return isApplied || pending.term < term
	})
}
