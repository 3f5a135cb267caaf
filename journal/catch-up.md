# The return of a zone

## Problem

In `zone-return.yaml`, 48 replicas start together under 130,000 purchases a second. On 20 cores, of which the purchases take 14,
the worst second committed 15%. I expected the cause to be the leaders, which read and send the missed entries. A system-wide
profile of the first 2.5 s, taken with the log already paced, showed that the returning nodes took 32 core-seconds:

| Work | Core-seconds |
|---|--:|
| Page faults for the row cache and the write buffers | 14 |
| Warm-up: reading the tables, and filling the cache | 9 |
| Applying the log | 5 |
| The leaders' log reads, in other processes | 0.2 |

They also read 1.3 GB of log in one second, which is all that the disk delivers.

## Design

A node has one rate, `catch_up_bytes_per_second`: 8 MiB for each core of its host, divided by the host's nodes. A node alone on
a host is therefore hardly limited. Each step ends its pacing when clients wait for it.

| Step | Pace | Full speed when |
|---|---|---|
| Scan of the log at the start | 4 times the rate, in reads of 128 KiB | A peer is not ready |
| Replay, missed entries, snapshot | The leader's write rate, plus the larger of that and the rate. That addition halves while CPU time is short. | The leader is idle, or the replica leads |
| Sending missed entries | The leader holds acknowledgements until the next entries are in the page cache and the follower has applied the last | A commit is late |
| Warm-up | After the catch-up and after the leader's warm-up, at twice the rate | The replica leads, or [its leader waits for it](group-start.md) |
| Start with an empty disk | 48 slots, 50 ms apart | A peer is not ready |
| Memory of the write buffers | Up to 4 MiB ahead of use, instead of all at once | |
| Return of leadership | See `cpu-starvation.md` | |

The cost is a longer time with two current copies: about as long as the outage, on a host with 144 nodes.

Raft reads the log when it gets an acknowledgement, so holding that is the one place that controls both the read and the rate.
`Storage.Entries` could return nothing instead, but the library uses it for committed entries too, and would loop.

Considered and not built: the idle scheduling class, which an unprivileged thread cannot leave and which starves on a busy host,
and a lock for the whole host, which a paused holder would keep. Snapshot installation still syncs on the follower's event loop.

## Experiments

Single runs after a kill, each with the changes above it. Other work shared the machine in all but the last, and the tester's nodes have
the lowest priority, so only large differences count.

| Change | Cores | Worst second | Worst p99, ms | Seconds above 250 ms |
|---|--:|--:|--:|--:|
| None, at a load average above 100 | 32 | 12% | 5,000 | all 25 |
| Entries paced and prefetched, at 16 MiB a core | 32 | 78% | 496 | 2 |
| Warm-up paced, buffers populated ahead of use, small reads in the scan | 20 | 31% | 1,073 | 2 |
| Scan paced | 20 | 57% | 1,212 | 9 |
| Half the rate, and the warm-up after the catch-up, on a quiet machine | 20 | 97% | 200 | 0 |

- Small reads alone did not help the scan: 48 of them at a time still fill the disk.
- Pacing the scan removed the drop in the first second. Drops remained where the nodes began to apply and warm up together.
- The first version paced only a backlog above one message. A follower that applies each message on arrival never has one, so
  missed entries were hardly paced in the second and third row. A simulated test with realistic entry sizes showed it.
- A new leader writes little, so it reported itself idle, and its followers took the CPUs while it loaded its caches.

With empty disks on 20 cores, the first second had a p99 of 272 and 334 ms, while 32 leaders began a new term. Staggered starts
gave 172, 237 and 182 ms. Two of three runs also dropped 12 to 15 s later, to 79% and 53%. My explanation is feedback: commits that were
late for lack of CPU time ended the pacing. With the delay allowance added to that threshold, two runs had worst seconds of 98% and 85%,
the latter while the virtual CPUs waited 84 s for their host. That is too few runs to prove the cause.

## All nodes lose power

