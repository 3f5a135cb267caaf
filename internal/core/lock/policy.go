package lock

// Purpose is what the owner of a request does with its locks.
type Purpose uint8

// The purposes.
const (
	// PurposeCommit is an attempt that writes its steps if it commits.
	PurposeCommit Purpose = iota
	// PurposeDryRun is an attempt that cannot commit, and so shares the locks of the keys that it has read.
	PurposeDryRun
	// PurposeLookup is an attempt whose steps always fail, with the value of a control row if that exists.
	PurposeLookup
	// PurposeBlock has one step, which reserves units that Table.CommitBlock applies in part.
	PurposeBlock
	// PurposeLoad takes no lock, and only keeps rows in the table.
	PurposeLoad
	// PurposeFetch takes advisory locks.
	PurposeFetch
	// PurposeFetchForDryRun is an exclusive PurposeFetch that a dry run may follow, and which then shares its locks.
	PurposeFetchForDryRun
)

// Policy says how a request treats conflicts and failed guards. The table may lower Deferral and AllowsHandoff.
type Policy struct {
	OnFailure FailurePolicy
	Deferral  Deferral
	Rerun     Rerun
	// AllowsHandoff lets the request read the result of an undecided exclusive holder, and pass on
	// its own. Only requests that this leader decides may set it.
	AllowsHandoff bool
	// HasAdvisoryLocks says that the owner may have some on any shard. Its priority identifies them, so it joins no return group.
	HasAdvisoryLocks bool
	// MayRedirect says that the owner releases the request at once if it is Waiting and NeedsHotKey.
	MayRedirect bool
	// DecidesAtOnce says that the owner has all its votes, and so commits as soon as the request is granted.
	DecidesAtOnce bool
}

// FailurePolicy is what a request does when one of its guards fails.
type FailurePolicy uint8

// The failure policies.
const (
	// FailureReleasesLocks keeps only Keys.OutcomeKey. Without that key, the verdict is Failed.
	FailureReleasesLocks FailurePolicy = iota
	// FailureKeepsLocks is for a transaction with reads on any shard, whose rejection is valid only together with
	// those reads. It locks the key of the failed guard too, and the verdict is Granted.
	FailureKeepsLocks
	// FailureListsAll evaluates the other keys too, and sets Request.Failures with a verdict of Failed. It requires an empty Keys.OutcomeKey.
	FailureListsAll
)

// Deferral selects the locks that a request takes only after the votes of other shards, at Table.ResumeRequest.
type Deferral uint8

// The deferrals.
const (
	DeferNothing Deferral = iota
	// DeferScarceUnits defers a request that needs the units of a scarce counter.
	DeferScarceUnits
	// DeferContendedLocks is for a transaction with guards on another shard. It also defers a shared or exclusive lock on a contended key.
	DeferContendedLocks
	// DeferAllLocks is for such a transaction that is likely to fail there.
	DeferAllLocks
)

// Rerun says whether a fetch repeats an aborted transaction.
type Rerun uint8

// The kinds of reruns.
const (
	RerunNone Rerun = iota
	RerunOnOneShard
	RerunOnSeveralShards
)

func (r *Request) isAdvisory() bool { return r.Purpose >= PurposeFetch }

func (r *Request) keepsLocksOnFailure() bool { return r.Policy.OnFailure == FailureKeepsLocks }

// AwaitsVotes reports whether the request has a Deferral that has not ended.
func (r *Request) AwaitsVotes() bool { return r.Policy.Deferral != DeferNothing }

// EndDeferral lets a request that is not deferred take all its locks as soon as they are free.
func (r *Request) EndDeferral() {
	if r.Policy.Deferral = DeferNothing; r.state == stateWaiting {
		r.updatePrecedence()
	}
}
