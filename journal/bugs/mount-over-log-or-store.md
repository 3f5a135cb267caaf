# A mount over only `log/` or `store/` split the files of a running node

**Found by** the developer who fixed [a mount over the whole directory](mount-over-running-node.md).

**Symptom.** Copies were mounted over `store/` of three running replicas. After a stop and an unmount, all three originals were quarantined. With `log/`, the shard did not serve on its originals either.

**Cause.** Only the data directory was pinned. New segments and tables went to the replacement, while the current segment and the manifest stayed open in the original.

**Fix.** The node compares `log/` and `store/tables/` with the directories that it opened, before and after each operation on a path, and once a second. After a mismatch it closes its files, quarantines nothing, reports the cause in its status, and reopens them when the original has returned. It does not exit, because a service manager would restart it on the replacement, and a start on an outdated store can discard the log. Descriptor paths for the two would have let a move copy the replacement.

**Cost.** Two descriptors, and eight `stat` calls for each operation on a path. A replacement that interrupts Pebble's creation of a manifest still ends the process: 6 of 92 did with `erasure_time=30s`. Pebble must not continue after that failure, so its goroutine stays blocked, and the process cannot rely on closing the store. The manual describes the exit.

**Test.** `TestNodeWaitsUntilItsReplacedSubdirectoryReturns` and `TestGuardedFSChangesNothingInAReplacement` in `internal/node`. Both cases were rerun with bind mounts, and the originals had the last commit.
