# In the black-box check, an outage of one shard restarted the time limit of every ID

**Found by** an independent review of the tester.

**Symptom.** An ID that stayed unknown for 20 s passed `resolution` if any shard was down in between.

**Cause.** The record had neither the shard of a fault nor all keys of a transaction. `exclusion` also counted as an outage in its first 10 s, in which every shard has a majority.

**Fix and cost.** The record has both, and `exclusion` is recorded as two faults. The API does not tell the shard of a key, and the check may import no code of the store, so it has its own copy of the key hash, which the storage format fixes. Earlier records are judged as before.

**Test.** `TestOutageOfAnotherShardExcusesNoLateResolution`.
