# A sealed source exited on a full disk

**Found by:** review of the open leads.

**Symptom.** After the takeover it ended with status 1, and kept its files.

**Cause.** It wrote the phase `retired` before it deleted them. A retry would wait for the space that only the deletion frees, and the other order would let a sealed source serve a part of its files.

**Fix.** The record is written before the seal, and only renamed at the retirement.

**Test.** `TestSealedSourceRetiresWithoutFreeSpace`.
