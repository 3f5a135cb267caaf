# A mount over the data directory of a running node split its files

**Found by** an independent test of the operator's tools.

**Symptom.** After a mount or a rename over their directories, running nodes created tables and log segments in the replacements. All three originals were quarantined as corrupt at their next start. After a rename without a replacement, even of a link's target, the nodes exited.

**Cause.** The log and the store resolved the directory's path again for each file, while the manifest and the current segment stayed open in the original.

**Fix.** Every path of a running node begins with `/proc/self/fd/N`, for a descriptor of the locked directory. That covers Pebble, direct I/O, the fault injector and the copier of a move alike; a `vfs.FS` on `os.Root` would have covered only the first. Logs, statuses and errors replace that prefix with the directory's current path. The next start [recognizes the replacement as outdated](outdated-copy-at-same-path.md).

A first version replaced the prefix in every attribute of a log entry. An independent test found that this changed a client's key in the audit log, which `TestMessagesNameTheCurrentPathOfAPinnedDirectory` now checks.

**Cost.** One descriptor, which stays open until the process exits. Without `/proc`, a node warns and uses the real path. A mount over `log/` or `store/` alone has [another fix](mount-over-log-or-store.md).

**Test.** `TestRunningNodesWriteNothingToReplacementsOfTheirDirectories` and `TestStoreWritesTablesToTheLockedDirectoryAfterItsReplacement` in `internal/node`; `TestExitErrorNamesTheRealPathOfTheDataDirectory` in `internal/ops/cluster`. The case was rerun with mounts of ext4 and XFS on loop devices.
