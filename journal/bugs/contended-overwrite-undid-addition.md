# A contended batch of `import --overwrite` undid an addition or a hold

**Found by** a review of the guarded puts. No released build had them.

**Symptom.** After one rejected attempt, a batch replaced a counter that had received an addition or a hold since the batch's unlocked read.

**Cause.** The batch repeated its check on the rows of `Txn.GetMany`, whose versions are zero. The evidence of an addition is in the version, so the check always passed.

**Fix.** It reads with `Txn.GetCommittedRows`. A resume also skips an attempt whose ID `Transact` has aborted, which ended every later call.

**Tests.** `TestLockedBatchUndoesNoAdditionOrHold`, `TestResumeSkipsAnAbortedAttempt`.
