# A follower's report divided a group between two relays

**Found by** the [measurements of the disk](../disk-bounds.md).

**Symptom.** For about the first 20 s of most runs of `crush`, the leaders proposed up to 7,900 entries a second instead of 5,100 to 6,000. Up to six relays started epochs instead of three.

**Cause.** A follower sends its leader one relayed message a second, so it probes the relay, and may find it slower than an idle substitute. Only its leader heard that report, and then used the substitute for the backoff of 20 s.
All other leaders kept the first relay. Each relay started epochs for the whole group.

**Fix.** A node ignores reports from its own shard. A follower still judges the relay for its own messages.

**Test.** `TestReportFromOwnShardIsIgnored`. [Whole runs](../where-the-time-goes.md#at-400000-a-second) show no gain, because the disk sets their p99.
