# Overload

## The first design

A leader ran at most 1,024 transactions and queued the rest in arrival order. A fixed queue length cannot tell a burst of 250,000
buyers, which must be served, from sustained overload, which must be refused. The age of the queue's head can: a burst finds it at
zero and is queued whole. Arrivals are refused once it exceeds a third of their timeout, and a transaction with under a quarter of
its timeout left sends no prepare.

On 32 cores that held: a surge of 500,000 a second committed at 457,000, with a peak of 18 GiB against 17 GiB in the crush. The limits were not tuned.

## The fixed limit collapsed

Admission bounded the work per transaction, not the fixed costs. With 144 nodes on 4 vCPUs (one run each):

| offered a second | committed a second |
|--:|--:|
| 20,000 | 19,700 |
| 40,000 | 6,800 |
| 320,000 | 147, with repeated elections; 6,500 with `election_timeout=5s` |

49,152 transactions in progress were seconds of work there, so prepared work expired, slow peers looked dead, and unknown outcomes took
11.6 to 34.8 s to resolve.

## Flow control

| Question | Options | Choice |
|---|---|---|
| What sets a leader's limit? | Credits from each participant; the coordinator's own latency | Latency. It covers every cause of delay with no new message. A second limit for each participant keeps one slow shard from taking all positions. |
| Which latency is right? | A multiple of the least latency seen; a share of the timeout | A share of the timeout. An idle cluster answers in 5 ms and the same cluster on 4 cores needs 350 ms at any load, so the least latency says nothing. 2.5 times the latency at 16 transactions is a lower bound, for distant shards. |
| Do lock waits count? | Yes; no | No. One hot row would shrink the limit for all others. Lock waits and disk waits have fixed limits of their own. |
| Where does the excess wait? | At the leader; at the client | At the client, behind a window that follows a congestion mark. Granting equal credits would idle one busy client among many quiet ones. |
| Which arrivals are refused? | By the age of the queue's head; by the predicted wait | By the predicted wait. At ten times the capacity the head's age admits ten times too much before it reacts. |

All runs below are 10 s surges on virtual machines whose speed varies by up to a factor of two, with 6.7M rows, and are single runs.
They show directions, not sizes. Goodput is the typical second of the surge.

| Step | 4 cores, 2x | 4 cores, 10x | 8 cores, 2x | 8 cores, 10x |
|---|--:|--:|--:|--:|
| Limits and windows, 200 ms target, 1 s timeout (5 s at 8 cores, 2x) | 12,500 | 800 | 37,000 | 4,000 |
| Refusal before the request is built, target up to 600 ms, 2 s timeout from here on | 13,000 | 13,000 | 49,000 | 7,000 |
| No commit is sent or started with less time than it needs; `election_timeout=3s` from here on | 17,000 | 10,500 | 52,000 | 45,000 |
| Pace stretched by the wake delay, relays by fan-out | 16,000 | 16,000 | 57,000 | 55,000 |
| The fan-in window stretched too, target a third of the timeout, memory budget from the host | 21,000 | 20,000 | 88,000 | 60,000, then 10,000 |
| Retries keep their position in the window | not run | 22,000 | not run | 39,000 on a slow host, 63,000 on another |

### What went wrong on the way

- **The generator hid everything.** At equal priority with 144 nodes it fell 7 to 14 s behind, and most requests expired before they were
  sent. Its nodes now run at nice 19. That exposed the opposite: at 5 us for each refused request it took half of the machine. A refusal
  now costs an atomic load in the caller, and the tester asks before it builds the request.
- **A target of 200 ms was too low.** The fixed cost of a round through 144 processes on 8 cores is 130 ms, which left a third for work.
- **Small iterations were the fixed cost.** At 20,000 a second on 8 cores, a fixed pace of 15 ms halved the p99 (115 against 220 ms) and raised the
  surge's goodput from 52,000 to about 70,000. The lateness of `nanosleep` turned out to be a good signal: 2 to 10 ms on those machines. The
  first attempt gained little, because the fan-in was still counted over 4 ms, less than one iteration.
- **A failover reopened the gate.** Transactions for a leaderless shard were refused quickly, which freed the window, so every arrival went
  to the servers and was retried. Goodput fell from 62,000 to 4,500 and stayed there.
- **Batches broke the first limit.** A batch returns all its positions at once, so the count at a sample is often near zero. The limit compares
  with the peak count of two rounds instead.
