# A transaction with another fingerprint was reported as committed

**Found by:** the independent test of the clients.

**Symptom.** Two refunds with one ID and different fingerprints read an unchanged row and added the same amount. The second got `committed`, and was not applied.

**Cause.** The request hash omits the fingerprint, and an equal hash counted as a duplicate first. The client then also took the hash for one of its own requests.

**Fix.** `format.IsRepeat` compares both, for the coordinator and the client. A transaction with a fingerprint no longer remembers its hashes. No encoding has changed.

**Test.** `TestOtherFingerprintIsAMismatchDespiteAnEqualRequest`, and the mutation `equal-request-ignores-the-fingerprint`.
