# The largest transaction of holds never committed

**Found by** an independent test of transactions.

**Symptom.** A transaction with a read, 16 releases of holds with 256 additions, and 4,080 confirmations timed out at every try. Participants counted its prepares as malformed.

**Cause.** `format.MaxStepCount` bounds the index of a step in a prepare or a failure. It omitted the check of the end row that each release has in a transaction with reads.

**Fix.** The bound includes those 16 steps. Format 3 could not read such a prepare record, so this belongs to format 4. There is no other cost.

**Wrong guess.** The first test passed without the fix: all its holds were on the coordinator's shard, which decodes no prepare.

**Test.** `TestTransactionWithTheMostStepsIsDecided`.
