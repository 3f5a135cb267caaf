# `puckett run` checked neither promise 6 nor that a commit had its majorities

**Found by** an independent review of the tester.

**Symptom.** The manual said that the tester checks every promise. A run passed however long an outage stopped other shards, and whatever committed without a shard.

**Cause.** Promise 6 had only figures. The recorded outages start before a fault acts and end after it, so they can excuse a failure but cannot forbid a commit.

**Fix.** The history also has confirmed outages: from the completed injection to the start of its removal, and only where no route through any nodes remains. `majorities` forbids a commit within one. A first version joined consecutive outages, which is wrong: a prepare can pass during one and its vote during the next.

`shard_isolation` fails if all calls of a reachable shard, pair of shards or row fail for 10 s of an outage. A rule for single calls would fail correct runs on a busy machine.

**Limits and cost.** Shorter outages, such as those of `chaos`, leave `shard_isolation` not exercised. A history does not name coordinators, so every transaction that an outage affects may be in doubt. The check therefore cannot tell `commit_rounds=1` from the default; `TestDefaultOptionsStrandNoUnitsOfAHealthyShard` does. A history with a long outage takes five more passes on one core.

**Tests.** `TestCommitWithinAConfirmedOutageViolatesMajorities`, `TestStallDuringAnOutageOfAnotherShardViolatesIsolation`, `TestLongOutageExercisesMajoritiesAndIsolation`, `TestConfirmedOutagesHaveOnlyShardsWithoutAnyRoute`, `TestPartitionOfRestartingNodesIsNotConfirmed`.
