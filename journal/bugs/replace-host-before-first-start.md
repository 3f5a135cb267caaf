# replace-host is refused before a cluster's first start (open)

**Found by** an independent test of accepted losses.

**Symptom.** One of three machines of a restored cluster never started. `replace-host` called both peers rebooted, and `--accept-data-loss` expired the restored feeds.

**Cause.** A replica that has never completed a handshake has no proof that its disk is current.

**Why it is open.** Two disks that were rolled back to their installation give the same statuses, while the dead host may have commits. The earlier exception for this state
could lose those without consent, so it was not brought back. The join records in `directories/` do not separate the cases: two machines that were reinstalled with the documented `rsync` have the
installation's directories and no record. The state of a restored cluster that has never served is then exactly that of one whose only data is on the silent host.
The refusal and the manual now say to repeat `restore` or `cluster init`, which loses nothing if the cluster has never served.

**Test.** `TestReplaceHostBeforeTheFirstStart` in `internal/ops/cluster` is expected to fail.
