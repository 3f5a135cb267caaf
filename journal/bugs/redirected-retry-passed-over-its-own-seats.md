# A redirected retry got the second-best seat

**Found by** a review of the [earlier fix](retry-passed-over-seats-of-crashed-attempt.md), which covered only retries at the crashed coordinator's shard.

**Symptom.** A coordinator crashed while its only claim was prepared. The retry had another coordinator, as on a hot train, and got units 2 and 3 while 0 and 1 stayed free.

**Cause.** The seats' shard deferred only the prepares of the shard with the dead attempt. It did not defer its own claims, and a retry that began before the election had selected its units by then.

**Fix.** A shard selects no units for any coordinator, or for itself, while it has an undecided claim of a term that it knows to be over, unless that term's successor is silent.
Every coordinator of a transaction has some of its keys, so each retry needs the vote of the dead coordinator's successor. An attempt with claims is therefore repeated if the leader of a participant, other than the seats' shard, has changed since it began.
A late prepare of a deposed leader reserves no seats. No message or record changes. A node of the previous release only lacks the rule.

**Cost.** Two comparisons for each claim. After a change of leader, the claims on a shard with such a reservation wait for one round trip, or for the failure detector if the successor is silent. Claims in progress that need the new leader prepare twice.

**Limit.** While the seats' shard is cut off from the successor, the dead attempt is in doubt. Deferring all claims then would break promise 6. Deferring only the retry needs the transaction ID
in the prepare and the record of every claim, and could only turn the second-best seat into a refusal. See also [copies that run at once](redirected-copies-passed-over-each-other.md).

**Test.** `TestClaimRuleRedirectedRetryAfterACrashGetsTheBestSeats` and `TestClaimRuleSilentSuccessorDelaysNoBuyer`, with the mutations `claim-passes-over-another-shards-crashed-attempt`, `claim-precedes-the-successor` and `claim-waits-for-a-silent-successor`.
