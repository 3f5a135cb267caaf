# Scale-out

## Problem

The design was tuned on one machine, with loopback, an injected 1 ms round trip and no TLS. Does it hold on separate
machines, does it survive the loss of whole ones, and does capacity grow with their number?
[docs/scale-out.md](../docs/scale-out.md) has the hardware, the method and the current figures.

All runs use the purchases of `crush.yaml` and mutual TLS. Rates are in thousands a second. With several generators,
a latency is that of the worst one. "Tuned" is `three_eager_syncs=true`, `max_proposals_in_flight=3`, `max_pace=2ms`.
Every checked history passed. Of the runs with several generators, only the four sustained ones were merged and checked.

## Steps of rising rate

Full dataset, on a new cluster, 4 to 10 s a step. A cell is p50 / p99 in ms; * marks refusals or unknown outcomes.
Each run begins with 2 to 8 s at 20,000/s. The first step that overloads the cluster also delays its predecessor's tail.

| machines, shards | commit | 100 | 200 | 300 | 400 | 500 | 600 | 800 | other steps |
|---|---|---|---|---|---|---|---|---|---|
| 6, 48 | 0fdb681 | 43 / 84 | 53 / 109 | 65 / 139 | | | | | 150: 47 / 96; 250: 58 / 114; 350: 85 / 199 |
| 6, 48 | ff12b9c | 40 / 66 | 51 / 115 | 56 / 102 | 109 / 956 | 1,407 / * | | | 250: 55 / 99 |
| 12, 48 | ff12b9c | | 55 / 97 | 60 / 103 | 67 / 120 | 82 / 160 | 78 / 147 | | |
| 12, 96 | ff12b9c | | 53 / 93 | 55 / 95 | 60 / 111 | 73 / 175 | 824 / * | | |
| 12, 48, tuned (a) | ff12b9c | | | 42 / 76 | 51 / 539 | 59 / 1,035 | 211 / * | | 750: 1,309 / * |
| 24, 96 (a) | ff12b9c | | | | 83 / 562 | 86 / 463 | 96 / 491 | 110 / 1,284 | 1,000: 452 / * |
| 24, 48 | ff12b9c | | | 74 / 185 | 79 / 192 | 89 / 180 | 103 / 214 | 356 / 932 | |
| 24, 96, tuned | ff12b9c | | | 75 / 138 | 86 / 152 | 91 / 163 | 87 / 194 | 91 / 184 | |
| 24, 96, Reno (b) | 4dda4da | | | | 77 / 149 | | 86 / 163 | 100 / 185 | |
| 24, 96 | 4dda4da | | | | 69 / 116 | | 87 / 141 | 105 / 371 | |
| 24, 96, tuned | 4dda4da | | | | | | | | 1,000 for 10 s: 121 / 868 and rising, *; 1,200: 2,976 / * |

(a) The hypervisor took 2 to 5 of one server's 8 vCPUs (steal time). I replaced that machine afterwards.
(b) A build that uses Reno between hosts too, in place of the system's BBR. It gained nothing, and was not kept.

## Sustained runs

| machines, shards | commit | rate | seconds | p50 | p99 | max | |
|---|---|--:|--:|--:|--:|--:|---|
| 6, 48 | 0fdb681 | 40 | 60 | 30 | 60 | 752 | The maximum is the cold start, see below. |
| 6, 48 | 4dda4da | 40 | 60 | 29 | 58 | 115 | |
| 6, 48 | 4dda4da | 300 | 30 | 49 | 87 | 199 | |
| 12, 48 | 4dda4da | 500 | 30 | 83 | 191 | 676 | Mean steal time 0.6 vCPUs a server. |
| 12, 48 | 4dda4da | 600 | 30 | 72 | 127 | 322 | Mean steal time 0.3. |
| 24, 96 | 4dda4da | 600 | 30 | 82 | 666 | 2,960 | The slow seconds are those in which one server lost 3 to 4 vCPUs. |
| 24, 96, tuned | 4dda4da | 800 | 30 | 90 | 176 | 740 | |

