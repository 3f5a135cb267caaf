# Each choice evaluated all earlier steps again

**Found by** the independent test of assigned seats.

**Symptom.** One transaction with 256 `release_bits`, 16 releases of holds and 32 claims stopped its shard for 1.5 s, and deposed each leader that it was sent to.

**Cause.** Each choice projected its candidates from their first step: 32 × 768 steps × 256 units. It projected a hand-off chain again too.

**Fix.** A resolution keeps the projection of each candidate, and a choice continues it. The transaction takes 70 ms, and is [paced](../request-cost.md) by that time.

**Test.** `TestChoicesEvaluateEarlierStepsOnce`, and the mutation `choice-repeats-earlier-steps`.
