# Claims in doubt made a healthy shard refuse unrelated claims

**Found by** the independent test of [request costs](../request-cost.md), before their release.

**Symptom.** A coordinator was partitioned while about 120 claims over 13 coaches of 16 KiB each were prepared. Their shard refused such claims on every other train as `overloaded` until the partition ended.

**Cause.** A prepared branch or group kept its charge in the budget of rows until its decision. Unlike the budget of branches, that one had no exemption for work in doubt.

**Fix.** When a branch or group is first in doubt, its charge moves to a second budget of the same size.

**Limit.** A second coordinator that is partitioned later, with a full budget of its own, fills the first budget again. An unbounded exemption would let successive partitions exhaust the leader's memory.

**Test.** `TestPreparedRowsInDoubtLeaveTheBudgetToOtherCoordinators`, with the mutation `rows-in-doubt-fill-the-budget`.