## Switches on 6 machines

Commit 8f302d4, 2.8M rows, 7 s a step. The p99 at 40,000/s is omitted because it is the cold start. The generator
machine was later found to lose 40% of its CPU time to the hypervisor, and was replaced. Two runs of the defaults differ
more than most switches do, so this series shows only that relays help between hosts.

| variant | p50 at 40 | p50 / p99 at 250 | CPU us a purchase |
|---|--:|--:|--:|
| defaults | 65 | 89 / 190 | 126 |
| defaults, 10 s and 20 s, with profiling | 47 | 67 / 167 | 104 |
| data on the root disk instead of the loop device | 43 | 78 / 244 | 128 |
| `max_pace=1ms` | 49 | 92 / 315 | 132 |
| `max_proposals_in_flight=2` | 52 | 93 / 187 | 137 |
| `disable_relays=true` | 75 | 148 / 299 | 133 |
| 24 shards | 46 | 80 / 183 | 96 |

## Bottlenecks

- **Not packets or bytes.** With relays a server sends 8,000 to 22,000 packets a second, and the count does not
  grow with the rate. It sends at most 60 MB/s. The mean server never had more than 5.1 of its 8 vCPUs busy.
- **Latency is mostly the environment's.** A TCP connect took 2 to 4 ms among the first six servers, and 5 to 11 ms
  (p99 15 to 35 ms) among 24 under a load of 300,000/s, in a run that was started only for this measurement. A sync takes
  1.7 to 3 ms. A purchase has four round trips and two syncs in sequence, and waits for the slowest of its shards.
- **The slowest machine sets the p99.** A leader on a machine that is slow but alive stays there. Nothing moves leaders
  by CPU load; that is the most useful next step.
- **On 6 machines the limit is the busiest host.** The four busiest leaders share one host, which had 6.0 vCPUs busy at
  400,000/s, against 4.5 to 5.7 for the others. Placement ignores load.
- **On 24 machines the limit is probably the hottest shard.** It takes part in 16% of all purchases however many shards
  there are, and has one event loop. At 800,000/s its leader used 28 s of CPU time in a 30 s run (load and scan
  included), against 19 s for the median leader. I did not profile it at saturation.
- **More shards are not free.** On 12 machines, 96 shards cost 123 us a purchase against 84 us for 48, and overloaded
  sooner. On 24 machines, 48 shards saturated below 800,000/s. Four leaders a machine suited both sizes.
- **Goodput falls under sustained overload.** At an offered 1,200,000/s, 531,000/s committed. Overloaded runs also
  retransmitted up to 388,000 messages between shards. This is not fixed.

## Cold start of the leader mesh

Leaders connected on first use, and the dataset load uses no link between shards. The first purchases therefore started
thousands of TLS handshakes at once. By my reading of the code, an answer that is 60 ms late then causes pings to all
three replicas, and so more handshakes. On 96 shards, leaders were transferred for shards that were only slow to connect.

Now a preferred leader dials the preferred leaders on other hosts when it starts, one every 20 ms
(`internal/node/preconnect.go`). One host is unaffected. Maximum latency in ms at the start of a new cluster's first run:

| machines, shards | before | after |
|---|---|---|
| 6, 48 | 752, 706, 453 | 115, 71 |
| 12, 48 | 295, 271 | 122, 117 |
| 12, 96 | 1,854 | not run |
| 24, 96 | 3,374, 452 | 158, 116, 115, 138, 222 |

A leader that is elected in another zone still connects on first use.

## Machine faults

Two runs on 6 machines at 40,000/s, with these faults in turn: an isolated machine, its power loss, both for a zone, a one-way partition, and the power loss of all six. The first (0fdb681, 135 s, 5.39M
purchases) passed. Its worst p99 of one second was 807 ms for the isolated machine, 885 ms for its power loss, 1,049 ms
for the zone and 758 ms for the one-way partition. After the power loss of all six, commits resumed about 6 s after the
restart, although leaders were first elected within 2 s. In between, leadership changed repeatedly; 52 transfers gave a slow
log disk as the reason. The run had 187,504 refusals and 61,462 unknown outcomes, all of which were resolved.

