# After an upgrade, the retry of a committed hold was invalid

**Found by** an independent test of upgrades.

**Symptom.** Format 2 committed a hold that replaces its counter, or has more than 64 KiB of keys. After the upgrade its retry got `invalid_argument`, which claims that nothing was charged.

**Cause.** The later rules for holds ran before the lookup of the ID.

**Fix and cost.** The SDK, which also serves the API, looks up the ID of an invalid request with `hold` or `extend_hold`, and returns the outcome if its request hash matches. That covers the limit on extensions too. Such a request is now reported after one round trip, or is refused while the ID's shard is unavailable. The SDK also builds each hold's reversal once, to find the errors that only shards found.

**Test.** `TestInvalidHoldYieldsToItsRecordedOutcome` and `TestInvalidHoldIsReportedOnlyAfterALookup`.
