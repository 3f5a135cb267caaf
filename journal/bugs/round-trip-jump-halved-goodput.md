# A jump of the round trip halved the goodput for seven seconds

**Found by** the independent test of limits: 20,000 purchases a second on three shards, and then a round trip of 150 ms.

**Symptom.** 70,000 to 95,000 purchases were refused as `overloaded`, with idle cores. The rate fell to a tenth, and regained a fifth each second.

**Cause.** The work in progress had to grow by the factor of the jump, about 100. The client's window, the leader's limit and the vote limits are all near twice their
last use, and grew by 25 to 50% in a round of 850 ms. The client's backlog predicted its wait from that throttled rate. The leader also learned the distance a second late,
because it used the least round trip of the last second.

**Fix.** Each follows Little's law for the peak rate of completions in the last 3 s:

- A limit is at least twice that rate times the network's part of the latency. That part now comes from the last two probes of the best link.
- A window without recent marks is at least that rate times its latency. That begins after 300 ms without a fast response, and ends at a latency of a third of the timeout.

| Step, one run each | Simulator at 6,000/s: highest latency (830 ms afterwards) | Refused on the real cluster |
|---|--:|--:|
| Before | | 88,315 |
| Limits and windows follow the rate | 1,928 ms | 6,670 |
| The round trip from the last two probes too | 1,127 ms | 0 |
| Completions instead of starts, see below | 1,401 ms at 4,000/s | 0; the second after the jump committed 1,700, and the next 14,000 |

**What failed.** The first version counted starts too, as in the two middle rows. A larger window then raised the rate, which enlarged the window. Fifty streams with a timeout of 500 ms on a
starved server had 515,000 unknown outcomes in 10 s, against 3,800 before.

Without the 300 ms, each TCP retransmission opened the window too, and `TestSlowMachinesOfAZoneThatLosesPacketsLoseTheirLeaders` recovered half a second late. Two other rules also passed it, so that may be chance.

**Not chosen.** A limit that follows the rate times its own measured latency would need no probes. But a stalled leader would then start all its backlog at once.

**Tests.** `TestRoundTripJumpAtHighRateKeepsTheThroughput`, with the mutations `limit-ignores-work-in-transit` and `window-ignores-work-in-transit`.
