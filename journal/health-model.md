# One health model

## Problem

A purchase waits for the slowest of its four shards. Each shard has two healthy replicas while one machine is slow, but three separate rules moved a leader: for a slow disk, for a stalled host
(a [wake-up probe and steal time](leader-placement.md)), and for an unreachable shard. None saw a slow link, and the probe was off on one host. In `gray-failures`, 20 ms of delay at four leaders gave a p99 of 270 ms
for as long as it lasted, and 25 ms at a zone gave 85,756 refusals. Steal time was judged as a cause instead of by its effect, so twelve servers without a fault changed 306 leaders in 300 s.

## What is measured

| Option | Verdict |
|---|---|
| Timestamps in the headers of appends | Free, but by reasoning blind where it matters. A paused leader sends nothing, so a pause is at most one sample among hundreds. The followers exchange no message, so a slow leader looks like two slow followers. |
| A process measures itself (the earlier probe) | Blind to links. It also needed `go:linkname` and a thread in each node. Deleted. |
| **Each replica probes both peers every 100 ms** | Chosen. The send times are independent of the answers, and the third replica is a neutral observer. It adds 120 small messages a second to a busy shard's 560, and none to an idle one. |

A `Meter` gives two numbers. The *floor*, the least round trip of a second, shows a link and ignores busy processes. The *jitter* is the mean excess over it, with each sample limited to 40 ms.

## Rules

A leader leaves if both followers observe it as slower than the target, by a ratio and by 4 ms, for 0.8 s. The ratio makes equally slow replicas equal. Two observers keep one bad link or one slow observer from moving it.

**A busy leader always looks slower than its followers.** My first answer was to ignore jitter while the target's host had less than 25% spare. In `gray-failures` at 200,000 a second the machine had 26%, so throttled leaders
left after 1 to 6 s and the p99 stayed at 110 to 170 ms. Now each leader tells three others its jitter in each heartbeat, and is slow only at 2.5 times their median. With one report in a heartbeat, the median
lagged a surge of all leaders by more than the 0.8 s, and some left. A cluster of five shards or fewer still uses the host's spare time.

**Packet loss** of 3% stalls each connection for 200 ms about once in 4 s. That is 2 ms of jitter, and no leader left. A coordinator's votes use the connections to all hosts, so they show it several times as often.
A leader leaves if its share of late votes is twice the other leaders' plus 1.5%, and the late ones come from a quarter of the shards.

**Damping.** Without its work a throttled replica looks almost healthy, so only a trial shows whether it is. It backs off for 20 s, doubling. It also reports the latency that it had as leader, and is
a target only for a leader twice as slow. That stops a leader which is slow on every replica. A slow disk shows in a follower too, and needs no backoff.

**Capacity.** A target must keep 10% of its host spare, or be no busier than the leader's. Steal time no longer counts towards saturation.

Wrong guesses:

- The lower of the two observers' jitter. Throttled processes of one machine stop together, and do not notice each other's stalls.
- Separate evidence for the floor and the jitter. A new delay first shows as jitter, and a backlog raises the floor at times, so neither lasted.
- A fixed delay. At a round trip of 2 s the noise moved leaders, and each move cost 9 s. The delays now grow with the best link's round trip.

## Failover

A silent leader under load is replaced after 225 ms instead of 300, which still outlasts one TCP retransmission. On a host without spare CPU time the leader asks for 100 ms more.

Coordinators found a successor at their next probe, up to 100 ms later. A successor's own table still named the dead zone's leaders. It now announces itself to all replicas of the other shards, and answers
the probes that it has just refused again.

A leader that received nothing stepped down after 500 ms, so a jump of the round trip to 600 ms deposed every leader. I first let it flag its messages instead. Then a leader behind a narrow link needed the same remedy,
because its queue grew faster than its transfer finished. One rule now covers both: followers replace a leader that leaves a probe unanswered for 200 ms, while they answer each other. The leader itself waits 1 s.

## Regions

With leaders in three regions, a purchase takes five long round trips: the request, the prepare, its replication, the decision's replication, and on average one more for the slowest of several participants.
`leader_zone` leaves the two replications. Leaving that zone costs two more, so they are added to the margin of its leaders. Followers campaign in a fixed order, so after the loss of that region the successors are again together.

## Under a peak

The first scenarios had 1,000 commits a second, at which no window or limit matters. `peak_load_test.go` gives each of 12 simulated shards 4,000 a second and records no history, so a run takes 3 s.
It reproduced the first two misses of the real cluster. The simulator has no CPU time, so its latencies are lower bounds. Each row is one change, turned off and on alone.

