package main

var migrationDetector = newTestDetector("migration tests", "./internal/core/txn", "-test.run", "TestMigration")

var migrationMutations = []definition{
	{name: "outbox-omits-deletions", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "checkpoint-omits-outbox-size", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "import-skips-changes-during-its-copy", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "import-accepts-any-cursor", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "lagging-source-cancels-import", promise: 3, detectors: []*detector{migrationDetector}},
	{name: "canceled-migration-begins", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "imported-rows-are-visible", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "purged-rows-are-visible", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "view-uses-current-visible-slots", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "sweep-deletes-imported-rows", promise: 1, detectors: []*detector{migrationDetector}},
	{name: "purge-deletes-owned-rows", promise: 1, detectors: []*detector{migrationDetector}},
}
