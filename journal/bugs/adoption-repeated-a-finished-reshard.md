# `cluster adopt` repeated a finished reshard

**Found by** the independent test of operations.

**Symptom.** After `adopt` in a host's directory, the agents undid the migrations since the last growth.

**Cause.** A host gets its copy of the file while the growth waits for its nodes, so that copy keeps the goal. `adopt` took it into the catalog.

**Fix.** The catalog never begins with a goal. `adopt` drops one if all shards have logged its shard count and none is migrating, and otherwise refuses.

**Cost.** An interrupted `reshard` or `migrate` no longer continues after the adoption. Repeat it.

**Test.** `TestAdoptionRefusesAnOutdatedFileAndRepeatsNoFinishedGoal`.