- **A short queue has no rate.** The simulator found a refusal on an idle cluster, from a queue of three disk reads. Queues below 32 refuse nothing.
- **A larger margin did not help.** About 5% of the commits that are sent under overload end as `unknown`, and 10% expire at the leader. Reserving
  a third of the measured latency for the response, and sending only with 1.75 times that latency left, cut the unknown ones by about a third in
  most runs. It also lowered goodput in 9 of 12 runs on six machines, by up to 39%, and was dropped.
- **Doubling was too slow for a burst.** With a limit that starts at 64 and doubles in each round, the last of 250,000 buyers was answered after
  0.93 s, against 0.65 s under the fixed limit. Far below the target the limit now quadruples.
- **The rest of that slowdown was the tester.** With the faster ramp the burst still took 0.80 s against 0.57 s, and other purchases had a p99 of 280 ms
  against 90. No stretched pace (0.79 s), a target of 150 ms (0.74 s), a large initial window (0.88 s) and a fixed limit of 1,024 (0.93 s) changed little.
  With the nodes back at the generator's priority it took 0.45 s against the release's 0.51 s. The tester now lowers their priority only once it falls behind.

## Goodput on small machines

That design left 70 to 100% of the best rate, 1 to 10% of the sent commits `unknown`, and one collapse. This round traced six leaders
once a second and profiled whole machines, on 20 virtual machines of 4 and 8 cores. One machine's speed drifts by 30% between runs, and once
by a factor of 2.5 within a run. Steps were compared on 12 s surges with 1.5M rows, so small differences mean nothing.

| Evidence | Cause | Change |
|---|---|---|
| A limit of 14, with 1,000 to 4,000 commits a second, in a run on the full dataset | The fixed cost of a round exceeded the target, so the limit fell, and batches with it. The base latency should stop that, but a round still counted the samples of the old peak, so it was not measured again for hundreds of rounds. | A round ends after as many samples as the limit. A leader's limit starts at 256 and measures its base at 64. |
| Leaders iterated 25 to 50 times a second, and the kernel took 40% | The runtime preempts a raw `nanosleep` after 10 ms, and the relays kept a cycle of 1 ms. | Long pauses park in the poller. Relays and lazy appends stretch too, and the pace goes up to 60 ms. |
| Unknown outcomes | A mean latency of a third of the timeout puts the tail at the deadline. | A target of a sixth, and a response margin that follows the latency of marked responses. |
| Limits of 7,000 on 32 cores, with 5 cores idle and 217,000 commits a second on a busy host | Nothing bounded a limit that no longer gained from batching. | The target falls above 1,024 transactions. |
| The history had 1.7 records for each commit at ten times the peak | The SDK's gate opened at the threshold at which the session refuses, so much of what passed it was built and then refused. | The gate closes at a wait of 100 ms, the session at 250 ms. That left 1.2 to 1.4 records, mostly from the first second. |
| The first 3 s of a surge committed half | The generator built 0.65 s of arrivals before any refusal, and page faults took up to 16% of the machine. | Windows start at 256 instead of 1,024. Refusals begin after a tenth of the timeout. |
| Sweeps took up to 5% | Each expired transaction started a sweep of all branches and decisions. | It sweeps only the transactions. |
| With a 1 s timeout, the second second committed 11,000 of 45,000 | The oldest parked commits were sent, and expired. | While arrivals are refused, a commit is dropped after a third of its timeout. The same machine then committed 35,000. |
| On 4 cores with cold rows, 27,000 to 38,000 in the second second, then 9,000 to 18,000 | A sixth of the timeout is too little there. | The target rises by up to 75% below 512 transactions. Mean of the sweep's overloaded phases: 19,500 before (16 runs), 25,400 after (7 runs). |

| Target, at ten times the peak | Unknown on 4 cores | Unknown on 8 cores | Goodput on 8 cores, mean of six machines |
|---|--:|--:|--:|
| A third of the timeout | 1.3 to 9.3% | 2.5 to 3.8% | 105,000 |
| A quarter | 0.1 to 0.6% | 0.6 to 1.2% | 106,000 |
| A sixth | 0.02 to 0.25% | 0.02 to 0.18% | 106,000 |

The whole sweep on the full dataset, as means of the rate at 2 and 10 times the peak:

