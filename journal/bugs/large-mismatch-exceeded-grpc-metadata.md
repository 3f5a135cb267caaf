# Python lost a mismatch whose outcome had large selections

**Found by:** the independent test of clients and connectors.

**Symptom.** `transact` raised a plain `ValueError` above 8 KiB, and returned `refused` above 16 KiB.

**Cause.** The recorded outcome is in the error's trailer, and gRPC's default limit of metadata is 8 KiB.

**Fix.** The channel accepts 1 MiB.

**Test.** `test_mismatch_has_an_outcome_with_large_selections`.