On 20 otherwise idle cores, all nodes had started after 1.7 s and all shards had a leader after 3 s. Unknown outcomes resolved within
4.4 s of the call's timeout, and goodput was normal after 8 s. In between, 45 of 75 core-seconds went into the warm-up of all 144 caches, although only 48 are
needed. Followers now wait for their leader's, and two runs gave 1.3 and 1.5 s, with normal goodput after 4 to 5 s.
At a load average of 145 from work of higher priority, an earlier build took 10.6 s, and failed.

## The first page faults

On 8 cores with 18 shards and 40,000 purchases a second, the fourth or fifth second after the return still committed 52 to 85% in five runs. A profile gave
13% of those 4 s to page faults in the returning nodes. The first entries make the write buffers' index, the key filters and the cache resident, however
slowly they are applied, and all nodes applied them in the same second. With empty disks, the warm-ups after the snapshots took 3 cores for 5 s.

Each shard now has an offset, the fractional part of its number times the golden ratio, which is even for any shard count.

| Step | Spread |
|---|---|
| First application of a backlog | Over 1 s for each node that shares a core, and only under a busy leader |
| Start with an empty disk | Over the same period, instead of 2.4 s |
| Scan of the log | 0.5 to 1.5 times its pace. 39 of 48 nodes had finished within 0.2 s. |
| Warm-up | Not spread, but at the catch-up rate instead of twice that |

Without the spread of the scan, four of five such runs had no second below 97%, and the fifth had 90%. Delaying the start of every process would
have been simpler, but would slow the rolling restart of an idle cluster.

The second in which the zone fails committed 99 to 100% in all 13 of those runs, with a p99 of 295 to 465 ms. An earlier run's 6% did not recur.

After all nodes lose power for longer than the clients' timeout, resolution waits for the slowest leader's replay. On 20 cores all nodes had started
after 1.2 s and elected after 1.5 s. Replay and the warm-ups of the leaders that already serve then share the CPUs.

At full size, single runs beside other jobs were worse than the scaled ones: see `docs/performance.md`. In the worst, with empty disks on 32 cores, 23 of 30 seconds missed
95% or 250 ms, and the p99 was already 200 ms before the return. Its cause was not isolated. Before these changes, a quieter machine had given 97 to 99% and
68 to 200 ms in six of seven runs, so the gain at full size is not shown.

## On a quiet machine

The same code met both targets in all six cases on a machine that ran nothing else: at least 98.8% and at most 151 ms. So the misses above came from
the shared machine, and nothing was changed.

There, two more runs with empty disks on 20 cores had worst seconds of 86% and 67%. In the second I sampled commits, run queue, steal time and disk every 20 ms. Its
8 s above 700 ms coincided with 2 to 4.5 cores of steal time, and a run queue of about 140. The returning nodes took an estimated 15% of the CPU time, of which 6% were page faults.
Pausing their warm-up while the scheduling delay is high might shorten such a phase; it was not tried.

## A lone start

The rate is a 144th of the host's, because a whole zone may return. So one killed follower needed 8.5 s under load on an otherwise undisturbed host.

| Option | Why not |
|---|---|
| Full speed while the host has idle CPU time | The nodes of a zone would all see an idle host for the 400 ms of one measurement, which is the burst that the pace prevents. |
| Dividing the rate by the number of starting nodes | Each would have to ask 143 others repeatedly. |
| **Two slots for each cluster and machine, whose holders get eight times the rate until they are ready** | Kept. A slot is an abstract socket's name, so it ends with its process. Nobody waits for one, which was the objection to a lock. |

A zone's return then takes 62 shares instead of 48, for its first seconds. That was not measured. Together with the [smaller segments](long-peak.md), a follower that was killed for 1 s at 400,000 purchases a second
on 144 nodes had opened its files 1.1 s after its start, and was ready after 3.8 s (one run, on a quiet machine).

## Current behaviour in brief

With `catch_up_bytes_per_second` at 0, a host's nodes divide 8 MiB a second for each core; two starts get up to eight shares.

When all hosts start, [the leaders go first](group-start.md).
