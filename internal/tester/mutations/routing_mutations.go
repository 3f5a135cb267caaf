package main

var resumedCopyDetector = newTestDetector("a resumed copy after a migration", "./internal/ops/backup", "-test.run", "TestResumedCopyKeepsOnly")

var routingMutations = []definition{
	{name: "resumed-copy-ignores-migration", promise: 1, detectors: []*detector{resumedCopyDetector}},
	{name: "participant-locks-foreign-key", promise: 1, test: "RoutingOfAStaleCoordinator"},
	{name: "member-reserves-foreign-key", promise: 1, test: "RoutingOfAStaleCoordinator"},
	{name: "coordinator-ignores-map-of-vote", promise: 6, test: "RoutingOfAStaleCoordinator"},
	{name: "client-ignores-map", promise: 6, test: "RoutingOfAStaleClient"},
	{name: "coordinator-accepts-misrouted-commit", promise: 6, test: "RoutingOfAStaleClient"},
	{name: "read-ignores-ownership", promise: 1, test: "RoutingOfAStaleClient"},
	{name: "scan-ignores-ownership", promise: 1, test: "RoutingOfAStaleClient"},
	{name: "coordinator-locks-foreign-key", promise: 1, test: "RoutingAheadOfTheAdoption"},
	{name: "own-keys-are-checked-on-arrival", promise: 1, test: "RoutingRefusesATransaction"},
	{name: "token-omits-slot-version", promise: 1, test: "RoutingInvalidatesTheReads"},
	{name: "scan-checks-ownership-on-arrival", promise: 1, test: "RoutingRepeatsAPage"},
	{name: "scan-returns-unrequested-slots", promise: 1, test: "RoutingKeepsTheDivision"},
	{name: "snapshot-scan-returns-unrequested-preserved-rows", promise: 1, test: "RoutingKeepsTheDivision"},
	{name: "cut-ignores-its-map", promise: 1, test: "RoutingCorrectsTheMapOfACut"},
	{name: "armed-cut-survives-migration", promise: 1, test: "RoutingAbandonsACut"},
	{name: "snapshot-is-read-by-current-map", promise: 1, test: "RoutingReadsASnapshot"},
	{name: "view-ignores-ownership", promise: 1, test: "RoutingOfAStaleSnapshotReader"},
	{name: "watch-ignores-ownership", promise: 1, test: "RoutingMovesAWatch"},
	{name: "watch-position-omits-slot-version", promise: 1, test: "RoutingMovesAWatch"},
	{name: "client-asks-for-no-map", promise: 6, test: "RoutingPassesAFormerOwner"},
	{name: "leader-asks-for-no-map", promise: 6, test: "RoutingPassesAFormerOwner"},
	{name: "call-on-all-shards-ignores-epoch", promise: 1, test: "RoutingWakesClients"},
	{name: "barrier-read-survives-freeze", promise: 6, test: "RoutingEndsABarrierRead"},
	{name: "barrier-checks-epoch-only-at-arm", promise: 1, detectors: barrierUnitDetectors},
	{name: "removed-shard-is-awaited", promise: 6, test: "RoutingEndsTheWork"},
	{name: "feed-reader-keeps-its-shards", promise: 1, test: "RoutingWakesClients"},
}
