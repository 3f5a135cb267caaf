# A node cannot quarantine a `log/` in a lower layer of OverlayFS

**Found by** an independent test of disk faults.

**Symptom.** With the result of `cluster init` in a lower layer and without `redirect_dir`, a damaged replica exited at every start with `invalid cross-device link`. Nothing is lost.

**Cause.** `quarantineFiles` renames the directory, which OverlayFS refuses with EXDEV.

**Open.** No fix was attempted. The quarantine is safe after a crash because the log disappears atomically. Moving its files singly can leave a part of the log beside the store, so it needs a durable marker that older builds refuse, and thus a new format. That is riskier than one replica that needs an operator.

**Test.** `TestQuarantineMovesADirectoryOfALowerOverlayLayer`, expected to fail.
