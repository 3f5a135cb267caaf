# A replica that cannot prove its disk waits for a dead peer (open)

**Found by** a review of the documented limits.

**Symptom.** C is down, and A and B do not serve. A has rebooted or moved before C was excluded, has lost its disk while B lagged, or has been [reinstalled](reinstalled-machine-forgot-override.md).

**Why it is open.** A may have committed an entry with C alone. If A has lost it, no running replica has it. If A has only rebooted, it and B have the same state as if A had been restored from a copy before such an entry. Serving would lose a confirmed commit after one lost disk.

A move is different, because its source could pass on the proof of its disk. But the handshake also makes both peers ignore the source. Without it, the destination and B commit while C still accepts the source. A copy of the source's machine from before the seal, a single fault that is tolerated today, would then elect a leader with C and lose those commits. If instead the source dies between its seal and the destination's record of it, both peers keep serving, and only the move waits for `replace-host`.

**Test.** `TestKnownIssueRebootedReplicaWaitsForDeadPeer` is expected to fail.
