# A gateway serialized deletions at a long round trip

**Found by:** the second independent test of the fixes of roles. It was never released.

**Symptom.** With 60 ms of delay between nodes, a gateway with its own token began one deletion of a caller at a time. Two thirds of the calls of 64 connections were refused at their timeout, although no leader had refused any.

**Cause.** The gateway [took each first page above 100 ms for a leader's refusal](deletions-of-one-caller-stalled-others.md), so each paced call renewed the pacing.

**Fix.** A call is slow if it takes 100 ms longer than twice the minimum latency of the successful calls of the last 5 s. The client repeats a refused request internally, so the exact signal would have needed a new result in its API.

**Cost.** A large increase of the round trip serializes a token's first pages for about 7 s, until the minimum has expired.

**Test.** `TestLongRoundTripDoesNotSerializeDeletions`.
