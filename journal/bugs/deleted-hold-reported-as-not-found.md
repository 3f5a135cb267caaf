# With retention, an ended hold was reported as one that never committed

**Found by** an independent check of client histories.

**Symptom.** Two seconds after the confirmation of a hold whose UUIDv7 was older than `outcome_retention`, its release was rejected with `hold_not_found`. So was the late confirmation of an expired one, whose `failed_reversals` were gone too.

**Cause.** The sweep deleted the end row by the age of the hold's ID, and a hold without rows was taken for one that had never committed. Random simulations never had both holds and retention.

**Fix.** If a hold has no rows and its ID is below the shard's minimum ID time, the shard votes with an internal reason. The coordinator then records no outcome, and answers `failed_precondition` with the hold's ID.
An expired hold, whose end no client has seen, also keeps its rows for one retention after the expiry. A quarter of the random runs with holds now have retention: the simulator archives end rows as it does outcomes.

A new rejection reason was rejected: released clients already treat the error as "read the order", and would void on an unknown reason.

**Cost.** The sweep reads one more row for each deletion, which the Bloom filter usually answers. An expired hold's rows stay for up to its timeout longer.

**Tests.** `TestDeletedHoldIsReportedAsAnExpiredID` and `TestRetentionOfAnExpiredHoldRunsFromItsExpiry` in `internal/tester/scenarios`, and the mutation `deleted-hold-is-not-found`.
