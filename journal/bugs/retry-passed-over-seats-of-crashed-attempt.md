# After a crash, a lone buyer got the second-best seat

**Found by** the independent test of assigned seats, from a known limit of the [earlier fix](lone-claim-passed-over-its-own-seats.md).

**Symptom.** The coordinator of the only claim on a coach was killed while it waited for the vote. The retry got unit 1, and unit 0 stayed free.

**Cause.** The dead attempt keeps its reservation until the successor answers a query. The retry has another attempt ID, and a member has no transaction ID, so the participant took it for another buyer.

**Fix.** While an earlier term of a shard has an undecided claim on a participant, that participant answers the shard's new claims with the existing deferred vote, and the coordinator asks again.
The successor ends those claims with one query or decision, because a claim has no intent. The participant keeps nothing for a deferred prepare, and the previous release understands the vote.

Sending the transaction ID with each claim would have been exact, but needs a new format, and bytes in every purchase's prepare and record.

**Cost.** One comparison for each prepare. After a change of leader, that shard's claims on a participant with such a reservation take one or two more log rounds.

**Limit.** A retry that another shard coordinates, as on a hot train, has [its own fix](redirected-retry-passed-over-its-own-seats.md).

**Test.** `TestClaimRuleRetryAfterACrashGetsTheBestSeats`, and the mutation `claim-passes-over-a-crashed-attempt`.
