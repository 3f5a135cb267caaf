package main

import "slices"

// mutation is one deliberate defect: a replacement of text that occurs exactly once in a source file.
type mutation struct {
	name string
	// promise is the number of the promise that the mutation breaks.
	promise int
	// path is relative to the module root.
	path, original, replacement string
	// needsProcesses is true if the file is not part of the simulator.
	needsProcesses bool
	// needsLogTests is true if the mutation is in a path of the log that a cluster seldom takes.
	needsLogTests bool
	// needsRejoinTests is true if random faults may miss the schedule that shows the defect.
	needsRejoinTests bool
	// needsLossTests and needsLossScenarios are true if only the simulations of an accepted loss show the
	// defect: those of one Raft group, and those with transactions.
	needsLossTests, needsLossScenarios bool
	// needsOneRoundTests is true if the scenarios of one-round commit show the defect, which saves the others.
	needsOneRoundTests bool
	// needsRetentionTests is true if the scenarios of outcome retention or min_timestamp show the defect.
	needsRetentionTests bool
	// needsOnlySimulator is true if many seeds show the defect, which saves the scenarios.
	needsOnlySimulator bool
	// needsWrongClocks is true if only a cluster with TLS and skewed clocks shows the defect.
	needsWrongClocks bool
	// needsTransportTests is true if the tests of silent connections show the defect.
	needsTransportTests bool
}

var allMutations = slices.Concat(replicationMutations, exclusionMutations, lossMutations, moveMutations, storageMutations, networkMutations, transactionMutations, oneRoundMutations, lockMutations, scarcityMutations, barrierMutations, boundsMutations, snapshotMutations, retentionMutations, deletionMutations, blockMutations, holdMutations, sessionMutations, feedMutations)
