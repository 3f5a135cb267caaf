# Bugs found by workloads on real processes

None lost data or gave a wrong answer. All are failures to make progress.

## No stable leader at a round trip of 600 ms

- **Found by** a workload with `round_trip: 600ms`, written to test that any valid file runs. The checker failed promise 3:
  one unknown outcome was still unresolved after 46 s without a fault.
- **Cause.** Each new leader logged "no follower responds; stepping down" 600 ms after its election. The timeout was fixed,
  and shorter than a round trip.
- **Fix.** A replica's timeouts grow with the measured commit latency and with each failed term. The workload, with one
  leader killed, now passes, but only 39% of its purchases commit within 10 s; most others are refused as unreachable.

## Cross-shard transactions retried forever at a round trip of 200 ms

- **Found by** the same workload at 100, 200 and 300 ms. At 200 purchases a second, 100 ms was fine. At 200 ms, 55% ended
  refused or unknown after 10 s and 16 attempts on average. The verdict was `pass`; the stall measure (4.6 s) showed it.
- **Cause.** A coordinator treated a shard as unavailable after a fixed 100 ms of silence.
- **Fix.** Peer timeouts follow the measured round trip. All purchases now commit, at a p99 of 1.2 s.

## A permanent queue on hot rows in `chaos.yaml`

- **Found by** the first run of its streams without faults: purchases had a p99 of 1.9 s, and top-ups 65 ms. On 48 shards the
  median purchase took 1.0 s, between faults as well.
- **Cause.** About 100 strict reads and 200 read-then-write purchases a second on the same few rows serialized the deltas.
- **Fix.** Reads of a contended row are served in groups, and a sold-out row rejects its waiters together. On 6 shards
  the median purchase of `chaos.yaml` fell from 463 ms to 41 ms (different seeds).

## Leaders that were all cut off from other shards never moved

- **Found by** `chaos.yaml` on 6 shards, where `random_leaders:6` is every leader. It passed, but top-ups had twice as many
  `unreachable` refusals as in earlier runs. Cutting `all_leaders` from `other_shards` on 3 shards reproduced it: 9 to 22
  of 500 purchases a second committed for the whole 8 s, whereas one such leader was replaced within a second.
- **Cause.** Only a serving leader answered the reachability ping. If two leaders were both cut off, no follower of either
  got an answer, so each shard concluded that the other was down. With 48 shards some other leader always answered.
- **Fix.** A follower that knows a leader answers too, with a lower rank, and leadership moves to a follower with a higher
  rank than the leader's. Equal ranks would have hidden a cut of only the link between two leaders. The full rate now
  returns after about 1 s. Test: `TestTwoLeadersPartitionedFromOtherShardsTransfer`.

## A shard that did not answer one client

One run of `checkout-chaos` (12 shards on 8 cores, half rate, two feed consumers, eea8e60) ended `inconclusive`. After the streams, the leader of shard 3 had its files corrupted, received a state transfer and got its leadership back.
From at most 4 s later, the feed's client got no answer from that shard for 40 s, until the run gave up: one `Subscribe` of 30 s and one `DeleteFeed` of 10 s ended as `unavailable`.
The logs show no election and no error in that time, and no status was recorded. The only load was the feed's probe, whose key is on that shard. The cause is unknown. A [silent connection](bugs/silent-connection-never-replaced.md), since fixed, has the same symptom.

**The leader probably served, and that client did not reach it.** About 42 probes ran between the transfer and the end of the streams, each coordinated by a random shard. A leader pings a silent shard until it answers,
and does not return its own leadership meanwhile. Shard 11 returned its leadership 29 s after the transfer, 15 s before the last call failed. So shard 3 had answered it, unless it coordinated none of the probes (3%).
The refusal was not `unreachable`, so the two followers answered the client.

| Hypothesis | Evidence against it |
|---|---|
| The leader lost a wake-up of a read, a prefetch or its log | Every heartbeat polls all three, and no follower campaigned. |
| Its store was full, or its log's disk stalled | It would have logged a transfer after 1 s or 4 s. |
| The paused warm-up or the catch-up pacing blocked it | Lookups do not wait for the warm-up, and an election ends the pacing. |
| It loaded rows for restored locks | The probe is a blind write, which needs no row, and the streams had ended 27 s before. |
| The relay's pace deferred its writes to clients | A pause ends after 1.5 flush intervals. Probes of the leader never use a relay. |
| The node refused the calls as `unavailable` | A list of feeds has no timestamp to limit, and no page. |
| The client kept a connection to the transport that the node closed after finding the corruption | A stress test closed a transport before its first poll and opened another, 3,543 times, under 16 clients that sent every 3 ms, with and without injected latency. Of their 56,688 connections 38,623 used TCP. Every client got answers again. The test had one shard, and so no relay offers. |
| The tester ran out of descriptors | With the same faults on 4 shards at 0.5% of the rate, it held 69 to 81 throughout. The limit was 20,000. |

The first six rows come from reading the code. The stall did not recur in two more runs of that workload, or in 33 shorter runs with about 250 corruptions, most of them of leaders.

A recurrence will identify the side. A leader that has not begun to serve logs what it waits for every 5 s. The client's error has, for each replica, the probes and the disconnections since its last answer:
many of both mean failing dials, probes alone a silent connection, and neither a replica that answers and does not serve.

Not tried: a client could close a connection on which many probes are unanswered. It does not today, so a connection that stays open and silent would explain the run, but no way to get one was found.
