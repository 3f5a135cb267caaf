# Large recorded outcomes stalled a leader

**Found by** the benchmark of `internal/tester/floods`.

**Symptom.** Beside 1,000 concurrent queries or resolutions of an order with 8,192 units, a purchase took 0.2 to 0.4 s.

**Cause.** Such a request has 40 bytes, and the leader decoded and encoded the whole outcome for each of them in one iteration.

**Fix.** A recorded outcome counts in the [cost](../request-cost.md) of the duplicate, resolution or query that finds it, so those are paced. The purchase took 0.04 s beside the resolutions, and 0.2 s beside the queries.

**Test.** `TestLargeRecordedOutcomesAreSpreadOverIterations`.
