# Erasure was paced even when it was late

**Found by:** review of the open leads.

**Symptom.** On one shard with 90 MB, a deleted value stayed in a table for 129 s with `erasure_time=60s`. With 19 MB it stayed for 29 s of 18.

**Cause.** An idle replica wrote checkpoints at 0.5 MB/s and rewrites at 2 MB/s, whatever the deadline. A paced warm-up also keeps replaced tables.

**Fix.** The pauses of a checkpoint or a rewrite shrink to nothing within a quarter of a step, and those of a warm-up end after one step. The two cases took 21 s and 4 s, in one run each. Cost: with a short `erasure_time` and a large store, these writes compete with the log.

**Test.** `TestCheckpointThatDelaysErasureDoesNotPause`, `TestRewriteThatDelaysErasureDoesNotPause`, `TestWarmupThatDelaysErasureDoesNotPause`.
