# Prepared branches exhausted memory

**Found by** an independent stress test.

**Symptom.** 27 MiB of prepared transactions took the replicas of one shard past 1 GiB.

**Cause.** A participant limited only its waiters, so every coordinator added its own 8 MiB. Each checkpoint copies all prepare records several times.

**Fix and cost.** A participant refuses a new prepare as `overloaded` above 12 MiB of bulk branches, or 12 MiB of other branches. The refused branch has no lock and nothing waits for the budget, so there is no deadlock. Restored branches are counted and never refused. The copies in a checkpoint remain: the original case now peaks at 568 MiB.

**Test.** `TestParticipantLimitsPreparedBytes`.
