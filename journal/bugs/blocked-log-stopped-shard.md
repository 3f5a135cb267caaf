# A full standard error pipe stopped a shard

**Found by:** a test modelled on a public report about etcd.

**Symptom.** When a log collector stopped reading, the leader's next log line blocked its event loop. Its peers blocked on the line about the election. A closed pipe ended each node with `SIGPIPE`.

**Fix.** A log call only formats its entry and queues it. The main log, the audit file and the deletion files each have a goroutine and a queue of 4 MiB, so one stalled file delays no other. A full queue drops entries, and a later line counts them. The final error uses the queue too, and the exit waits for at most 3 s. `O_NONBLOCK` was no option: it has no effect on a regular file, and changes the pipe for all who share it.

**Cost.** A crash loses the entries that are still queued, so an audit entry is no longer in the file before its action.

**Later fixes.** [A panic beside a full pipe](panic-hung-on-full-pipe.md), and [dropped audit entries](audit-entries-were-dropped-or-hidden.md).

**Tests.** `TestUnwritableStandardErrorNeitherStopsNorEndsAServer`, `TestEveryEntryOfAStalledLogIsWrittenOrCounted` and `TestLogContinuesBesideStalledAuditFiles`.
