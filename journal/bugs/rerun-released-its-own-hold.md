# The retry of a committed Transact that replaces a hold returned ErrInvalid

**Found by:** independent check of client histories.

**Symptom.** A function released the hold that a row named, and stored its own ID there. Its retry got `kv.ErrInvalid`, which claims that it had no effect.

**Cause.** The retry released its own ID. Only the shard checked for that, before it read the outcome, so the SDK did not look up the ID as it does for other invalid operations. Node.js and Python do so after every invalid commit.

**Fix.** `Transact` makes the same check itself.

**Test.** `TestRerunThatReleasesItsOwnHoldGetsTheRecordedOutcome`.
