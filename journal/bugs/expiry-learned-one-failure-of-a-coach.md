# A hold with many claims on a replaced coach never expired

**Found by** the independent test of assigned seats.

**Symptom.** A hold had 32 claims on one coach, which a put then replaced. At a round trip of 80 ms it never expired, kept its seat on another train, and could still be confirmed.

**Cause.** The [earlier fix](expiry-learns-one-failure-per-attempt.md) lists one failure for each key. Additions to a key are summed, but each claim has its own `release_bits`. So the expiry needed 32 attempts, timed out after 5 s, and began again.

**Fix.** The evaluation of an expiry also lists each later `release_bits` of the key that fails in every outcome, whether the coach was replaced or deleted, or the seats were released. The vote already has a list, so no format changes.

**Test.** `TestExpiryFindsTheFailedReversalsOfOneCoachInOneAttempt`, and the mutation `expiry-learns-one-failure-of-a-coach`.