| Fault | Cause | Change | Slowest purchase in the simulator |
|---|---|---|---|
| 25 ms at a zone | The delay acts on each hop through a relay, so a vote took up to 360 ms for the 1.1 s until the leaders left. | A leader leaves after 280 ms of evidence if the last two probes of both followers exceed 20 ms, and no scheduling delay explains that. | 1,260 to 787 ms |
| The same, or a delay of all links for 1.5 s | The queues of the client and the leader predicted their waits from the reduced rate, and refused. | Refusals begin only if the wait is too long at the peak throughput of the last 3 s as well. A surge never exceeds that. | 24 shards refused 5,232 before both changes, and now none |
| A silent zone, on busy hosts | Coordinators refused for a retry just before the successors served. So many retries exhaust the client's budget, and each then waits 128 to 256 ms. | Attempts wait 250 ms longer. Participants still mark their holders as in doubt at the old time. | 594 (the real cluster had 586) to 405 ms |
| A zone throttled to 25% of each 10 ms | It adds 3 ms to a probe. Real leaders had 10 to 18 ms of jitter, which is near the thresholds under steal time. | A leader compares the mean delay of its votes from the best other zone with the other leaders'. | 60 to 88 ms throughout, now 28 from 2.5 s |
| The same, after another zone has lost its leaders | The slow zone had half of the leaders, and so the median. | Only the leaders of other zones count. | Leaders stayed, and now none does |
| Packet loss in a whole zone | Every coordinator had late votes, a third as many as those of that zone. | The share of the best other zone is compared too. | 470 to 650 ms throughout, now 26 from 2 s |
| A lasting round trip of 150 ms between all machines | The limits measure their base latency at a low use, which a peak never has. So they took the delay for queueing. | Their base is at least two or three round trips of the shard's best link. | A third was refused for as long as it lasted, and now for about 5 s |
| A partition of 50 ms | The leader answers later requests, so the client sends no probe, and repeated after 3 s. | It repeats after half of the timeout, unless the leader has confirmed the arrival, which it does after a quarter. | `unknown` at 2 s, now a commit after 1 s |

Wrong guesses:

- **The client's window as the cause of a zone's refusals.** The leaders are gone after one round of slow samples, and the queue is what refused. The window does delay the recovery from a lasting delay:
  tripling it at any latency cut the refusals at 200 ms from 209,000 to 89,000. But [overload](overload.md) needs its bound on that growth.
- **Repeating every slow commit after half of its timeout.** The second copy of a commit that waits for a lock outlasted the deadline, so a refusal became `unknown`.
- **Draining attempts before a transfer** was not built. A hand-over of a whole zone loses no purchase, and raises the slowest from 18 to 34 ms: that of one whole repeated attempt.
  A drain takes as long as an attempt, and new arrivals would wait for it instead, so by reasoning the slowest would be no faster.

A host that pauses for 150 ms each second has 5 ms of jitter, and half of its leaders stayed in the simulator. Judging by `PastJitter` would move them, but also more leaders under steal time, which gives 4 to 8 ms.
A leader now leaves once its own scheduling delay has been 100 ms for 4 s, while its followers have none and the other leaders little jitter. That takes 7 s with one such pause a second, and 11 s with one in 2 s.
Servers with steal time reached 84 ms. A cluster of five shards or fewer has no such comparison, and [uses the time between the delays](bugs/small-cluster-kept-a-pausing-leader.md).

## Whole runs

144 nodes on 32 cores at 200,000 purchases a second, with all those changes. One run each, with the verdict `pass` and no refusal. A cell is the p99 of one second, in ms.

| `gray-failures` | Stolen cores | | Four leaders' delay | 24 slow nodes | Slow disks | A zone's delay | A zone's CPU |
|---|--:|---|--:|--:|--:|--:|--:|
| One host | 0.40 | Worst second | 244 | 136 | 47 | 684 | 175 |
| | | From 3 s into the fault | 47 | 46 | 47 | 54 | **108**, then at most 53 |
| `--hosts 12` | 0.33 | Worst second | 241 | 203 | 66 | 877 | 309 |
| | | From 3 s into the fault | 50 | 66 | 64 | 57 | 69 |

On one host the throttled zone's leaders left for their jitter, the last in the fourth second. Probably their votes are no outliers there, because all leaders share the relays.
With 4 stolen cores and an earlier commit, `--hosts 12` refused nothing either, but many seconds with and without a fault were above 100 ms.

