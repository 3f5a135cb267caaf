# Leaders on a slow or crowded machine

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

The thread sleeps 13 times for 10 to 20 ms inside one `entersyscallblock`. An ordinary blocking call would hold one of a node's two Ps until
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

One machine with 32 cores, three loopback hosts, 12 shards and 40,000 purchases a second. `slow_cpu` lets zone 0 run for 30% of the time from second 6 to 15. Single runs, p99 in ms:

| | Before | Second 6 | 7 | 8 to 14 | Transfers |
|---|--:|--:|--:|--:|--:|
| Without the probe | 29 to 38 | 59 | 65 | 77 to 100 | 0 |
| With it | 28 to 38 | 61 | 74 | 32 to 38 | 4 |

The same cluster on 4 cores, at 8,000 and then 158,000 purchases a second, of which it committed 60%, moved no leader for either reason.
