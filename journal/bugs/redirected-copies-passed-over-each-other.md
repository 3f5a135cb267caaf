# Two redirected copies of a purchase passed over each other's seats

**Found by** a review of the [fix for redirected retries](redirected-retry-passed-over-its-own-seats.md).

**Symptom.** Two clients sent one request, and both were redirected to its train's shard. The first copy's prepare was lost. The only buyer got units 2 and 3, while 0 and 1 stayed free.

**Cause.** Only the lock of the outcome row ordered copies, and a redirected one selects its seats before it has that lock.

**Fix.** A coordinator indexes its transactions with selections by their ID, unless that is of its own shard. A later copy waits once, without locks, until the earlier one has ended. No message or record changes.

**Cost.** One hash, insertion and removal for each redirected purchase with selections, and one comparison for the others.

**Limits.** At most 8 copies wait for one transaction, so that a flood of duplicates is not answered one at a time. Two cases remain, in which the seats' shard sees two buyers:

| Case | What a fix needs |
|---|---|
| The copies have different coordinators | The transaction ID in each prepare and record of a claim, which is a new format and slows every purchase. Or the lock of the outcome row before the selection, which adds a round to each redirected one. |
| The first attempt is in doubt behind a partition | The same IDs, and a proof that the first attempt has aborted. The successor's vote for the retry is one, so the retry's coordinator would have to relay it. |

So a fix exists for both, but none without a cost on the purchase path: a shard that lacks the IDs receives the same messages as from two buyers, and may not delay the second of those. Neither was built.

**Test.** `TestClaimRuleRedirectedCopyWaitsForTheEarlierOne`, and the mutation `redirected-copies-run-at-once`. `TestKnownIssueRetryPassesOverItsOwnSeatsInDoubt` and `TestKnownIssueCopiesAtTwoCoordinatorsPassOverEachOther` are expected to fail.
