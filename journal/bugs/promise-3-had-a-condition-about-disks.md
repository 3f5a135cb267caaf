# Promise 3 had a condition about disks

**Found by** a review of the documented limits.

**Symptom.** After a power loss of all hosts, outcomes had stayed unknown for 10.3 to 14 s. The [retained log became shorter](../log.md#the-time-of-a-start), but the manual also made the promise depend on the speed of the host. The checker had passed those runs.

**Cause.** The promise was weakened to match a measurement, and was not restored when the log became shorter.

**Fix.** The condition is removed, because the miss did not repeat with the stricter `resolution` check. The store did not change. Each run had three power losses of all nodes, with the nodes and the generator on 4 cores of a shared machine.

| Nodes | Purchases/s offered | Unknown outcomes | Longest resolution | Verdict |
|--:|--:|--:|--:|---|
| 21 | 40,000 | 29,134 | 2.2 s | `pass` |
| 21 | 40,000 | 21,131 | 2.1 s | `pass` |
| 42 | 60,000 | 76,467 | 2.8 s | `inconclusive`: the generator fell 2.6 s behind, with a timeout of 5 s |

The first is `taskset -c 24-27 puckett run ./power-loss.yaml --shards 7 --seed 1`, with:

```yaml
name: power-loss
dataset: {trains: 1000, wallets: 1000000}
network: {round_trip: 1ms}
clients: {timeout: 2s}
streams: [{name: buyers, kind: purchase, duration: 100s, rate: 40000, hot_fraction: 0.5}]
faults: [{start: 30s, every: 25s, duration: 2s, kind: power_loss, target: all}]
```

**What this does not show.** An injected power loss reboots no kernel, so caches stay warm. These runs did not yet measure the [wait in a worker's resolution queue](queued-resolutions-were-not-measured.md). With that wait, a repeat of the first passed with 39,393 unknown outcomes and 4.2 s.

**Test.** CI runs `chaos`, which cuts the power of all nodes.
