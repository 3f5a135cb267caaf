# A rerouted read kept the clock of its discarded round

**Found by** simulation 9009678 of [the release check](../release-check.md), as a violation of promise 1.

**Symptom.** A `Read` returned the right rows with a timestamp above that of a write which it had not seen. Only a migration could cause it, so no release had it.

**Cause.** The read went to two shards. A deposed leader answered with its unconfirmed clock, and the other shard said that its slots had moved to the first.
The repeated round then needed only one shard, and so no validation. But its timestamp was still the highest clock of both rounds, and only a validation raises a shard's clock to that.

**Fix.** A read without a validation takes the timestamp of the response that confirmed it.

**Test.** `TestReroutedReadDiscardsTheClocksOfItsFirstRound`.
