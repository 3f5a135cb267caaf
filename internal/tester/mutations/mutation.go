package main

import "slices"

// definition describes one deliberate defect, which the source marks with calls of mutation.IsActive.
type definition struct {
	name string
	// promise is the number of the promise that the mutation breaks.
	promise int
	// test restricts the detectors to the tests whose names begin with "Test" and it.
	test string
	// detectors run in order until one fails. The default is defaultDetectors, or scenarioDetector with test.
	detectors []*detector
}

func (m *definition) getDetectors() []*detector {
	switch {
	case m.detectors != nil:
		return m.detectors
	case m.test != "":
		return []*detector{scenarioDetector}
	}
	return defaultDetectors
}

var defaultDetectors = []*detector{shortSimulatorDetector, scenarioDetector, simulatorDetector}

var allMutations = slices.Concat(
	backupMutations,
	barrierMutations,
	blockMutations,
	boundsMutations,
	deletionMutations,
	exclusionMutations,
	feedMutations,
	flowMutations,
	healthMutations,
	forwardingMutations,
	groupMutations,
	holdMutations,
	lockMutations,
	lossMutations,
	migrationMutations,
	routingMutations,
	moveMutations,
	networkMutations,
	catalogMutations,
	oneRoundMutations,
	replicationMutations,
	retentionMutations,
	scarcityMutations,
	selectionMutations,
	sessionMutations,
	snapshotMutations,
	storageMutations,
	transactionMutations,
	watchMutations,
)
