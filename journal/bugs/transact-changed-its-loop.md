# `Transact` crashed or hung when its slot migrated

**Found by:** the independent test of the clients.

**Symptom.** With `LoopCount` above 1, a migration during `Transact` ended the application with a nil dereference, or its calls never returned.

**Cause.** Each attempt selected its event loop from the current slot map, and so ran on a goroutine that did not own the transaction.

**Fix.** The call selects the loop once. Subscriptions, watches and deletions already kept theirs.

**Test.** `TestAttemptsKeepTheirLoopAfterAMigration`.
