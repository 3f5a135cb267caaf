# An overwrite that added `min` = 0 counted as a repeat

**Found by:** independent test from bug reports of other import tools.

**Symptom.** The command exited 0 without writing, and the wallet kept its overdraft.

**Cause.** The digest of the rows had the operations, in which an omitted bound equals its default. An overwrite keeps an omitted bound, but sets a stated one.

**Fix.** The markers of an overwrite also cover the stated defaults. Replacing the digest alone would have made every earlier import a new one, which resets balances. So the earlier markers are still read: they mean a repeat, which is refused if a stored bound differs from a stated default. The first version of this fix caused a regression, which an independent test of it found: an export states `min` = 0, so it became a new import of the same rows, and undid payments. A further marker now records the rows alone, and such a file is new only if a stated bound differs from a stored one. Cost: three more lookups for each import.

**Test.** `TestStatedDefaultBoundMakesANewImport`, `TestStatedDefaultBoundWithoutEffectIsARepeat`.
