# A store was matched to its log by guesswork

**Found by** reading, after accepted losses were added.

**Symptom.** A store from before an accepted loss passed beside the current log if that was empty, or began with an election exactly one index after its checkpoint. Conversely, a crash just after a state transfer of an earlier recovery epoch made an intact disk count as lost.

**Cause.** A log that was reset did not record the position that it follows, so the start inferred that from the first entry's term and size.

**Fix.** The state record has the position of the last reset, and that of a checkpoint which is being installed. The installation waits for that record. A checkpoint of an earlier epoch also waits until the log is synced up to it.

**Limit.** The first start on a log of format 4 or earlier has no such record, and [takes the safe side](abandoned-store-beside-earlier-format.md).

**Test.** `abandoned_store_test.go`, a check at every simulated start that an intact disk is not counted as lost, and three mutations.