| | 4 cores | Unknown | 8 cores | Unknown |
|---|--:|--:|--:|--:|
| Commit af32512 (4 and 2 runs) | 15,200 and 12,900 | 2.1% | 73,800 and 53,600 | 5.9% |
| Before the last change (16 and 18 runs) | 18,900 and 18,300 | 0.43% | 109,200 and 100,400 | 0.06% |
| All changes (7 and 10 runs) | 24,600 and 23,000 | 0.30% | 110,900 and 98,400 | 0.11% |

### What did not work

- **A pace from the wake delay alone.** At 16 times that delay it kept itself up after the surge, with a p99 of 140 to 220 ms against 60. The vote
  delay now bounds it. A divisor of 3, 5 or 8 made no clear difference.
- **One proposal for each stretched pace**, instead of one for two, was slower on most machines.
- **A falling target from 512 transactions** cost up to 18% on six shards.
- **A gate that checks the latency while anything is in flight** refused for up to 5 s after a surge: one response in each round trip moves the average too slowly.
- **A window that doubles until its first mark** did not speed up a burst. On 12 shards, the last of 62,500 buyers waited 1.00 s with it, 0.95 s without,
  and 1.00 s with the old window of 1,024 (means of 12 runs).
- **I blamed the cost of refusals** for the loss at ten times the peak. The profile gives them 3% of 8 cores. The first second costs about 5% of
  a 15 s surge, because a surge looks like a burst until a service rate is known. The rest is not explained.
- **The best of six phases overstates the peak.** The last phase was often the best whatever its rate, with warm caches and finished compactions.
  The later runs rotate the order, and the figures compare means.

### Open

One of the 34 runs before the last change had three leader changes, around a 5.3 s stall of one shard on 4 cores. Its logs were not kept. Most other
elections came from the load of the dataset, mostly on a machine's first run, while a leader stalled and its followers measured no delay. Their transfers back
fell into the surge, so the tester now waits for them first.

## The tester's priority cost a third on 32 cores

At 1M offered a second, goodput was 330,000 to 390,000, although 500,000 offered all committed. Every core was 20% idle and no node used more than a third
of one, yet leaders reported scheduling delays of 100 ms. I had suspected the hottest shard and the relays. The cause was the nice value of 19 that the tester gives its
nodes. My explanation is that the kernel balances by weight, and so leaves a node behind a generator thread while other cores are idle.

| Nice value, single runs on 1.5M rows | Committed/s | Idle cores | Generator's lag |
|--:|--:|--:|--:|
| 19 | 362,000 | 6 | 0.17 s |
| 13 | 428,000 | 4 | 0.14 s |
| 10 | 535,000 | 3 | 0.18 s |
| 5 | 501,000 | 2 | 1.4 s |
| 0 | 205,000 | 3 to 4 | 2.1 s |

The value now follows the nodes for each core: 10 on 32 cores, and still 19 on 8 and 4. At 5M a second the generator then fell 0.75 to 1.9 s behind
in three runs, against 0.6 s in one run at 19.

## The worst runs

The means met 80% of the peak, but single runs had 53% and 71%, and at 5M a second the generator fell behind. I traced the client's
window, its refusals by cause and the leaders' limits four times a second. A fixed loop, timed beside each run, gave the machine's speed.

**Most of the spread is not the load.** Six equal surges of twice the peak on 8 cores, in six runs, had a lowest surge of 90, 60, 64, 67, 68 and 80% of
their best, and six on 4 cores had 80, 85, 78, 77, 78 and 62%. There the loop took 2.6 to 6.0 ms, and goodput fell from 45,800 to 19,900 a second between those extremes. The limit follows a fixed latency,
so a slower machine also has smaller batches. The surge from second 45 was low on 4 cores whether it offered four or ten times the peak.

| Evidence | Cause | Change |
|---|---|---|
| On 32 cores, 700,000 commits were built and then dropped in the first second of refusals | The SDK's gate accepted a wait of half the timeout, and its queue dropped commits after a third. The gate also stayed open for as long as its loop did not run, up to 1 s. | The gate uses a third, and counts the commits since its last update. The lag at 5M a second fell from 1.2 and 1.4 s to 0.76 and 0.78 s. Goodput on 8 cores did not change measurably. |
| 195,000 unknown outcomes after a surge of 2 s | Retries with milliseconds left expired at once. So the window was never busy, and the gate ignored the latency. | While it refuses, the gate requires twice the last response's latency, less that response's age. The only rerun, on a host that withheld a third of the CPU time, had 47,000. |
| An election at the start of a surge on 4 cores, while the follower's delay was 17 ms | Probably nice 19: a leader that shares a core with the generator gets 1.5% of it. | At most nice 12. See below. |
| 300,000 commits were queued before the first refusal on 8 cores | A queue refused early only at a wait of two timeouts, or four times the final bound. | The bound falls with the time for which the queue has been busy. In six alternating pairs of runs, the median lag fell from 490 to 370 ms; the first 3 s committed no more. |

