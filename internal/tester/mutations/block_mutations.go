package main

var storedBlockDetectors = []*detector{newTestDetector("stored escrow blocks", "./internal/core/txn", "-test.run", "^TestStoredEscrowBlocks")}

var blockMutations = []definition{
	{name: "recovery-spends-no-block", promise: 2, detectors: storedBlockDetectors},
	{name: "recovery-delivers-reserved-block", promise: 2, detectors: storedBlockDetectors},
	{name: "block-in-recovery-is-never-in-doubt", promise: 6, detectors: storedBlockDetectors},
	{name: "open-block-is-presumed-aborted", promise: 2, detectors: storedBlockDetectors},
	{name: "block-counts-as-one-addition", promise: 1, detectors: storedBlockDetectors},
}
