# An import that could not list the holds advised `--id`

**Found by** an independent test of the [fix for held counters](overwrite-replaced-held-counter.md), which caused it.

**Symptom.** With four snapshots open, an overwrite failed with the advice to pass `--id`, which skips the check and can lose held units.

**Cause.** The error wrapped `ErrPossibleRepeat`.

**Fix.** It wraps only its cause, so the advice is to run the same command again.

**Test.** `TestFailedListingOfHoldsIsNoPossibleRepeat`.