The nice value was switched every 4 s within 100 s of overload, which removes the machine's drift. Means of six runs each, on 5.6M rows:

| Nice value | 19 | 15 | 11 | 8 |
|---|--:|--:|--:|--:|
| Commits/s on 8 cores | 106,800 | 111,600 | 116,300 | 120,600 |
| On 4 cores | 57,300 | 60,100 | 62,600 | 64,800 |

At the start of a tenfold surge the generator then fell behind by up to 0.45 s with 13, 1.0 s with 10 and 2.3 s with 7, so 12 is a compromise.

### What did not work

- **A window that shrinks from its recent peak use** instead of its current use. The window swings between half and twice the leader's limit, and I
  expected that to starve the leader. Switching every 6 s within a run showed no gain. Neither did marks at half of the target.
- **A target 25% higher** gained 16% in three such runs on 8 cores, and nothing in the next three. The cycle of 24 s may have been in phase with the checkpoints.

Not tried: the limit halves in the first second of a surge, while the generator takes three of eight cores, and needs 3 s to recover. A trace of that second on 32 cores has the
workers waiting for the SDK loops' mutexes for half of their time.

## Which rules are still needed

After the relays took over the pacing, I turned each rule off in turn. Up to six clusters of 144 nodes ran at once, each on its own 4 or 8 cores of one machine, with 1.4M rows and
surges of 10 s at two and ten times the peak. Equal clusters differed by up to 30%, so only large effects show. Cells are thousands of commits a second at ten times the peak, for every run.

| Without | 4 cores | 8 cores | Decision |
|---|---|---|---|
| Nothing | 26, 29, 29, 30, 30, 33, 36, 37, 38, 38 | 105, 114 | |
| The slow decay of an unused limit | 26, 30, 32, 33, 33, 34 | | Removed. The limit is now cut to twice its use at once. |
| The higher target below 512 transactions | 25, 27, 31; 27 without the decay too | 103 without the decay too | Kept |
| Those two, and the lower target above 1,024 | | 108, with 0.9% unknown instead of 0.3% | Kept. It matters on 32 cores, where I did not test it. |
| The floor of twice the base latency | 36; at twice the peak 31, with 4% unknown instead of 0.5% | | Kept |
| The response margin of marked answers | 17 | | Kept |
| The window's fast growth, and with the margin for all answers | 29, 36 | 113, 105, with other rules off too | Kept for a step to 500,000 a second, which these runs do not have |
| The earlier refusal of a long queue, and the mean latency in the client's gate | 29, 34; the generator fell over 1 s behind in both | | Kept |
| The window's latency bound on its fast growth, that mean, the higher target and the decay | 21, 25; the generator fell over 1 s behind in both | | Kept |

I expected the new pace to make the small machines' rules redundant. It did not.

One run on 32 cores at commit 5bae084 committed 572,700 a second at an offered 1.1M, and 458,500 at 5.5M. It is inconclusive, because the generator fell 1.6 s behind.
That 80% is below the earlier 94%, and I do not know whether the generator or the store lost it. On 24 cores, a run at 0.8M and 4M passed with 371,000 and 349,000.

### The counter of refusals

At 4M arrivals a second on 24 cores the generator took 7.0 cores. 1.1 of them were the SDK's count of the refusals for the dashboard: one atomic addition from twelve workers, with the counters of four shards in one cache line.
Each processor now has its own counters. A submission also woke its loop while it held the loop's mutex, so that the woken thread could preempt the holder.

## A resolution that lost to new commits

In 30 minutes of `endurance` on a starved machine, 3 of 32,176 unknown outcomes took just over 10 s to resolve, after a pause of two leaders. The first got 36 answers of `unknown`, those that the report shows within 120 ms each,
while the cluster committed 1,000 to 5,000 purchases a second. One new leader had restarted 25 s earlier, so every ID needed a read of the disk.

