# remove-hosts succeeded without moving anything

**Found by** an independent test of the operator's tools.

**Symptom.** Three hosts were added, removed and added again. A second removal, in a remaining host's directory, printed "0 replicas to move" and exited with 0 while they had a whole shard.

**Cause.** That copy of the file still had the `resize` record of the first removal, which the command took for its own plan. It never checked its result.

**Fix and cost.** A record without pending moves counts only if its result holds. At its end, a resize waits until all shards have three ready replicas at the locations that it knows, and fails unless the added hosts have nodes and the removed ones none. So a node that is down delays the command's exit, even if its shard had no move.

**Test.** `TestRemovalDoesNotTakeAnEarlierOneForItsPlan`, `TestResizeFailsIfItsPlanLacksAMove` and `TestRepeatedResizeWaitsForTheMovesOfTheFirst` in `internal/ops/cluster`.
