# Leaders on a slow or crowded machine

The [health model](health-model.md) has replaced the wake-up probe and the rules for stalls. The rule for a saturated host remains.

## Problem

A purchase waits for all of its shards, so one slow machine sets the p99: 666 ms [in one run](scale-out.md), in which the hypervisor took half of a server.
Its leaders stayed. But no leader may move while [all hosts are short of CPU time](cpu-starvation.md), since a transfer then only aborts transactions.

## The signal

| Option | Verdict |
|---|---|
| The event loop's scheduling delay, which headers already have | By reasoning: the kernel runs an idle follower sooner than a busy leader, so on equal hosts every leader looks slow. |
| Steal time, or `/proc/pressure/cpu` | The same for all nodes of a host, but blind to a stopped process, and steal time also to a quota. |
| Late wake-ups of a goroutine in `time.Sleep` | Built first, and wrong. Leaders measured a stall of 40 to 60% on a half-idle machine and followers 2 to 15%, so 11 of 12 leaders moved about once a second, without any fault. A timer waits until the thread of the event loop enters the Go scheduler. |
| Late wake-ups of a thread that has given up its P | Chosen, with the idle share from `/proc/stat`. Only the four throttled leaders moved, and the others measured 0 to 2%. |

The thread sleeps 8 times for 10 to 20 ms inside one `entersyscallblock`. An ordinary blocking call would hold one of a node's two Ps until
the runtime's monitor took it back. A cluster on one host runs no probe.

A wake-up is also late on a host that is merely busy. So the stall counts only up to the host's idle and steal time, and a busy host is judged by its idle time alone. On one
machine that is the same number for every node.

## The rules

A slow host loses all leaders at once, because each of them is slow there. A crowded one should lose only as many as needed: if all left, their
targets would be crowded. So a leader waits for 2 to 18 s, the less the more CPU time it uses, and moves only if the target stays the emptier host.
That is also what spreads hot shards. A planner that knows the rate of every shard was rejected, since the cluster has no master, and the hot set moves.

The hysteresis is kept by the replica that left: it asks not to lead until its host has recovered, and for at least 10 s, doubled with each repetition. A rule at
the current leader could not tell that from a host that was always busy, to which leadership should return after a restart.

A follower on the slow host delays commits too, if it is the eager one. A commit is late only at three times the usual latency, so that rule does not swap it. The leader now does.

## Measurements

One machine with 32 cores, three loopback hosts, 12 shards and 40,000 purchases a second. `slow_cpu` lets zone 0 run for 30% of the time from second 6 to 15. Single runs with the first thresholds (see below), p99 in ms:

| | Before | Second 6 | 7 | 8 to 14 | Transfers |
|---|--:|--:|--:|--:|--:|
| Without the probe | 29 to 38 | 59 | 65 | 77 to 100 | 0 |
| With it | 28 to 38 | 61 | 74 | 32 to 38 | 4 |

The same cluster on 4 cores, at 8,000 and then 158,000 purchases a second, of which it committed 60%, moved no leader for either reason.

### Separate machines

Six servers with 8 vCPUs, 48 shards and the full dataset. One server's nodes run for 30% of the time, for 20 s. Most servers were 55 to 72% busy, with steal time of 0 to 15%.

| Build | Rate | p99 normal after | Refused | Notes |
|---|--:|--:|--:|---|
| Late above 1 ms, average over 700 ms, slow from 30% | 200,000 | 4 s | 27,593 | Busy hosts measured up to 39% without the fault, and lost 11 leaders. |
| Late above 2 ms, average over 350 ms, slow from 35% | 200,000 | 8 s | 176,296 | Steal time of 15% on two hosts. One transfer timed out, and its shard had no leader for 4 s. |
| With the two fixes below | 160,000 | 3 s, 5 s | 9,210, 31,644 | No leader left another host. |
| No probe | 160,000 | never | 408,048 | |

- The delay before a transfer restarted whenever no follower was eligible, and a starved leader reads their responses late. It now depends on the hosts alone.
- My reading of the 4 s: the leader gave up the transfer and appended more, so the target's campaign deposed it and failed. The next election waited for the
  allowance of a starved group. A follower with a longer log now campaigns after one plain timeout (`TestFailedTransferCausesNoLongStall`).

Most leaders leave 1 to 2 s after the fault begins, and the last after up to 3.5 s. I did not find what delays that one, so the p99 is not normal after 2 s. The rate of 200,000
was not repeated with the fixes. The crowded rule moved 5 leaders off one host within 1.1 s in the run of the second row, which is faster than intended, and has no measurement of its own.

## Steal time

A purchase wakes about twenty threads on its way. A hypervisor delays most wake-ups by less than the probe's 2 ms, so the probe did not see the machines that set the p99. On twelve servers at 400,000 purchases a second,
hosts that lost 23% and 33% of the time in which they would have run measured 2% and 12%. At 800,000, one with 2.6 of 8 vCPUs stolen kept its leaders, whose iterations took 100 ms, and 1% of the purchases were refused.

Steal time over the host's demand, which is all time but the idle one, is now a second source of the stall. It is steady from second to second, and does not depend on a replica's role.

Runs of 30 to 90 s on 2.8M rows without a check, on the same machines within half an hour. Their steal time differs, so only large differences count.

| Rule | Servers, rate | Hosts with over 15% stolen | A second's p99 in ms, once settled |
|---|---|--:|---|
| The probe alone | 12, 400,000 | 3 to 5 | 67, 65, 61 |
| Steal time only chooses the eager follower | 12, 400,000 | 4 | 64, against 61 in alternating seconds |
| All leaders leave at 12% | 12, 400,000 | 4 | 46, 48 |
| The probe alone | 3, 70,000, three clusters | 1 or 2 | 50, 70, 59 |
| All leaders leave at 12% | The same clusters | 1 | 42, 55, 51 |
| All leaders leave at 12% | 3, 120,000 | 2 | **5,000**, and 1.5% refused |
| **A stall counts twice against the spare time** | 3, 120,000, the same cluster | 1, with 59% | 149, none refused |
| The same | 12, 400,000 | 4, one with 65% | 50, with 0.8 vCPUs stolen from the generator |

The lower threshold (78d8ab5) was wrong for three servers. Steal time grows with a guest's own demand, and a saturated guest still reports 20% idle. So the sixteen leaders of a host left within a second, each counting only its own 2%,
until one host led nearly all shards. It then had the most steal time, and they left again: about 200 transfers in 75 s. They also moved while the cluster was idle.

The rule for a saturated host already moves one leader at a time, and never to a host that would be saturated. A mild stall now feeds that rule, and needs no threshold of its own. Its delay is the time in which the leader uses
one second of CPU time, so many small leaders leave slowly. Steal time counts as a share of at least half of the host.

A shard whose three hosts all have steal time still sets the tail, and so does a client's own.