Admission gives a resolution priority, but the row loader refused it like any commit, and new commits keep that backlog at its bound. A resolution now always waits for the disk. The report does not record the reason of a
refusal, so this cause is inferred. `TestResolutionWaitsForAnOverloadedDisk` shows the mechanism.

The generator then took 5.5 cores, and goodput rose from 248,000 to 281,000 a second. Those are single runs of 8 s on a shared machine, and the second also had the column encoding of the log.

The generator's lag arises in the first 0.7 s of a surge, before the SDK has a service rate and refuses: it builds every arrival until then, and fell 0.4 s behind. From the third second of the surge its lag was at most 30 ms.
On 32 cores with 1.6 stolen, surges of 1.1M and 5.5M a second for 9 s committed 4.9M and 3.7M purchases (76%), and the lag reached 1.4 s, so that run is `inconclusive` too. *Inferred:* what is lost is mostly the generator's CPU time, on the cluster's own cores.

In the burst of `release-day` the generator is not the limit. It took 3.7 of 24 cores, while the nodes took 18, so its lag is time that the requests would otherwise spend in the SDK's queue.

## With the generator on its own cores

Earlier runs could not tell the store's loss from the generator's. Here 12 shards had 5 cores and the generator 7 others, with 1.2M rows and a timeout of 2 s. Each phase lasted 7 s, and a cell is the mean of its last six, in thousands of commits a second.
All four runs passed, with a generator lag of at most 24 ms and at most 0.05 stolen cores. Other cores of the machine were saturated, and equal loads differ by about 20%.

| Offered/s | 150,000 | 260,000 | 520,000 | 260,000, and a leader is killed | 520,000, and a leader is paused |
|---|--:|--:|--:|--:|--:|
| Local sockets | 152 | 146 | 141 | 177 | 155 |
| `--hosts 6` | 127 | 116 | 141 | 108 | 104 |
| The same, with the failovers first | 126 | 133 | 182 | 156 | 120 |
| That order, before the fix of [round-trip jumps](bugs/round-trip-jump-halved-goodput.md) | 139 | 142 | 137 | 135 | 121 |

- Twice the capacity kept 91 to 106% of the first column, and four times 93% or more, so nothing was changed. The loss on [24 servers](scale-out.md#bottlenecks) did not appear at this size.
- A killed leader left 85 to 124%. A paused one left 82 to 102%; its phase has up to two seconds at two thirds, and 1,000 to 3,600 unknown outcomes.
- In the second second after a phase, a light load had a p99 of 23 to 99 ms, against 25 to 87 before the first.
- With 4 cores for the generator and 8 for the nodes, it fell 2 s behind at 720,000 a second with TLS, and that run was `inconclusive`.

## Current behaviour in brief

These controllers decide when a purchase may proceed. Each follows a measurement. They are in `core/flow` and run in the simulator, except for the pause of a client, which is in `net/driver`.

| Controller | What it limits | What it follows |
|---|---|---|
| The client's window | Unanswered commits at each leader | A mark on the answers that waited long in the leader's queue |
| Admission by deadline | Arrivals at each queue of the client and the leader, and disk reads | The wait at the best recent rate. One above half of the timeout is refused with a retry delay. After a second of refusals the bound is 250 ms. |
| The concurrency limit | A leader's transactions in progress, and its unanswered prepares to each other shard | Their latency, so a slow shard delays only its own transactions. The target is a sixth of the clients' timeout, between 40 and 500 ms. |
| The [write limit](write-limit.md) | The bytes of the transactions and prepares that a leader starts | The speed of its own checkpoints and compactions, once those would fall behind |
| [Epochs](../docs/architecture.md#network) | How often leaders wake and sync | The number of nodes that wait for the relay, and how late it runs. A client pauses for 1/16 of its latency. |

A burst is therefore queued and served, and lasting excess is refused inside the client. Distance is no congestion: a limit, or a window without marks, stays large enough for the recent rate at the current round trip. Resolutions and the commits of
read-then-write transactions go first. Transactions that cost 16 KiB or more yield to small ones, and log their large values ahead in
chunks, so that no purchase waits behind a large entry. Failure detection grows with the vote delay.

Once 1,024 of a leader's transactions or 8 MiB wait for locks, only those that need a blocking key [wait behind them](bugs/lock-waiters-blocked-unrelated-rows.md).
