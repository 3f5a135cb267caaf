# Overload at a long round trip ends as unknown (open)

**Found by** the independent test of round-trip jumps: two shards on one core, 25,000 purchases a second, a timeout of 2 s, and a round trip of 300 ms, at which a purchase takes 1.5 s.

**Symptom.** 459,000 purchases ended as `unknown` instead of being refused. Before the limits followed round-trip jumps, it began later, and they were 135,000. A timeout of 5 s avoids it.

**Cause.** `flow.Limit` targets twice the base latency, even above the timeout. *Inferred:* `Controller.isExpired` also starts a transaction with 0.5 s left, although the network alone takes 0.9 s.

**Attempt.** A factor of 1.2 instead of 2 for a base latency near the timeout left 200,000 unknown outcomes in one run, so it was not kept. The second cause needs an estimate for each transaction, because one on a single shard takes fewer round trips.

A second attempt lowered that factor to as little as 1.1, also for the work in transit, and refused a queued transaction with less than six round trips left. It left 418,000 and 352,000 unknown outcomes, against 335,000 without it, on a busy machine.
The leader's limit stayed near 16,000 with at most 9,400 transactions running and none queued, so neither rule applied. The limit must first follow such a latency down.

**Test.** `TestLimitKeepsTheLatencyOfADistantServerBelowTheTimeout` is expected to fail.
