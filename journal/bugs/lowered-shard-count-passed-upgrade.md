# A lowered shard_count passed the upgrade from format 1

**Found by** a review of the documented limits.

**Symptom.** Two shards with few rows were upgraded with `shard_count: 1`, and without the second one's directories. A retried order then charged twice.

**Cause.** Rows that also fit a higher count were refused only if their probability was below one in a million. A last shard without rows passed every count.

**Fix and cost.** The last shard needs a row that no higher count explains. A right count needs `PUCKETT_CONFIRMED_SHARD_COUNT` once if that shard is empty, and with a probability of at most 2^-n if its rows are in n slots.

**Test.** `TestLoweredShardCountIsRefusedWithAnyRowCount` in `internal/node/format1`.
