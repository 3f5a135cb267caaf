# Two accepted losses during a handover left a slot with two owners or none

**Found by** the design of slot migration, which had left the case open. Scenarios then showed three failures.

| Losses, after the source's release | Symptom | Cause | Fix |
|---|---|---|---|
| A third shard, then the source | No owner | The third shard had logged the release from the source's answer. The source took that for an adoption, while its query canceled the import. | A source shows an unconfirmed release only to its target. Others get the slots as its own, with the highest version below the release. |
| The target, then the source, while the target still waited for a third shard | Two owners | The target used an answer that the source had since lost. Its own answer had let the source keep the slots. | A query from a new recovery epoch restarts a verification. A delayed answer is recognized by its delta count gap, which has the sender's recovery epoch. |
| Source and target, both back to before the cluster's first migration | Clients that had heard of the release never reached the slots | No log had a migration, so the source did not raise its versions. | It also raises them if another shard has had a loss. |

**Rejected.** A source could delay its answers to third shards until the confirmation. Two migrations whose targets both verify would then wait for each other.

**Cost.** No message or record changes. After losses on two shards, a cluster has a slot table even if it has never migrated.

**Limit.** A target that has logged the release in its verification keeps the slots. If the source then loses the release, the target has only the rows that it had copied, as after a lost adoption.

**Test.** `handover_double_loss_test.go` in `internal/tester/scenarios`, with four mutations.
