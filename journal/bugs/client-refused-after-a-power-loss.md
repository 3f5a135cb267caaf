# A client refused purchases as overloaded after a power loss

**Found by** the measurements of starts.

**Symptom.** All leaders served 1.7 s after their start and refused almost nothing, but the client refused 77,426 purchases as `overloaded`. Its own process had stalled for 640 ms just after the first answers.

**Cause.** A client's queue refuses only if its wait would also be too long at the shard's recent rate. That rate decays within 3 s, so after an outage one short stall looked like a shard without capacity.
That this explains the real run is inferred. The simulator showed it with 22,168 refusals.

**Fix.** The rate does not decay while a shard has no leader.

**Test.** `TestPeakIsNotRefusedAsOverloadedAfterAPowerLoss`.
