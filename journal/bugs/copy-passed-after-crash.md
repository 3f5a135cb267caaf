# A copy of a running node passed after a crash

**Found by** independent tests of the operator's tools.

**Symptom.** The directories of three running replicas were copied, a row was overwritten, and the nodes were killed. After `down`, the copies served the earlier value, and the originals counted as outdated (3 of 3 runs).

**Cause.** The [write record](outdated-copy-at-same-path.md) was updated once a second. Only the restart marker knew the later writes, and `down`, a reboot and a new container remove it.

**Fix.** The replica learns of a log sync only after the record has its frame. That write goes to the page cache, which outlasts the process and its container, and which an orderly reboot writes back. It still follows the sync, so the record stays a lower bound. This makes it unnecessary for `down` to save the marker. The copies now wait, and the originals serve the later value (3 of 3 runs). `chaos` on 3 shards passes, with its power loss of all nodes.

**Cost.** One `pwrite` of 85 bytes on the event loop for each log sync: median 13 µs, p99 128 µs and maximum 6.7 ms in 22,659 calls, against 28 µs, 391 µs and 94 ms for the `io_submit` of the same syncs. On 144 nodes at 250,000 purchases a second, three runs of `crush` had a p99 of 51, 41 and 47 ms (ad5ab01), alternating with 57, 43 and 45 ms before (c881726). Slow or failed writes move to a goroutine. A stalled cluster directory now stalls the replica, as does a full one on a copy-on-write file system, and any other write error there ends the node. No encoding changed.

**Attempts for the rest.** After a power loss, the record can still be a second old. Four variants ran on 2 shards, three times for 6 s each, on one busy machine with 32 cores and one ext4 disk. The table has the medians; single runs differ by up to three times.

| Record before each acknowledgement | p50 at 200 purchases/s | Node CPU time | p50 at 15,000/s | Node CPU time |
|---|--:|--:|--:|--:|
| None | 6.1 ms | 1.6 s | 12.5 ms | 5.5 s |
| Written on the loop (kept) | 5.5 ms | 1.7 s | 8.9 ms | 6.4 s |
| Written on a goroutine | 7.0 ms | 2.0 s | 19.3 ms | 5.7 s |
| Written and synced on a goroutine | 10.1 ms | 2.5 s | 23.5 ms | 5.8 s |

The synced variant would close that second if the cluster directory is not restored too. It was not kept: it adds a serial sync to every round of every commit, and makes the cluster directory's disk a second log device, to detect a restore of two replicas, which [is no tolerated fault](../../docs/guarantees.md#faults-that-are-not). The two syncs cannot overlap: a record ahead of the log would make current files look outdated after an ordinary power loss.

With a read-only cluster directory, no rule can work. Let the power fail at the time of the copy in one execution. In another, let the nodes commit more, lose power, and receive the copies. The data directories are all that the nodes can write, so both executions start with the same file contents. A node that distrusts its disk in the second does so in the first, and every power loss of all nodes would need `force-rejoin`. Refusing to run instead would stop installations that earlier releases accepted. The directory is writable in all shipped deployments.

**Test.** `TestCopiesThatLackOnlyTheLastCommitBeforeAKillAreOutdated` in `internal/ops/cluster`; `TestGateWithholdsEachSyncUntilItsFrameIsRecorded` and `TestGateLeavesSlowWritesToItsGoroutine` in `internal/node`. `TestKnownIssueCopyOfRunningNodesPassesAfterAnImmediatePowerLoss` is expected to fail.
