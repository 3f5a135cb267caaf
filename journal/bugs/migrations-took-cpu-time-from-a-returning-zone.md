# Migrations took CPU time from a returning zone

**Found by** the independent test of starts at peak.

**Symptom.** When a zone returned during a growth on saturated hosts, the p99 exceeded 500 ms for several seconds.

**Cause.** A migration took its full pause only while its own shard had a queue. A new shard has none.

**Fix.** Copies and purges [pause](../migration-pacing.md) by the spare CPU time of the busiest host of the shard's replicas.

**Cost.** On saturated hosts a growth began 9 migrations in place of 12 in the same time.

**Test.** `TestHandoverIsPacedByTheBusiestHostOfItsTarget`, with a mutation.
