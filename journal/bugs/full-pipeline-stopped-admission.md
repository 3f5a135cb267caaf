# A leader with a slow link started none of its clients' transactions

**Found by** an independent fault test with `max_proposals_in_flight=8`, the default on several machines.

**Symptom.** With 40 ms of delay at one host, its leaders refused every purchase that they coordinate, for as long as the delay lasted.

**Cause.** Admission paused at four sealed batches, and counted the proposed ones, however small. Prepares of other shards need no admission, and kept eight in flight.

**Fix.** Only the full batches that wait for a proposal count. A limit on the bytes in flight would have had the same defect at a higher load.

**Why tests missed it.** Loopback hosts get one proposal in flight. The simulator draws 8, but a refusal during a fault is no violation there.

**Test.** `TestLeaderWithSlowLinkAdmitsItsClients`, and the mutation `admission-counts-proposed-batches`.
