package env

// Counters are totals since the process started.
type Counters struct {
	// Committed, Rejected and Duplicates count the clients' transactions coordinated here, and so no expiry of a hold.
	Committed  uint64 `json:"committed"`
	Rejected   uint64 `json:"rejected"`
	Duplicates uint64 `json:"duplicates"`
	// OneRoundCommits is the part of Committed that was answered after one round, and Withdrawals counts
	// the attempts that gave that up.
	OneRoundCommits uint64 `json:"one_round_commits"`
	Withdrawals     uint64 `json:"withdrawals"`
	// EarlyCommits counts the branches that this participant applied before their commit record was durable.
	EarlyCommits uint64 `json:"early_commits"`
	// RecoveredCommits and RecoveredAborts count the intents of earlier leaders that were decided here.
	RecoveredCommits uint64 `json:"recovered_commits"`
	RecoveredAborts  uint64 `json:"recovered_aborts"`
	// Refused counts refusals of every method, and Conflicts those caused by a stale read.
	Refused   uint64 `json:"refused"`
	Conflicts uint64 `json:"conflicts"`
	// Wounds counts attempts that were aborted for an older request and run again.
	Wounds uint64 `json:"wounds"`
	// PassedDryRuns counts the attempts with shared locks in which no guard failed, and which therefore ran again.
	PassedDryRuns uint64 `json:"passed_trials"`
	// Redirects counts transactions that moved to the shard of a hot key.
	Redirects uint64 `json:"redirects"`
	// DeferredPrepares counts the prepares that a participant deferred because they needed scarce units.
	DeferredPrepares uint64 `json:"deferred_prepares"`
	// GroupedReturns counts the times that a transaction has waited for a return group.
	GroupedReturns uint64 `json:"grouped_returns"`
	Prepares       uint64 `json:"prepares"`
	// Members is the part of Prepares without a branch. DeclinedMembers counts the prepares that could have been one, and needed a branch.
	Members         uint64 `json:"members"`
	DeclinedMembers uint64 `json:"declined_members"`
	Reads           uint64 `json:"reads"`
	Batches         uint64 `json:"batches"`
	// BarrierReads counts the barriers that read rows of this shard, each for one or more reads.
	BarrierReads uint64 `json:"barrier_reads"`
	// DeferredDecisions counts the times that a barrier made a decision wait.
	DeferredDecisions uint64 `json:"deferred_decisions"`
	// Revocations and ExpiredLeases count advisory locks that were taken from their owner.
	Revocations   uint64 `json:"revocations"`
	ExpiredLeases uint64 `json:"expired_leases"`
	HoldCounters
	// Resends counts repeated prepares and decisions.
	Resends           uint64 `json:"resends"`
	MalformedMessages uint64 `json:"malformed_messages"`
}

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

// AddCounters adds other to c.
func (c *HoldCounters) AddCounters(other *HoldCounters) {
	c.Holds += other.Holds
	c.ExtendedHolds += other.ExtendedHolds
	c.ConfirmedHolds += other.ConfirmedHolds
	c.ReleasedHolds += other.ReleasedHolds
	c.ExpiredHolds += other.ExpiredHolds
	c.FailedReversals += other.FailedReversals
}
