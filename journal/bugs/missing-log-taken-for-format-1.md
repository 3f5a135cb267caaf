# A store without its log was taken for format 1

**Found by** an independent test of storage faults.

**Symptom.** A node whose `log/` was deleted waited for the cluster's last shard, which was down, although both of its peers served.

**Cause.** The log's header has the format, and a directory without one was assumed to have the oldest.

**Fix and cost.** Such a directory is migrated only if its store has a checkpoint of format 1. That opens the store once more.

**Test.** `TestStoreWithoutLogDoesNotWaitForTheLastShard` in `internal/node`.