A paused zone with `--hosts 12` had a worst second of 336 ms (0.05 stolen), and 614 on that earlier commit (5.5 stolen). Its resumption costs 289 ms and a few elections, which is not explained.
With 5.4 stolen, 3% loss at a host gave 274 ms and then 106 from the fourth second. A limit of 10 MB/s gave 987 ms and then at most 103. Neither caused a refusal.

## Twelve servers

At 400,000 a second without a fault, 69 transfers began in 106 s. Seven servers had phases with half of their CPU time stolen, and 26 departures from those were right. The others were not:

| Count | Cause | Change |
|--:|---|---|
| 18 for late votes, some of them right | A new leader's usual delay began at 0, so its first votes were late, and it left again. Shares below a threshold were reported as 0, so the median was 0. | Half a second of warm-up, true shares in the reports, and no such transfer while the usual jitter is 6 ms. |
| 25 returns | The hypervisor withheld time only from a busy server, so one without leaders looked healthy. | A replica reports the peak of its host's steal time, which decays in 3 minutes. No leader returns to 15 points more. |

## Causes found on twelve servers

Five runs at 400,000 a second recorded the input of every judgement, and each follower's state at each request for a vote. Replaying those inputs through a changed `Judge` shows which departures a rule adds or removes,
but not what follows them. The simulator got a narrow link, whose connections share its bandwidth equally. Its figures are the slowest purchase of 12 shards at their peak.

| Symptom | Cause | Change | Effect of that change |
|---|---|---|---|
| 100 Mbit/s at a server: seconds with a p99 of 1,950 and 1,409 ms, and 2,153 refusals | One follower's connection had the queue, and it campaigned ten times a second. The other had round trips of 56 to 113 ms, below the 200 at which it gives up, so it kept its lease. The leader's own transfer timed out in the queue. | A follower grants the pre-vote if its last two probes of the leader took 20 ms more than twice those of the candidate. | Simulator, at half the needed bandwidth: 3,133 ms and 8,570 refusals, now 942 and none. With the next row, servers had 795 ms and no refusal. |
| A destroyed server: 1,835 ms | Steal time gave scheduling delays of 30 to 84 ms, and elections waited 32 times their excess over 20 ms. That factor is meant for a long run queue. | It is 2 if the candidate's host has idle time. The voter's lease follows the candidate's host, so a starved follower does not delay a healthy one. | Simulator, with pauses of 60 ms: 1,563 to 313 ms. The server that I cut off had no such delay, and cost 408 ms before and 375 after, so this cause is inferred. |
| Six healthy leaders left during the narrow link, one for that very server | Pings passed it at random, so for two rounds only a follower reached its leaders. | Eight rounds, if the leader reaches a follower of that shard, which can forward. | None in the next three narrow links |
| Four more left after it, all of one zone | One slow host in each other zone raises the share of late votes from the best zone. | The total share must exceed the usual one by a third too. | Replay: none of the four. Twice the usual one delayed the departure from a lossy zone by 0.7 s |
| Packet loss: 160 to 240 ms for as long as it lasted | The leaders saw it within 2 s. But both followers' hosts had a higher peak of steal time, up to minutes earlier, which forbade the transfer. | Late votes ignore that peak. | Replay: all leave within 2.5 s at 3%, and within 8.3 s at 10% in a cluster whose usual jitter was near 6 ms |
| 28 changes in 120 s without a fault | Five hosts had phases with 40 to 60% stolen, which explains most. Four were returns to hosts with about as much steal time as the leader's, and three went to a host that soon lost them again. | A replica that left at a peak of 30% accepts no return until that has decayed to 15. Slow votes move no leader to such a host, unless its own is 15 points worse. | Replay: five of the departures wait |

Wrong guesses:

- **The lease's allowance as the cause of the narrow link's refusals.** It makes them worse, 4,556 ms in the simulator, but on the servers it was 0 in most of the ignored requests.
- **A first confirmation at four times the candidate's round trip plus 50 ms.** It passed in the simulator. Real followers are 10 to 17 ms apart under load, so it would often have missed those 56 to 113 ms.
- **A threshold of 0.6% of late votes,** instead of 1.2%. Leaders then left at 1% loss, which hardly affects a p99, and the lossy runs did not improve: detection was never the problem.
- **A spare time of 25% as the sign of a short run queue.** Hosts with steal time have 11 to 23%. They are not busy, so their peak steal time now counts as spare.

## Rolling restarts

Two restarts of an earlier release with 7M orders had stalled for 5 s. Four of this one, with 7M orders on four shards and 4,000 purchases a second, had a longest shard stall of 73 and 270 ms.
But the restart reached the third zone 5 s after the first, whatever the state of its caches, so a large store would have had only cold replicas. It now keeps one warm. That this caused the 5 s is unproven.