The second run (4dda4da) had worst seconds of 819, 909, 983 and 774 ms. It had 14 such transfers, and commits resumed after about 5 s.
A slow disk is no reason to move a leader when all disks are slow; I did not change that rule.

## Second round

The target was 800,000, 1,300,000 and 2,000,000 purchases a second on 12, 24 and 48 servers. Each row is a single run of 8 to 30 s a step, seen by one generator, and rows of one block
share their machines. Steal time moved among them by the minute, so only large differences count. A cell is p50 / p99 in ms, and * marks refusals.

| 12 servers, 48 shards | 700 | 850 |
|---|---|---|
| Before, with three eager syncs and 3 entries in flight | 72 / * | 126 / * |
| Followers spread over all hosts, with the same switches | 72 / 396 | 91 / 444 |
| Followers spread, and default settings | 81 / 149 | 97 / 223 |
| Followers spread, and 4 entries in flight | 60 / 107 | 72 / 264 |

| 24 servers, 96 shards, `hot_zipf: 0` | 1,300 | Relays in use | A relay's writes/s |
|---|---|--:|--:|
| Segment timeout 50 ms | 121 / 298 | 71 | 4,500 |
| 300 ms, and compressed entries | 99 / 299 * | 24 | 12,500 |
| Relay interval 3 ms | 75 / 143 | 24 | 6,700 |
| Relay interval 2 ms, pace 4 ms | 82 / 141 | 24 | 8,800 |

| 48 servers | 2,000 |
|---|---|
| 192 shards, `hot_zipf: 0` | 86 / 163 |
| The same with a pace of 4 ms | 93 / 285 |
| 96 shards, `hot_zipf: 0` | 74 / 847 * |
| 192 shards, the real skew, and escrow blocks | 80 / 158 |

- **One path between two hosts.** The first round had ruled out bytes by the total of a server. But all four leaders of a host had their eager follower on the same other host, and that
  path had a round trip of 20 to 26 ms. Such a leader made 11 to 26 entries a second instead of 100. `cluster init` and the resize planner now spread the followers.
  The price: any two hosts of different zones soon share a shard, so two failures stop fewer shards, more often.
- **Entries in flight.** A commit takes 10 ms or more, so a transaction waited for the previous one twice. Three eager syncs added nothing that I could see.
- **Relay changes.** A slow host made its peers try all three of its relays, each with new handshakes. The longer timeout then delayed every restart of a relay's node by 300 ms, and growing under load had
  a p99 of 212 and 347 ms. A relay now reports the loss of another.
- **Packets.** A relay wrote to every host each millisecond. [Its interval](cluster-size.md) now follows the host count.
- **The hottest leader** had 153,000 prepares a second at 850,000/s, 2.6 times the mean. With [escrow blocks](escrow-blocks.md) it has 37,000 at 2,000,000/s.

### Without gain

| Change, on 12 servers | p99 at 800 | at 1,000 |
|---|---|---|
| None, three runs | 1,554 *, 98, 139 | 222, 167, 199 |
| No stretched pace on a host with 10% idle time, two runs; not committed | 143, 170 | 569, 967 * |
| Relay interval 3 ms | 142 | 241 |
| 72 shards | 210 | 537 * |
| 72 shards, pace and relay interval 3 ms | 114 | Seconds of 117 to 258 |

The last row deserves more runs.

### What limits each size now

No server is above 75% busy. The p99 belongs to the leaders of whichever server has the most steal time: at 1,000,000/s on 12 servers their loops are busy for 88 to 95% of the time,
against a mean of 67%, while a quarter of that server is idle. Its stall is below the 35% at which leaders leave. A leader's profile is flat: 10% system calls, 9% copies, 8% prefetches.
A server without leaders looks healthy, so they return after 10 s, and leave again.

The checker needs 25 GiB and 3 minutes on 8 cores for 60M purchases, and a generator about 10 us for each. One that is more than 60% busy, or has steal time, adds its own tail.

