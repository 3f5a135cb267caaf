# A writer on an incomplete copy ended the original backup

**Found by** the independent test of backups.

**Symptom.** `backup --follow` on a copy that lacked a log segment replaced the original's feed. With 20 ms of delay on one shard, the original's writer exited.

**Cause.** It looked once, found the feed absent or incomplete, and took that for an operator's deletion.

**Fix.** A writer whose feed vanishes while it runs waits up to 6 s for another writer to create it, and then continues with a feed of its own.
An earlier attempt also waited at each start. Each attempt of an agent then held the lock and claimed to write, which hid a deleted feed from the alert. So a feed that is absent at the start fails at once.

A second report, an exit after 15 s of failed reads of `changes.json`, no longer repeats: the writer opens the backup again when the head has changed.

**Cost.** A running writer reports an operator's deletion 6 s later.

**Test.** `TestWriterWaitsForAFeedThatAnotherWriterRecreates` and `TestAbsentFeedFailsAResumptionWithoutAWait` in `internal/ops/backup`.
