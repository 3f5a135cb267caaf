# Distant additions moved a lone reader until it timed out

**Found by** the independent test of the [read pauses](../read-pauses.md). It was a regression of that change.

**Symptom.** A coordinator 250 ms away sent 50 additions a second to a row. The row's only `Transact` timed out with a timeout of 1.5 s, and beside 6,000 local additions a second also with 8 s. It had needed 0.75 s.

**Cause.** A fetch moved by up to 1.6 s when additions that were 200 ms older went first, but age does not tell a queue from distance. Only its later moves required that the leader queued transactions, which the fetch's own pause caused.

**Fix.** Every move needs evidence that the fetch cannot have caused alone: the leader queued transactions at its arrival, or it does now and additions were already waiting then.

Each option ran in simulated time. The surge had six variants of 10 to 50 readers a second and delays of 15 to 20 ms. Rewrites had a timeout of 1.8 s, beside 1,000 and 6,000 additions a second.

| A fetch moves | Refused surge purchases, all variants | Failed lone rewrites, of 10 | Failed overlapping ones, of 23 |
|---|--:|--:|--:|
| Once, and then while the leader queues (before) | 244 | 6; 9 | 21; 22 |
| Never | Not measured | 0; 0 | 0; 0 |
| A: if the leader queued at its arrival | 22,197 | Not measured | Not measured |
| A, or once if 2.4 s are left and the leader queues | 20,862 | Not measured | Not measured |
| A, or if additions waited at its arrival | 723 | 0; 0 | 9; 10 |
| A, or once if additions waited | 6,521 | Not measured | Not measured |
| A, or if additions waited and the leader queues (chosen) | 1,500 | 0; 0 | 0; 10 |

**Cost.** The surge's variants refuse 1,500 of 504,000 purchases instead of 244. Overlapping readers beside thousands of additions still move, because the first one's pause overloads the leader.

**Test.** `TestRewritesCommitBesideDistantAdditions`, with the mutation `distant-additions-move-a-fetch`.
