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
