# One start on an abandoned store raised the saved commit index

**Found by** an independent test of [the fix that keeps the log](abandoned-store-beside-current-log.md), which caused it.

**Symptom.** A replica started once on a `store/` from before an accepted loss, and then on its current one. It applied an uncommitted entry, the leader entered a new history, and a feed expired.

**Cause.** The handshake saved the abandoned checkpoint's index as the commit index. The next start took the whole log for committed, and the disk for lost.

**Fix.** While the log does not continue the checkpoint, no commit index above the recovered one is saved. On real processes the case passed 2 of 2 runs.

**Tests.** `TestAbandonedStoreDoesNotRaiseTheSavedCommitIndex`, and the mutation `save-abandoned-commit-index`.
