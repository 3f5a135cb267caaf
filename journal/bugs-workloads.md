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

## A shard that did not answer one client (open)

One run of `checkout-chaos` (12 shards on 8 cores, half rate, two feed consumers, eea8e60) ended `inconclusive`. After the streams, the leader of shard 3 had its files corrupted, received a state transfer and got its leadership back.
From 4 s later, the feed's client got `unavailable` from that shard for 40 s, until the run gave up. The logs show no election and no error in that time. The only load was the feed's probe, whose key is on that shard.

Either the new leader did not begin to serve, or that client did not reach it: no status was recorded. Reading the applier, the restoration of locks, the client's routes and the transport's reopening found no cause.
It did not recur in two more runs of that workload, or in 33 shorter runs with about 250 corruptions, most of them of leaders.
