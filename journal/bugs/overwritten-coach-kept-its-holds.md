# An old hold freed a sold seat of an overwritten coach

**Found by** the independent test of backups and imports.

**Symptom.** A hold had seat 0. `puckett put` or `import --overwrite --id` replaced the coach, a buyer took seat 0, and the hold's expiry freed it. The seat was sold twice.

**Cause.** Both commands guard the kind of a bytes row with a read or a version check. The coordinator takes either for an update that accounts for the holds, so the row kept its creation timestamp.

**Fix.** Both read a row that has had a bit operation in their transaction, and delete it before the put. That needs no new operation, so it works with nodes of the previous release and before a finalization.
A flag that makes a put replace its row would have needed both a format and a client protocol. `put --if-version` is the user's own version check, and stays an update.

**Cost.** A change feed has a `delete` before such a put, in the same transaction. The import reads such rows once more: 2,000 coaches took 185 to 204 ms, against 170 to 229 ms before.

**Tests.** `TestEffectOfEveryWriterOnEveryKindOfHold` has the table of all writers and kinds of hold. `TestOverwriteReplacesMoreHeldCoachesThanOneTransactionCanRead`.
