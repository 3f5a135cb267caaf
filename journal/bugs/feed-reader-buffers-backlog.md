# A feed reader buffered the whole backlog after an in-doubt transaction

**Found by** an independent test of the backup tools.

**Symptom.** One consumer took a node to gigabytes, and `ReadFeed` without a continuation hardly advanced.

**Cause.** An undecided intent keeps the resolved timestamp of every chunk constant, and the reader buffered all entries until it rose.

**Fix and cost.** At 1 MiB of unresolved entries the reader scans ahead, keeps only late entries and the lowest timestamp of each page, and then rewinds. Such a range is read twice, and once more for each further late entry at worst. That alone bounded the memory, but a caller without a continuation repeated the scan in each call. So a server now resumes a suspended subscription with the same cursor, with the present timestamp of the new call. A caller that alternates between servers still repeats the scan.

**Attempt for alternating callers.** A prototype on the unit test's backlog let each server's suspended reader skip forward to the caller's cursor. The backlog was read 2.8 times with two servers, 3.6 times with three, and 8 times with twelve, as without it.
So it is no fix behind a load balancer with many nodes, and it discards buffered entries beside a running fetch, where a mistake would skip transactions. It was not kept.

**Test.** `TestLateEntriesAreDeliveredInOrderWithBoundedBuffer`, and with `commit_rounds=1` on the simulated cluster `TestFeedDeliversTheBacklogOfAnInDoubtIntentInBoundedSteps`. Expected to fail, for the known issue that remains: `TestNewReaderDoesNotRepeatTheScanForLateEntries`.
