# A call on several shards sent its `min_timestamp` unchecked

**Found by** an independent test of the known limits.

**Symptom.** Without a fault, a `Read` of two shards with a `min_timestamp` of 2^40 succeeded, and moved a shard's clock there. That spends the budget which snapshots and backups need.

**Cause.** The session trusts a timestamp in a request that it has built, and checks the caller's. It merged the caller's into the request, and a call passes one request for all its shards. So the second shard's copy counted as trusted,
which also ended the check for all later calls. Separately, any value was sent once one shard had been silent for 500 ms.

**Fix.** The request keeps its own timestamp. While a shard is silent, a value may be 2^33 above the highest known clock: that shard may be ahead by its own commits and by the 2^32 of a cut. A higher value is checked again until the deadline.

**Cost.** A true timestamp of a silent shard that is further ahead of all others is refused as `unavailable`. A wrong one within that distance still advances a clock, by 1/128 of the budget. A program that speaks the binary protocol itself is limited only by the budget.

**Test.** `TestMinTimestampAboveAllClocksIsInvalidAndAdvancesNone` and `TestMinTimestampFarAboveAllClocksWaitsForASilentShard`.
