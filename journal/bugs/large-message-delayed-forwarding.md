# A large message that was not in transit delayed forwarding

**Found by** the independent test of replicas.

**Symptom.** After a completed read of 4 MB, a gateway that lost its link to the leader refused that shard's purchases for 15 s. A commit of 2 MB that was sent over the failed link took 7.7 s, and delayed small ones.

**Cause.** Each message of 16 KiB or more explained a silence for its transfer time at 256 KiB/s, even if it had arrived, or was sent after the link had failed. Each repeated copy renewed that time.

**Fix.** A message of 128 KiB or more is sent between two probes. It explains a silence only from the answer to the first until the answer to the second. A smaller one explains none that began before it.
A received message predicts the silence of the next page only if its own transfer caused one, and at most twice as long. The protocol is unchanged.

**Cost.** Two probes and their answers for each message of 128 KiB or more. A link that fails in the middle of an upload still looks like a narrow one, until the upload's time at 256 KiB/s has passed.

**Tests.** `TestLargeMessageThatIsNotInTransitExplainsNoSilence` and `TestSlowResponseExplainsSilenceOfTheNextOne`. `TestLargeMessageExplainsSilence` sent its message over a link that had already failed, and so required the bug.
Its link now stalls at the message, and its limits are unchanged.
