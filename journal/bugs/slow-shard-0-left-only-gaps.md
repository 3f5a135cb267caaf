# A slow shard 0 left only gaps in a continuous backup

**Found by** the independent test of the [spacing of barriers](slow-shard-barriers-delayed-healthy-shards.md).

**Symptom.** At a round trip of 380 to 500 ms to shard 0, `restore --until` refused every time.

**Cause.** The writer took half of the time until the advance as the deferral. That time also has its own round trip to shard 0, so it estimated 630 ms instead of 420 ms, and spaced the barriers.

**Fix.** While the deferral timeout exceeds 570 ms, the writer measures that round trip beside each barrier, with a request for the slot map, and subtracts it. At 420 ms, the gaps fell from 100% of 25 s to none, and at 480 ms they were 6%, in one run each.

**Tried.** The release round looked like a measure of one round trip between the shards. It took 840 ms, because the confirmation within the slow shard adds another.

**Cost.** One more request for each slow barrier. In that range healthy shards again defer commits for one round trip in 1.5 s, as beside any other slow shard.

**Tests.** `TestRoundTripOfTheWriterIsNoDeferral` in `internal/ops/backup`, and the scenario `TestBarrierRoundTripIsThatToShardZero`.
