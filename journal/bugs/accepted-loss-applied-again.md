# An earlier accepted loss let outdated copies serve

**Found by** an independent test of the core.

**Symptom.** After a completed `replace-host --accept-data-loss`, a shard started on two copies from before it, and an empty directory of the replacement. It served a counter of 0 instead of 50, without `force-rejoin`.

**Cause.** Outdated replicas stop waiting at the reply of an empty replacement whose history has no entry yet. Every start enters the recorded history, so a replacement that had lost its disk sent that reply again.

**Fix.** A holder that has joined before and lost its data withholds such a reply from peers that have lost theirs, for as long as it waits for current disks itself. An intact peer, an override or a new replacement ends that. A flag in the reply would have needed a new protocol version.

**Cost.** The outdated replicas also report a missing reply. A machine without a record of its join still looks like a replacement that accepts the loss.

**Test.** `TestAcceptedLossOfAReplacementCoversNoLaterLoss` in `internal/core/replica`, with the mutation `replacement-accepts-later-loss`. On real processes, the copies now wait and the originals serve 50.
