# A followed shrink can leave an unusable file

**Found by** the independent test of followed shrinks. It is open, and affects no row.

**Symptom.** A host with the file of a growth runs `up` while one shard has no leader, after the other hosts have deleted the removed group. Once the cluster has recovered, `up`, `reshard` and `reshard --cancel` time out on that group.
Separately, after a cancelled growth and a shrink, `status` with the operator's file misses the next growth.

**Cause.** Without all leaders, `follow_shrink.go` saves the shrink as a goal with the leaders' epoch, so the file never counts as outdated again. In the second case `ComputeNextGeneration` is 1 too low.

**Why the change stays.** Without the goal, no surviving file can accept a loss after the machine that ran a shrink is gone. A copy of the current file repairs both cases.

**What a fix needs.** A goal that ends when the logs confirm the shrink, and a next generation that is in the logs instead of being derived.
