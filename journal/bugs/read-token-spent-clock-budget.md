# A read token prevented all snapshots through the Go SDK

**Found by:** independent stress test.

**Symptom.** A client with a tiny queue read with a rising `MinTimestamp`. The shard's clock jumped to 2^40, and exports failed.

**Cause.** The client's own queue refused the round that checks the timestamp. A failed check sends the value anyway, so that a silent shard blocks no call to others.

**Fix.** The check bypasses the queue's limit; only one runs at a time. A program that speaks the binary protocol itself can still spend the budget. Calls during another shard's outage have [their own fix](min-timestamp-on-several-shards.md). Cost: none.

**Test.** `TestReadRoleCannotDelayWriters`.
