# A run passed although no replica of a shard was audited

**Found by** an independent review of the tester.

**Symptom.** With one replica of a shard missing, the verdict was `inconclusive`. With all three missing during the audit, it was `pass`.

**Cause.** The checker visited only the shards that had an audit, and the history did not record how many shards there were.

**Fix and cost.** The history records the shard count, in the runner and in the simulator, and each shard needs three audits. A history of an earlier release lacks the count, and is checked as before. No cost.

**Test.** `TestShardWithoutAuditsIsInconclusive`.
