# A client's window stayed small while commits took over 3 s

**Found by** a [trial of documented limits](../suspected-limits.md): 200 purchases a second at a round trip of 600 ms, on four nearly idle shards.

**Symptom.** The client refused more than half as `overloaded` until the run ended after 60 s, although the leaders had no queue after the first 25 s.

**Cause.** The leaders' early refusals reduced each window to about 50. Only a response to the latest copy of a request adjusted it, and a request is sent again after 3 s, which was about the time of a commit.

**Fix.** An unmarked response that follows a resend enlarges a window up to its initial size. It is no latency sample, because after a stall that would refuse queued commits. The same run commits the whole load from about 36 s, and 76% instead of 47% in all.

**Wrong guess.** That the resent commit holds a position in the window. With a full window it is in the send queue, so a fix with that condition gave 48%.

**Test.** `TestWindowRecoversWhileResponsesFollowTheResend`.
