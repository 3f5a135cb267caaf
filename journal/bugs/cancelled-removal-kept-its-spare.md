# A cancelled removal kept its spare

**Found by:** the independent test of the fixes to operations.

**Symptom.** After `remove-hosts` and `cancel-moves`, the spare stayed in that zone, so a dead host of another zone was not replaced.

**Cause.** Nothing recorded that the host had been a spare. An empty host is not necessarily one: it may have been invited for its availability zone.

**Fix.** Only the controller assigns the zone, and sets `is_zone_provisional` (format 7) until the host has a replica. Once the zone has no draining host and the moves have ended, it clears the zone. Before `cluster finalize`, or after a completed move, the host stays in the zone.

**Failed attempt.** The first fix moved the catalog's replica back, and waited for the deletion of the cancelled copies. Both need three replicas of a shard, so beside a dead host they waited for the spare itself. The catalog's replica now moves only after a data node, and the return waits for no deletion.

**Cost.** Beside a dead host, the cancelled copies keep their space and ports on the spare until the replacement has finished, so its nodes can begin above its base port.

**Test.** `TestCancelledRemovalReturnsItsSpare`, `TestSpareOfACancelledRemovalReplacesADeadHost`, `TestRemovalMovesTheCatalogToASpareAfterADataNode`, `TestRemovalMarksNoSpareBeforeFinalization`.
