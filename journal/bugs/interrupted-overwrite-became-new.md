# An interrupted overwrite was a new import once its file stated a default bound

**Found by:** independent test of the operator's tools.

**Symptom.** With the same `--id` and an added column `min` of 0, it undid a payment.

**Cause.** The marker that ignores stated defaults was written only at the completion.

**Fix.** The start has one too. The other form of the file is refused until the import is complete.

**Test.** `TestStatedDefaultBoundDoesNotRestartAnInterruptedOverwrite`.
