package main

// mutation removes one rule of the protocol. The search must find a violation for each.
type mutation uint8

const (
	noMutation mutation = iota
	voteBeforeGroupIsDurable
	groupIsNamedByItsRecordIndex
	newLeaderForgetsGroups
	newLeaderSelectsAgain
	restoredGroupIsSilent
	partialDecisionIsNotLogged
	acknowledgementBeforeBatch
	commitBeforeDecisionIsDurable
	decisionRecordOmitsAddresses
	deposedLeaderPresumesAbort
	commitNamesOnlyTheAttempt
	abortNamesOnlyTheAttempt
	lateBranchIsCommitted
	laterVoteReplacesSelection
	repeatedVoteIsAborted
	surplusMemberIsIgnored
	voteAbortsUnloggedCommit
	commitEndsTheGroup
	commitWaitsForTheGroup
	acknowledgementCoversTheGroup
	firstAcknowledgementEndsRetention
	branchIgnoresMembers
	reservedUnitsCauseRejection
	exclusiveLockIgnoresMembers
	voteTimestampPrecedesMembers
	groupHasOneCommitTimestamp
	cutIgnoresMembers
	mutationCount
)

// mutations has the name of each mutation, and that of the scenario which must detect it.
var mutations = [mutationCount]struct{ name, scenarioName string }{
	voteBeforeGroupIsDurable:          {"vote-before-group-is-durable", "recovery"},
	groupIsNamedByItsRecordIndex:      {"group-is-named-by-its-record-index", "recovery"},
	newLeaderForgetsGroups:            {"new-leader-forgets-groups", "recovery"},
	newLeaderSelectsAgain:             {"new-leader-selects-again", "recovery"},
	restoredGroupIsSilent:             {"restored-group-is-silent", "recovery"},
	partialDecisionIsNotLogged:        {"partial-decision-is-not-logged", "recovery"},
	acknowledgementBeforeBatch:        {"acknowledgement-before-batch", "recovery"},
	commitBeforeDecisionIsDurable:     {"commit-before-decision-is-durable", "recovery"},
	decisionRecordOmitsAddresses:      {"decision-record-omits-addresses", "recovery"},
	deposedLeaderPresumesAbort:        {"deposed-leader-presumes-abort", "recovery"},
	commitNamesOnlyTheAttempt:         {"commit-names-only-the-attempt", "duplicates"},
	abortNamesOnlyTheAttempt:          {"abort-names-only-the-attempt", "duplicates"},
	lateBranchIsCommitted:             {"late-branch-is-committed", "duplicates"},
	laterVoteReplacesSelection:        {"later-vote-replaces-selection", "duplicates"},
	repeatedVoteIsAborted:             {"repeated-vote-is-aborted", "duplicates"},
	surplusMemberIsIgnored:            {"surplus-member-is-ignored", "duplicates"},
	voteAbortsUnloggedCommit:          {"vote-aborts-unlogged-commit", "duplicates"},
	commitEndsTheGroup:                {"commit-ends-the-group", "partial-decisions"},
	commitWaitsForTheGroup:            {"commit-waits-for-the-group", "partial-decisions"},
	acknowledgementCoversTheGroup:     {"acknowledgement-covers-the-group", "partial-decisions"},
	firstAcknowledgementEndsRetention: {"first-acknowledgement-ends-retention", "partial-decisions"},
	branchIgnoresMembers:              {"branch-ignores-members", "last-unit"},
	reservedUnitsCauseRejection:       {"reserved-units-cause-rejection", "last-unit"},
	exclusiveLockIgnoresMembers:       {"exclusive-lock-ignores-members", "timestamps"},
	voteTimestampPrecedesMembers:      {"vote-timestamp-precedes-members", "timestamps"},
	groupHasOneCommitTimestamp:        {"group-has-one-commit-timestamp", "timestamps"},
	cutIgnoresMembers:                 {"cut-ignores-members", "timestamps"},
}
