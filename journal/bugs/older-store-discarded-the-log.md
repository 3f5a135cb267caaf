# A start on an older store discarded the intact log

**Found by** a review of `recoverEntryLog`, and by an independent test of disk faults.

**Symptom.** All three replicas started once on an empty or older `store/`, as with a missing mount. The shard still waited after the current stores had returned, and `force-rejoin` then lacked the commits after their checkpoints.

**Cause.** A start reset a log that begins above the store's checkpoint, and saved `hasLostWrites`, before any peer was known to have the data.

**Fix.** The entries stay in the file, and the replica reports an empty log and lost data, as before. Each start detects the gap again, so the loss is not saved. Only a completed handshake or an override saves it, and then resets the log. A replica whose store returns earlier has neither voted nor acknowledged anything, and needs a new handshake, because its restart marker is erased. To its peers it is an original disk that returns after a start on an outdated copy, which they already handle.

The quarantine was not used: it cannot rename a mount point, and the operator would have to move the logs back.

**Measured** on real processes. With three empty, absent or older stores, the shard waited, and served the last commit without `force-rejoin` once the current stores were back (one run each). Before the fix, the empty and the older stores lost it. One such replica recovered by itself in 8 of 8 cases: after a crash, without restart markers, after a state transfer and during an exclusion.

**Cost.** At most one more log write in such a handshake. No encoding changed. A confirmed exclusion still becomes unconfirmed at such a start, so if both of its replicas had one, they may need the excluded replica afterwards.

**Tests** in `internal/core/replica`: `TestOlderStoresKeepTheLogsUntilTheCurrentStoresReturn` fails without the fix. `TestOneOlderStoreRecoversAfterACrashAtAnyTime`, `TestDiscardedLogCountsAsLostAfterARestart` and `TestOverrideOnOlderStoresDiscardsTheLogs` cover the deferred reset. The mutations are `discard-log-before-handshake` and `discard-log-without-evidence`.
