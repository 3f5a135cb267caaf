# A burst of transactions on two hot keys each times out (open)

**Found by** the independent test of assigned seats.

**Symptom.** Of 15,000 `Transact` calls that each rewrote two of ten counters on 5 shards, 38 to 61% timed out. With one counter each, all committed in 1 s.

**Cause.** Only a coordinator hands a row off, so a turn on two shards lasts a fetch and a whole commit.

**Attempt.** Queues are served by age, so the guess was that an order with more disjoint pairs would suffice. The simulator ran 5,000 calls in several orders of arrival, which bounds what any rule for priorities could gain.

| Order | Commits a second |
|---|--:|
| Random pairs | 556 |
| Sorted by the sum of the keys' hashes, which a client could compute | 463 |
| Sorted into rounds of disjoint pairs, which needs all keys in advance | 659 |
| Five fixed disjoint pairs, the limit | 818 |
| One pair | 194 |

The burst needs 1,500 commits a second, and real nodes reached 470 to 1,119. That is a factor of 1.3 to 3.2, while the best order of its pairs gained 1.2, and the only practical one lost. A fix must shorten the turn, by a hand-off on participants. A prepare would then depend on another
coordinator's undecided write, which needs a new record and aborts that cascade through recovery. That was not built.

**Test.** `TestKnownIssueBurstOnTwoHotKeysTimesOut` is expected to fail.
