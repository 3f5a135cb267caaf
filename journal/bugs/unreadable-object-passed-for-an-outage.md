# An unreadable object passed for an outage, and an outage for an absent object

**Found by** the independent test of outside services.

**Symptom.** One corrupt or archived object made `restore` and `--verify` fail although an earlier copy was intact. `--follow` exited at each start or retried the object forever, took no new copy, and reported a lag of 1 s. A proxy's 404 during a restart of the server ended the backup.

**Cause.** Every failed read was an outage, whatever other requests did. The S3 library turns a 404 without an error document into `NoSuchKey`.

**Fix.** `readStoredObject` classifies all failed reads, in a directory too. An object is damaged if it is listed, and two reads fail that are each followed by a successful read of another object. Throttling is never damage. A 404 without an error document is an outage.

A wrong verdict of damage costs a full copy or a failed restore, but no data: a reader only falls back to the same restore point, and pruning keeps everything unless a copy is intact.

**Cost.** The verdict takes about 10 s for a server error, and under 1 s for a denial. Generations are not pruned while every copy older than `--keep` is unreadable, because an archive tier can return them.

**Test.** `TestUnreadableObjectIsDamage` in `internal/ops/backup`, and `TestProxyWithoutBackendIsAnOutage` in `internal/ops/objectstore`. `TestReadErrorIsNotTheEndOfTheBackup` required each failed read to fail the restore. It now also accepts a restore of the same point, and the word "damaged" for an object, though not for a listing.
