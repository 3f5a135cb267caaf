# A node exited because its restart marker had been deleted

**Found by** `TestCancelledDestinationDoesNotTakeTheGenerationOfTheNext`, on a busy machine.

**Symptom.** The destination of a move exited with `open /dev/shm/puckett-.../origin: no such file or directory`.

**Cause.** A cancelled destination and its successor have one name, so on one machine they share a marker, which the first deletes when it exits. A node writes the marker's origin whenever it opens its log, and treated the missing directory as fatal. Any cleaner of `/dev/shm` could cause the same.

**Fix.** The node erases the record and continues with a handshake, as after a reboot.

**Test.** `TestDeletionOfAnOpenMarkerErasesItsRecord`.
