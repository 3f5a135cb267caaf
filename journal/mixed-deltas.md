# Two patterns of the manual on a hot row

**Problem.** Both patterns were correct, and collapsed under load. All figures are from 4 shards on a busy machine, so only their order of magnitude counts.

## The cart change

`release_hold` and a new `add` on one stock row are additions of both signs, which took an exclusive lock. Each change waited for all undecided purchases and stopped the later ones for a commit.

| Option | Result |
|---|---|
| Tell users to send two transactions | Another buyer can take the seats in between, which the pattern exists to prevent. |
| Reserve the sum, as one addition | Wrong. With +2 and -1, the intermediate value must be within the bounds too. The mutation `mixed-delta-reserves-only-its-sum` is this option, and the simulator detects it. |
| **Reserve the lowest and the highest partial sum** | Chosen. With 500 changes a second, 2,000 purchases a second had a p99 of 46 ms. |

Such a claim can fail at either bound. It is granted if it passes on the lowest and the highest possible value, and rejected if both fail at the same step; every value between them then does too.
If it waits, its direction for queues and drains is that of the units that it lacks. Partial sums that could overflow keep the exclusive lock.

The first version let `GetBounds` include the intermediate values. The lock table's brute-force model refused that, so an entry also sums the part of its reservations that no outcome keeps.
Guards and conditions [ignore that part too](bugs/cart-changes-starved-buyers.md).
The checker had to learn that these transactions commute: as exclusive writes, their timestamps would have had to follow real time.

## "Sold out" from a function

A `Transact` that reads 0 seats and returns an error validates its read, and commits nothing. Each such buyer still had an exclusive turn, of about 2 ms. Of 10,000 buyers, 5,674 timed out.

| Option | 8,000 buyers of 100 seats |
|---|---|
| Stop the client's pacing after every locked fetch, and not only after a hand-off | 2.8 s in all, but still one round trip each, and no batching for a client with any such call |
| **Count a validation by an exclusive holder as a rejected reader** | Chosen: a p99 of 0.76 s. After three, [readers share the lock](trials.md), and a commit ends that as before. |

## 10,000 transactions on ten keys

A report had about 2,000 refusals as `unavailable` in half of its runs, and did not say what the transactions read. On real processes, with 4 or 11 shards, only `timeout` appeared.

| Each transaction | Result |
|---|---|
| Reads one key | All commit within 1.2 s. |
| Reads two of the keys | About 1,000 a second commit, so from none to a third or more end as `timeout`, with the machine's load. The simulator commits 650 a second, with no expired lease. |

A turn on several shards lasts a whole commit, because only a coordinator hands off, and ten keys allow few turns at once. Unpaced clients and a longer resend delay changed nothing beyond the noise.

The simulator did show `unavailable`, once the transactions arrived sorted by their first key. A holder then waited for its other shard until its lease expired. After 200 ms of such leases the leader took the live client for
[frozen](client-isolation.md), and returned all its queued fetches. Those backed off while their locks on other shards expired, which repeated the mistake: the rate fell from 420 to 130 a second.
A client now counts as frozen only if it has also sent nothing for 150 ms. And a fetch that was once returned no longer keeps the reason `unavailable` while its retry waits in the queue.

Other calls of such a burst [ended as `unknown`](bugs/resent-commit-overtook-its-first-copy.md).

### Why two keys are slow

These are commits a second in the simulator, from one run each.

| Each transaction | 1 shard | 2 shards | 5 shards | 10 shards |
|---|---|---|---|---|
| Reads and writes one key | over 10,000 | over 10,000 | over 10,000 | over 10,000 |
| Reads and writes two | 4,650 | 790 | 640 | 630 |
| The same, without early hand-off | 750 | | 460 | |
| The same, with hand-off, sorted by the first key | 1,990 | 650 | 470 | 410 |
| Reads one key, and adds to it and to another | 460 | 790 | 820 | 840 |

Two factors multiply. Queues are served by age, so a transaction waits for the previous one on each of its keys. For random pairs of ten keys, the longest such chain has 39% of all transactions (computed),
so only 2.6 run at once instead of 10. Sorted by the first key, the chain has all of them. And a turn takes 0.5 ms on one shard, but about 4 ms on five or more, because a participant cannot hand off.
Expired leases and revocations do not explain it: five shards had none and 111.

A higher rate needs hand-off at participants, which makes an abort cascade across shards, or grants out of age order, which need another guarantee against starvation. Neither is built.

The last row has another cause on one shard, where it had 7,885 revocations for 4,602 commits. The commit's addition waits 8 ms for a younger advisory lock, whose holder then probably adds to a locked key too.
Sorted by the first key, only 130 a second commit. With a `revokeGrace` of 2 ms the two rates are 1,150 and 330. That is not adopted, because [a single hot row needs the 8 ms](hot-keys.md#wounds).
A short grace only for a commit that holds an advisory lock itself is untried. Reading both keys avoids the problem.
