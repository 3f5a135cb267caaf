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
