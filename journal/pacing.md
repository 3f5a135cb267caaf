# One batching rule

## Problem

At a p99 of 50 ms, three servers committed 3,000 purchases a second and twelve 40,000, with most cores idle. A purchase waited for the timers of its leaders and of two relays, which
had no common phase. The batching had its own rules for light load, half pace, fan-in, the wait for a commit, host counts and 144 nodes, and the slowest rates lay between their thresholds:
at 5,000 a second, where pacing and relays were still off, a server had 5.4 of 8 vCPUs busy.

## Method

Separate runs cannot show a gain of 2 ms, because steal time wanders between virtual machines (0.02 to 3.3 vCPUs) and sets the tail. So an experimental build switched its variants on the wall clock, in
windows of 2 s within one run, on 2.8M rows with TLS. Each figure below is the median of about five windows, as p50/p99 in ms. Such runs with several generators were not checked.

A round trip between the servers takes 2 ms when idle, and 4 to 8 ms under load. The traffic passes through a tunnel in user space, which saturates at 50 to 100 MB/s for each server. So latency grows with both packets and bytes.

## The rule

A relay waits after each round of writes, in proportion to the peers that it wrote to, and its writes are the clock of the leaders that it serves. A lone purchase therefore hardly
waits, and a busy host's wake-ups and packets do not grow with the rate. It replaced all the rules above and seven switches.

| Option on three servers at 70,000/s, in a prototype | p50/p99 | Busy vCPUs |
|---|---|--:|
| Each leader has its own timer of 2 ms | 26.1/37 | 4.5 |
| **The relay's writes wake the leaders, every 1 ms** | 24.1/41 | 4.3 |
| The same every 2 ms | 28.2/43 | 3.9 |

| Change, each by itself | Effect |
|---|---|
| A busy loop blocks in `epoll_wait` itself, and keeps its P | 3 ms and 0.7 vCPUs less in the prototype, and 0.3 vCPUs less in the final code |
| [One round](one-round-commit.md) at any load | 5 ms less |
| Values are logged once | 12 servers at 400,000/s: 46 to 29 MB/s for each server, and a p50 of 40-46 to 34 |
| [Clients use the relays](client-relays.md) | 4 ms less on 12 servers, and 1 to 2 on three |
| The host's load probe sleeps five times as long while it is punctual | No probe at all gave 0.7 to 1.5 ms. The sparse one was not measured by itself. |
| The second write buffer becomes resident at a random fill | Aimed at one second of 100 to 220 ms, in which 48 replicas had faulted in 600 MB together |

The wait between hosts is 0.7 ms times the square root of the peers. On 12 servers that is 2.3 ms. Half of it cost 3 ms, because the network then slowed down, and 140% of it changed nothing (23.8/36 against 22.6/38).
The intervals of wake-ups and entries have a flat optimum too: at 60% each gained 1 ms or nothing on three servers, and an entry interval of 3.5 ms cost 0.4 vCPUs for no gain.

The relay also measures how late it runs, and stretches all intervals when its host is short of CPU time. That is the only load signal of the batching, and the simulator's relays feed it too.

## What lost

| Idea | Result |
|---|---|
| [Votes that a follower forwards](forwarded-votes.md) | 1 to 2 ms less at the median, and nothing at the p99 |
| Both followers get each entry at once | 3 ms more on 12 servers |
| The lazy follower waits 90 ms instead of 30 | No change |
| Reno or CUBIC instead of BBR | No change |
| A client pauses for half or a quarter as long | Up to 1 ms less, within the noise. It stays at 1/16 of its latency. |
| Raw waits up to an average of 50 ms instead of 10 | Slightly less latency. An idle process would then keep a thread running for longer. |

## Wrong guesses

- **A loop that keeps its P can starve its process.** `goyield` serves the global run queue only every 61st time. A node that had just started its relay held both of its Ps for up to a second, so a TLS handshake
  took 200 to 650 ms, and the first second of a run had a p99 of 0.8 to 5 s. We first suspected lost SYNs and a stale admission estimate. A loop now keeps its P only while another is free. That second then had 70 ms.
- **One run had a slow second in every two, for 25 s.** It began right after the machines had freed many GB. Reporting free pages to the hypervisor has that period, but we did not confirm it.
- **Elections at the start of some runs** came from our own script: a new cluster had the ID of one that was still stopping.

## Failover under load

Followers hear a busy leader every few milliseconds, but waited 500 ms for it, and the first survivor also waited for the failed leader's turn to campaign. They now wait 300 ms, which outlasts one TCP retransmission. Worst p99 of a
second on 12 servers at 560,000/s, in one run each:

