# A partition of one hot row's shard can stop the sales of another (open)

**Found by:** independent history check.

**Symptom.** Journeys fetched and bought two hot rows on two shards. With one shard cut off, purchases of the other row were refused `in_doubt` until the partition ended.

**Cause.** A transaction has one coordinator. The other hot row's shard prepares an exclusive lock for it, and sees the same messages whether the coordinator has committed or aborted.

**Fix.** None. This is a case of [a cut-off coordinator](cut-off-coordinator-strands-rows.md). If each of two separated shards could end the transaction alone, both would need to know the result before either answers, and the last message between them can always be lost. Two designs were only analyzed:

| Design | Why it fails |
|---|---|
| Another coordinator | A third shard strands both rows. |
| The decision on a majority of several shards, as in Paxos Commit | It survives the loss of one shard, but not a split that leaves the row with a minority. It is another commit protocol, with more records in every turn. |

**The attempt.** A prototype let additions pass an in-doubt holder that had only read a counter and added to it.

| Version | Result |
|---|---|
| The participant lowers that exclusive lock to a reservation of units. | Promise 1 fails. The holder commits with a timestamp above the purchase's, and so has read a stale row. |
| The participant also advances its clock by 2^20, and a coordinator commits only within 2^20 of every vote. | The hot row sells in 12 of 12 partitions on real processes, but promise 1 still fails. The holder T lacks its lock on a wallet. A purchase U passes T and is answered, a later read V sees the wallet unchanged, and T then locks it and commits. T precedes U, U precedes V, and V precedes T. |

Both versions passed 2,000 simulated runs. `TestAdditionKeepsItsOrderWithAnInDoubtReader` has that schedule. The random `TestSeedsPassWithPartitionsBetweenShards` was written for it: of its 100 seeds, 28 fail with the first version and 4 with the second. The store passed 4,000.

A third version was not built: before the first purchase passes, the participant would durably advance the clocks of T's other participants, so that their later votes do not count. That needs their list in each prepare record,
a new message, and a coordinator that never takes its own units last. It would still leave the row blocked if another participant is cut off too, or if T puts the row or only reads it.

Additions without a read take no exclusive lock, and strand only their own units.

**Test.** `TestPartitionOfOneHotRowLeavesAnotherOnSale`, as an expected failure.
