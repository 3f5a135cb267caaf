# A large message that was not in transit delayed forwarding

**Found by** the independent test of replicas.

**Symptom.** After a completed read of 4 MB, a gateway that lost its link to the leader refused that shard's purchases for 15 s. A commit of 2 MB that was sent over the failed link took 7.7 s, and delayed small ones.

**Cause.** Each message of 16 KiB or more explained a silence for its transfer time at 256 KiB/s, even if it had arrived, or was sent after the link had failed. Each repeated copy renewed that time.

**Tried.** A message of 128 KiB or more was sent between two probes, and explained a silence only between their answers. A received message predicted the next page's silence only if its own transfer had caused one.
Both cases then forwarded within 0.3 s. But an independent test on healthy, narrow links found it worse than the bug, so it was reverted:

- The transport puts the first probe into the upload's frame, so its answer follows the upload. At 8 Mbit/s a commit of 1 MB was sent twice, and at 3 Mbit/s three times. The unit test had delivered the probe separately.
- With 5 to 8 concurrent commits of 100 KB, throughput fell by a third in 12 of 14 runs, against 2 of 8.
- With both corrected, a scan at 4 Mbit/s still completed half as many pages.

**Fix.** The estimate stays as an upper bound, and the transport supplies evidence of progress: when the connection last delivered any byte, and when part of a message.
A large response explains a silence until no part of a message has arrived for 700 ms, which permits two retransmissions. A large request does until no byte has arrived for 2 s, because a node that is receiving
a frame sends a receipt each second, also in the previous release. A transfer that progresses is thus treated as before, and no message has changed.

**Result.** The first purchase after a read of 4 MB commits after 0.9 s. At 8 Mbit/s the link carries 1.07 times the payload of single commits of 1 MB, and 1.03 to 1.12 times that of five concurrent ones of 100 KB.

**Limits.** An upload still delays a switch by up to 2 s. Injected faults that drop messages let receipts pass, so under them an upload explains a silence for its whole estimate. The simulator has no bytes, and keeps the estimate.

**Tests.** `TestLargeMessageExplainsSilenceOnlyWhileItsConnectionMakesProgress`, `TestInputAgesDistinguishReceiptsFromPartsOfMessages`, and the mutation `stalled-transfer-explains-silence`.