| | Before | After |
|---|--:|--:|
| A server loses power | 897 | 586 |
| A zone is cut off | 1,327 | 868, 946 |

Lowering `election_timeout` itself was rejected: it also bounds transfers and the contact with an idle leader, whose heartbeats are 300 ms apart.

## The full-length series

`docs/scale-out.md` has the runs of bbc15ff. They missed 50 ms on twelve servers, and met it in one run of three on three. The hosts were busier than during the experiments: most runs had a server with 1 to 2.7 vCPUs stolen,
although a probe had found none on them a minute before. 256e89d had a p50 of 33 ms on the same twelve, so the later changes do not explain the difference from 23 ms.

- The median fell from 47 to 32 ms, but the p99 only from 84 to 79. *Inferred:* a relay that paces a whole host passes each stolen millisecond to every message, whereas longer timers had absorbed some.
- At 800,000/s the default had a stall of four seconds from second 43, and 16,273 refusals. The run with `checkpoint_log_bytes` at 64 MiB had none, at a p99 of 135 ms. One run each cannot tell
  whether the [shorter log](one-machine.md) or the machines caused it. The tunnel is near its limit at that rate.
- Three servers at 5,000/s had 4.1 to 4.5 vCPUs busy, with 0.9 to 1.8 stolen. That was not measured on quiet hosts.

## The remaining leads

Variants alternated each second, on twelve servers of which four had steal time. A cell is the median window's p50 / p99 in ms.

| Variant | 400,000/s, 13 windows | 800,000/s, 8 to 10 windows |
|---|---|---|
| Unchanged | 28.1 / 48 | 43.4 / 106 |
| Entries 1.5 times as far apart (1.7 at 800,000) | 27.6 / 45 | 39.7 / 90 |
| Packets 1.4 times as far apart (1.5) | 28.0 / 46 | 42.7 / 89 |
| Packets 0.7 times as far apart | 28.9 / 52 | |
| Wake-ups twice as far apart | 30.3 / 53 | |
| The lazy follower gets a late entry after half the time | 28.5 / 49 | |
| A relay compresses its writes to other hosts with S2 | 28.9 / 49 | |
| *A second run, with both longer intervals* | | 42.9 / 84 |
| `SCHED_BATCH` for all nodes; for leaders | | 41.5 / 79; 41.9 / 79 |
| Leaders at nice 5; the relay at nice -10 | | 43.8 / 78; 43.8 / 89 |
| Time slices of 0.2 ms for followers and 6 ms for leaders | | 41.1 / 76 |
| No stretch | | 41.6 / 77 |

Only the longer intervals were kept: the wait after one packet is 0.85 ms, and all of a relay's packet interval adds to the entry interval. The quartiles of all scheduling variants overlap, on three servers too.

A profile of a server at 400,000/s shows why packets matter and bytes do not. Of 3.8 busy vCPUs, the four leaders take 1.6, the eight followers with the relay 0.9, and the tunnel 1.3: 150 us and four context switches for each of 8,600 packets a second.
Of a median of 23.8 ms, six crossings of the network take about 11.5, the relays' waits 4, the wait for an entry 1.4, and the slowest participant 2. Removing a crossing is what is left, and [one attempt](forwarded-votes.md) gained 1 to 2 ms.
A client that sent the prepares itself would save one too, but would have to send each participant its own packets, or trust a relay with the protocol. It was not built.

Two causes of bad runs were not the batching:

- [Steal time](leader-placement.md#steal-time), which leaders now avoid.
- A guest returns freed memory to its hypervisor for about 20 s, and stops for 200 to 700 ms every 2 s meanwhile. Four clusters that started right after their predecessors were deleted all had that, and none that waited 22 s.

## Runs of 57c6e31

`docs/scale-out.md` has the full-length series. Its data directories were on the machines' root disks. Short runs of slightly earlier builds, on 2.8M rows without a check, twelve servers:

| Case | Result |
|---|---|
| 64 client processes on four machines, against one, at 100,000/s | p50 28 to 30 and p99 47 to 52 ms, against 24 and 42 |
| Signals let one server run for 3 ms of every 10, at 400,000/s | One second had a p99 of 250 ms, and the next 46 |
| A server loses power at 560,000/s, and a zone is cut off 22 s after its restart (38M rows) | 598 and 733 ms, and every purchase committed |

Open: both later runs with a cut 18 s after the restart had shards that refused purchases for 5 to 6 s. The logs show all elections within a second of the cut. *Inferred:* the restarted replica was still
catching up at its paced rate, and its shard had to wait for the rest. Three servers at 5,000/s still have 4 to 5 vCPUs busy on the slower processors. A longer entry interval at low load would trade latency for that, and was not tried.
