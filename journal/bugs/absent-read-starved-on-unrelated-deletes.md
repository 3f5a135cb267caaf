# A read of absent rows starved on unrelated deletes

**Found by** an independent test that checked client histories against the promises.

**Symptom.** A transaction fetched 500 absent keys while 2,000 holds a second expired on another row. All 60 attempts ended in `conflict`, although nothing wrote its keys.

**Cause.** The read token of an absent row was one of the shard's 4,096 delete counters, selected by key hash. A delete of any key with the same counter
invalidated the read, and an advisory lock covered only the key.

**Fix.** An entry of the lock table copies the counter when it is created, and again when its own row is deleted. The token is that copy. A lock keeps the entry in the
table, so only the key's own deletes invalidate a locked read. A delete still increments the counter, so every later token of the key is higher, with or without an entry in between.

**Cost.** Four bytes for each entry. The two optimistic attempts can still have a false conflict: excluding that would need state for every absent key that was ever fetched.

**Tests.** `TestLockedAbsentRowIgnoresDeletesOfOtherKeys` fails without the fix. `TestAbsentRowDetectsItsOwnDelete` and the mutation `absent-row-has-no-version` cover its safety.
