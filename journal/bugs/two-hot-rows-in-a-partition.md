# A partition of one hot row's shard can stop the sales of another (open)

**Found by:** independent history check.

**Symptom.** Journeys fetched and bought two hot rows on two shards. With one shard cut off, purchases of the other row were refused `in_doubt` until the partition ended.

**Cause.** A transaction has one coordinator. The other hot row's shard prepares an exclusive lock for it, and sees the same messages whether the coordinator has committed or aborted.

**Fix.** None. This is a case of [a cut-off coordinator](cut-off-coordinator-strands-rows.md). If each of two separated shards could end the transaction alone, both would need to know the result before either answers, and the last message between them can always be lost. These designs were analyzed, and none was built:

| Design | Why it fails |
|---|---|
| Another coordinator | A third shard strands both rows. |
| The decision on a majority of several shards, as in Paxos Commit | It survives the loss of one shard, but not a split that leaves the row with a minority. It is another commit protocol, with more records in every turn. |
| Let additions pass an in-doubt holder that only read and added | The holder T may still lack a lock elsewhere. A purchase U passes it and is answered, a later V writes that other row, and T then locks it and commits. T precedes U, U precedes V, and V precedes T. |
| The same, with the hot row prepared last | It adds a round to every turn. T's timestamp must also stay below U's for snapshots and feeds, and the participant does not know it. A put still blocks the row. |

Additions without a read take no exclusive lock, and strand only their own units.

**Test.** `TestPartitionOfOneHotRowLeavesAnotherOnSale`, as an expected failure.
