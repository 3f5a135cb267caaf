# A cancelled removal kept its spare

**Found by:** the independent test of the fixes to operations.

**Symptom.** After `remove-hosts` and `cancel-moves`, the spare stayed in that zone, so a dead host of another zone was not replaced.

**Cause.** Nothing recorded that the host had been a spare. An empty host is not necessarily one: it may have been invited for its availability zone.

**Fix.** Only the controller assigns the zone, and sets `is_zone_provisional` (format 7) until the host has a data node. Once the zone has no draining host, it moves the catalog's replica back and clears the zone. Before `cluster finalize`, or after a completed move of a data node, the host stays in the zone.

**Test.** `TestCancelledRemovalReturnsItsSpare`, `TestRemovalMarksNoSpareBeforeFinalization`.
