# A large message that was not in transit delayed forwarding

**Found by** the independent test of replicas. It is open.

**Symptom.** After a completed read of 4 MB, a gateway that lost its link to the leader refused that shard's purchases for 15 s. A commit of 2 MB that was sent over the failed link took 7.7 s, and delayed small ones.

**Cause.** Each message of 16 KiB or more explained a silence for its transfer time at 256 KiB/s, even if it had arrived, or was sent after the link had failed. Each repeated copy renewed that time.

**Tried.** A message of 128 KiB or more was sent between two probes, and explained a silence only between their answers. A received message predicted the next page's silence only if its own transfer had caused one.
Both cases then forwarded within 0.3 s. But an independent test on healthy, narrow links found it worse than the bug, so it was reverted:

- The transport puts the first probe into the upload's frame, so its answer follows the upload. At 8 Mbit/s a commit of 1 MB was sent twice, and at 3 Mbit/s three times. The unit test had delivered the probe separately.
- With 5 to 8 concurrent commits of 100 KB, throughput fell by a third in 12 of 14 runs, against 2 of 8.
- With both corrected, a scan at 4 Mbit/s still completed half as many pages.

**What a fix needs.** Evidence of progress from the transport, such as acknowledged or received bytes, in place of an estimate from sizes.

**Test.** `TestKnownIssueReceivedResponseExplainsALaterSilence`, which is expected to fail.
