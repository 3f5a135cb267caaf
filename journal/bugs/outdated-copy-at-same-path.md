# An outdated copy passed at the path of its original

**Found by** independent tests of the operator's tools.

**Symptom.** Copies of all replicas of a shard served an overwritten value. They had the real path and file system ID of their originals, or were taken between two crashes, or a power loss had taken the end of the token log.

**Cause.** The stop token says nothing about a node that was killed. And a start on an older copy in the same directory cannot be refused, because one such replica must catch up without an operator.

**Fix.** Each machine has a *write record*: the history, incarnation and frame number of a write that is durable in the log. It is synced after the first write of each start and before any Raft message, then once a second, and at a stop. It is a lower bound, so no crash makes current files contradict it.

Files without that write count as a lost disk, and keep that in their own state, because later starts add frames. One such replica catches up as before. Two of them, or one beside empty disks, complete no handshake until the originals return or the operator accepts the loss. The same now holds if the restart markers are the evidence. On another file system or link target, the start is refused.

An independent test broke a first version, which compared the three fields in lexicographic order. A replica that entered a new history after its join then accepted any copy from that history. Each field now counts by itself, as `TestLogIsOutdatedIfAnyFieldIsBelowTheWriteRecord` in `internal/node` checks.

**Cost.** One `fdatasync` of 85 bytes in the cluster directory at each join, and one a second on a goroutine while the log grows. It overwrites in place, so only the first needs free space, except on a copy-on-write file system. A deliberate restore of two or three replicas from file copies needs `force-rejoin`, and may need it even if an earlier build has run on them since. No encoding changed.

**Limit.** A copy that lacked only the last second before a crash still passed. The record has since been [written before each acknowledgement](copy-passed-after-crash.md), which leaves a power loss and a read-only cluster directory.

**Test.** `TestOutdatedCopiesAtTheSamePathWaitForTheirOriginals`, `TestOverrideOnOutdatedCopiesMakesTheOriginalsOutdated`, `TestNodeRefusesACopyBetweenTwoKillsAtTheSameMountPoint` and `TestCurrentFilesPassWithAnEarlierOrTornWriteRecord` in `internal/ops/cluster`; `TestOutdatedDisksKeepTheHistoryUntilTheOriginalsReturn` in `internal/core/replica`, with the mutation `outdated-disks-serve`. `TestKnownIssueCopyOfRunningNodesPassesAfterAnImmediatePowerLoss` is expected to fail. The cases were rerun on ext4 and XFS on loop devices, including a clone of the device and a renumbered one.
