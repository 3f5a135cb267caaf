# An overwrite that added `min` = 0 counted as a repeat

**Found by:** independent test from bug reports of other import tools.

**Symptom.** The command exited 0 without writing, and the wallet kept its overdraft.

**Cause.** The digest of the rows had the operations, in which an omitted bound equals its default. An overwrite keeps an omitted bound, but sets a stated one.

**Fix.** The markers of an overwrite also cover the stated defaults. Replacing the digest alone would have made every earlier import a new one, which resets balances. So the earlier markers are still read: they mean a repeat, which is refused if a stored bound differs from a stated default. Cost: two more lookups for each import.

**Test.** `TestStatedDefaultBoundMakesANewImport`.
