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
the probes that it has just refused again. Draining the running attempts before a planned transfer was not built: it would lengthen the pause for all other requests, and an aborted attempt is repeated at once.

A leader that received nothing stepped down after 500 ms, so a jump of the round trip to 600 ms deposed every leader. I first let it flag its messages instead. Then a leader behind a narrow link needed the same remedy,
because its queue grew faster than its transfer finished. One rule now covers both: followers replace a leader that leaves a probe unanswered for 200 ms, while they answer each other. The leader itself waits 1 s.

## Regions

With leaders in three regions, a purchase takes five long round trips: the request, the prepare, its replication, the decision's replication, and on average one more for the slowest of several participants.
`leader_zone` leaves the two replications. Leaving that zone costs two more, so they are added to the margin of its leaders. Followers campaign in a fixed order, so after the loss of that region the successors are again together.