Growing and shrinking has [its own experiments](moving-replicas.md#latency-during-a-resize).

## Groups, epochs and the health model on twelve servers

**Question.** Do the defaults hold 400,000 purchases/s at 50 ms on twelve servers, with few changes of leader, also while one server is slow, and what limits them below 1,000,000?
One machine of 32 cores cannot answer it. With TCP and TLS between its 12 loopback hosts it saturates at about 250,000 a second, its hosts share one disk and one steal time, and its packet loss is a model without a congestion window.
The smallest cluster is the twelve servers, a generator for each 200,000 a second, and one machine for the checker.

**Runs** at e89738a0, with the default settings. Several servers lost 2 to 5 of their 8 vCPUs to steal time for tens of seconds, and they were not replaced.

| Purchases/s, seconds | Mean stolen vCPUs of a server | p50 / p99 ms | Leader changes | Refused | Verdict |
|---|---|---|--:|--:|---|
| 40,000, 30 | 0.3 to 1.7 | 28 / 65 | 7 | 0 | `pass` |
| 400,000, 100 | 0.2 to 3.5 | 39 / 254; 45 to 60 in the quiet seconds | 68 | 240 | `pass` |
| The same with four faults | 0.4 to 2.1 | 40 / 174 | 62 | 30,449 | `pass` |
| 750,000, 30 | 0.2 to 2.6 | 48 to 56 / 121 to 143, by generator | 8 | 0 | Not checked |

- All refusals of the third run came within 3 s of a limit of 100 Mbit/s at one server, which had sent about 390. Healthy leaders then reported unreachable shards, and moved. A delay of 20 ms, 3% loss and 300 disk operations a second refused nothing.
- Many leaders returned to a server that was still slow, and left again within 2 s.
- Only 4 of 8 vCPUs were busy at 750,000 a second. A vote took 12, 15.5 and 20 ms at the three rates, of which the entry's wait and its replication were 5, 7 and 8.6. The rest is two hops through relays.
  By the relays' rule about 2 ms of a hop is their own wait, and [shorter intervals had gained nothing](#without-gain). So steal time sets the p99, and the tunnels the median.
- The check of 40M purchases took 45 and 52 s on 8 cores.
- A mistake cost eight minutes of the cluster: a second run reused the cluster's ID with empty disks, and its replicas waited for their lost data, as they must.

**Second question.** Does a narrow link still cause refusals after the changes to the health model, and do agents replace a host behind a real partition, and a destroyed one, while the first returns?
A loopback host can only be paused or killed: it has no kernel of its own that keeps its connections open behind a partition, and no TCP queue that fills. The smallest cluster is the twelve servers and two generators.

At 9445eb40, both with the verdict `pass`, and up to 2.2 vCPUs of a server stolen:

- The four faults at 400,000 a second had a p99 of 146 ms and 39 changes of leader. The narrow link still gave three seconds of 1.5 to 5 s, and 12,785 refusals. Its later seconds had 54 to 169 ms.
- At 250,000 a second with agents and `replace_after=10s`, the controller's host was cut off, and 70 s later a host of another zone was destroyed. All shards had three current replicas after at most 52 and 55 s,
  and none of 45M purchases was refused. The first host then returned, and got 12 new replicas in place of its old ones. The p99 was 121 ms; the seconds of the copies had 41 to 285, and the destruction's 1,835.

## Slow failovers and needless leader changes

**Question.** What delays the election after a narrow link or a destroyed server, why do leaders stay on a server that loses packets, and which leader changes without a fault are needless?
The simulator reproduces the first two if it is given scheduling delays, but only real servers show how large those are, and what steal time, TCP's queues and its retransmissions do to the health model's inputs.
The smallest cluster is the twelve servers and two generators, with a build that records those inputs.

**Second question.** With those fixes, where does the time of a purchase go on twelve servers, which rate is their limit, and do a delay, loss, a narrow link, a slow disk and a destroyed server still cause refusals?
One machine saturates at a quarter of 1,000,000 a second with TCP and TLS. The smallest cluster is the twelve servers, five generators for that rate, and one machine that checks a history during the next run.

The first question's runs were diagnoses, and [the health model's journal](health-model.md#causes-found-on-twelve-servers) has their results. Only the last was checked, and passed.

## Where the time goes on twelve servers

Commit 98908681 with the default settings: 400,000 purchases a second for 120 s, from three generators. The verdict was `pass`, and all 48M purchases committed.
The instrument is that of [one machine](where-the-time-goes.md#the-instrument), with a status of each node every 2 s. The profile covers the nodes of all servers for 10 s.

| | Measured | Limit, or explanation |
|---|---|---|
| **Result** | | |
| Latency, p50 / p99 | 39 / 111 ms | 9 ms: four round trips of 2 ms, this network's least, and two syncs of 0.6 |
| CPU time of a purchase | 69 us on the nodes, 7 in the generators | 23 us, [the design's floor](purchase-cost.md#roofline). It is 44 at 1,000,000 a second |
| **Phases of a purchase at one generator, ms** | **Typical / slowest 1%** | |
| Generator's lag | 1.2 / 1.4 | |
| Client's queue | 1.4 / 6.7 | |
| Admission and own locks | 0.0 / 2.6 | |
| Votes of 3.3 participants | 21.2 / 83.9 | 4.6 |
| Decision, and the client's two hops | 16.0 / 48.1 | 4.6 |
| **Stages by the leader's server, ms** | **Median / second last / last of 12** | |
| All votes: mean; p99 | 24.7 / 26.1 / 26.3; 78 / 89 / 90 | |
| A participant's wait for its entry | 2.3 / 2.5 / 2.8; 7 / 11 / 11 | Half an epoch of 5.4 |
| Its replication | 5.9 / 7.2 / 8.8; 24 / 30 / 31 | 4.2 to 4.7, with a p99 of 15, on the three servers with at most 0.4 stolen |
| Decision | 7.9 / 9.7 / 11.3; 28 / 36 / 36 | |
| A sync; a probe's round trip | 1.1 / 1.5 / 1.7; 5.8 / 7.1 / 9.1 | |
| **A server** | **Median / second last / last** | |
| vCPUs busy | 3.3 / 4.2 / 4.7 | |
| vCPUs stolen | 1.4 / 2.0 / 2.8 | |
| Leaders, on average | 4.1 / 6.7 / 7.3 | Up to 9 at the end, when four servers had none |
| Mbit/s sent; MB/s written | 176 / 276 / 299; 37 / 40 / 40 | |
| A leader's threads that run; that wait in a run queue | 0.34 / 0.45 / 0.48; 0.14 / 0.16 / 0.24 | It sleeps for the other half |
| **The 8 vCPUs of the mean server** | | |
| Computing, tables included | 1.1 | |
| Sending: sockets, TLS and relays; outside the nodes, mostly the tunnels | 0.7; 1.0 | |
| Submitting and completing disk writes | 0.1 | Some thread waited for the disk 5% of the time |
| Context switches and wake-ups | 0.3 | Some thread waited for a vCPU 21% of the time |
| Stolen; idle | 1.3; 3.5 | |
| **The typical purchase's 40 ms** | | |
| Two replications | About 11 | About 2 in syncs, and the rest in a round trip between busy processes |
| Hops through relays, for the vote and for the client | About 10 and 9 | Each hop has one or two relays' waits, of up to 2.8 ms, and a tunnel |
| Two waits for an epoch | About 5 | |
| The slowest participant; generator and client | About 3 each | |

**Why the last were last: a slower machine, and never the same one for long.** No coordinator had more than 5% of the slowest purchases, and the servers' mean votes differ by 15%. But five servers in turn lost 35 to 64% of their time
to the hypervisor. The eight seconds around their leaders' departures have 55% of the slowest purchases. A departure follows its cause by 1 to 2 s, so it limits a slow phase and cannot prevent it.
The best second had a p99 of 48 ms, and the median one 75.

So the servers mostly wait, for hops. The result is four times the limit at the median. What stands in the way is the relays' waits, without which [the packets cost more](#without-gain), and steal time.

### The limit

| Offered/s, seconds | Verdict | p50 / p99 ms | Committed/s | Refused | Stolen: mean, most | Busiest server's vCPUs |
|---|---|---|--:|--:|---|--:|
| 750,000, 60 | `pass` | 79 / 767 | 747,000 | 81,412 | 2.1, 5.3 | 5.2 |
| 1,000,000, 40 | `pass` | 115 / refusals | 943,000 | 1,488,011 | 2.0, 4.8 | 5.8 |

Steal time had risen by two thirds since the first run, so these do not measure twelve whole servers. Four servers lost more than 40% at 750,000, and three more than 55% at 1,000,000.

- At 750,000 the refusals came in the first 14 s, while leaders were still on those four. The last 20 s had a p99 of 120 to 350 ms.
- At 1,000,000, **one leader stayed for 38 s on a server with 65% stolen,** and its replication took 102 ms instead of 19. That probably caused most refusals. I did not record why it stayed.
  The rules that need spare CPU time at the target, or little jitter in the cluster, are the suspects. [A rule for steal time](bugs/overload-hid-steal-time.md) now needs neither.
- No server had more than 5.8 vCPUs busy. At 44 us a purchase and one vCPU for the tunnels, twelve servers without steal time could by calculation carry 1.9M a second.

### Faults

[The manual](../docs/scale-out.md#failures) has the run with the verdict `pass`. It refused 48 purchases, probably during the narrow link, and changed 64 leaders. Two of its three generators lost 13 to 54% to steal time too.
An earlier run of the same code was `inconclusive` without a violation, because I started the destroyed server's replacement after the audit. It refused nothing.

| Fault | That earlier run: worst second, ms | What the logs of the two runs show |
|---|--:|---|
| 20 ms of delay | Its server had no leaders | |
| 3% loss | 209 | The leaders left after 2.0 to 2.7 s, and after up to 5.2 s in the earlier run. Before the fix they stayed. |
| 100 Mbit/s | 1,491, with ten leaders on that server | Most leaders are replaced within about 1 s, and the last after 1.5 to 1.8 s. One transfer timed out in each run. |
| 300 disk operations a second | 146, and 365 when another server lost 60% | The leaders leave after 3 to 6 s, and their followers commit meanwhile. |
| Destroyed | 444 | All six successors were elected within 0.55 s. Five of them were on servers with 35 to 58% stolen, which probably explains the 872 ms. |

**The target of 100 ms from the third second is missed,** because seconds without a fault miss it too. After the destruction, four of the eleven servers lost 40% or more, and some shards had no healthy replica.
The rule that keeps slow leaders from hosts with high steal time may also have kept some where they were.

**So is that of 24 leader changes in 300 s.** The first run had 32 in 120 s: 26 departures from those five servers, three from one with 24 to 30% stolen, and three returns. Before the fixes, other servers had 28 in 120 s,
so no gain is shown. One slow phase moves at least four leaders, and staying costs seconds with a p99 of 150 to 300 ms. I ended a run of 300 s after its first minute, to repeat the inconclusive one. Its history would not have fitted the checker.

On one machine with `--hosts 12`, 150,000 a second and 0.03 cores stolen, neither bug shows. A link of 4 MB/s cost 1,028 ms before the fixes and 922 after, and 3% loss 232 and 247, without a refusal.
`gray-failures` at 47a3dfb0 passed without a refusal, with 0.13 and 0.09 cores stolen. Its worst seconds had 774 ms on one host and 840 with `--hosts 12`, and 92 and 65 ms from 3 s into a fault.

Two mistakes cost time: reading the profiles on the servers took over two minutes, and the replacement above came too late.

## Current behaviour in brief

On one machine with 0.1 cores stolen, [`gray-failures`](../workloads/gray-failures.yaml) refuses nothing. From 3 s into each fault, its worst second has 92 ms, or 65 with `--hosts 12`.
