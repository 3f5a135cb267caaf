# Documented limits, tried on real processes

A review suspected that these limits break promises. Each row is one run of d52351d, with four shards unless stated, on a shared machine of 32 vCPUs with a load average of 30 to 330. Every `puckett run` passed.

## Starvation of readers and checks

| Load for 20 s | Result |
|---|---|
| Four rows: 1,000 purchases, 300 `read_then_delta` purchases and 100 exact reads a second, and four audits | All committed. The p99 was 422, 1,116 and 432 ms. |
| Three rows, all in each request: 300, 1,500 and 100 a second, and four audits | All purchases, exact reads and audits succeeded within 660 ms. 73 `Transact` calls a second committed, and the others timed out. |
| One counter through HTTP: 100 additions and 300 transactions with `check_exists` a second, without injected latency | All committed, with a p99 of 21 and 27 ms. |

Demand above a row's capacity is refused, and starved no other kind of request. Nothing changed.

## A state transfer that is slower than the log

One shard with 1M rows took 2,000 purchases of 1.5 kB a second, and a follower's disk was wiped.

| Follower's added delay | `retained_log_bytes` | Result |
|---|---|---|
| None | Default | It was ready 1.3 s after its start. |
| 150 ms for 40 s | 1 MiB | One transfer of 17 s. It was ready 1 s after the delay had ended. |
| 400 ms for 120 s | 1 MiB | Transfers of 37, 81 and 2 s. It was ready 3 s after the delay had ended. |

Every purchase committed. Transfers repeat while the link carries less than the shard writes, and no retention could let such a follower catch up. Nothing changed.

## Lag of feeds and continuous backups

| 5,000 purchases a second for 45 s | Longest feed lag | Longest backup lag |
|---|--:|--:|
| No fault, load average 330 | 1.1 s | 2.0 s |
| Four kills of leaders and three partitions of a zone | 0.5 s | 1.2 s |

The lags of 16 to 109 s on [saturated separate machines](earlier-independent-checks.md#separate-machines) did not recur. [Saturated cores](#saturated-cores-and-resizes) were tried later, but not those machines and rates.

## Elections, refusals and slow links

| Load | Result |
|---|---|
| Each `puckett run` of this page without a fault | No leader change |
| Five rolling restarts under 2,000 purchases a second | No refusal, and no stall above 60 ms |
| Rolling restarts of 12 shards on three loopback hosts | Stalls of 2.1 s, [now fixed](bugs/restart-stopped-all-relays.md) |
| Round trip of 600 ms, 200 purchases a second, timeout of 10 s | 53% committed, and 46% were refused as `overloaded`. |
| The same with a killed leader | 37% committed, and 56% were refused as `overloaded`. The shard stalled for 7.2 s. |
| That at 20 a second | 95% committed, and none was refused. The others were `unknown`, and resolved within 3.9 s. |

At that round trip the store has little capacity, but no run had a refusal as `unreachable`, and each outcome resolved within 10 s.

The refusals at 600 ms were false, as the cluster used 0.2 cores. A build that printed the limits showed two causes:

- The leaders had measured their base latency before the delay began, so they took the distance for queueing. A leader's concurrency limit fell from 262 to 37, and its limits of prepares to about 10, before they measured it again and grew. That is unchanged: a leader can tell the two apart only at a low concurrency.
- The client's windows then never grew again, which is [fixed](bugs/window-stayed-small-on-slow-links.md). The whole load now commits from about 36 s after the change of the round trip.

## Saturated cores and resizes

Each row is one run, on a build between d240d7d and f25f6f2. `taskset` pinned the nodes to cores that other processes could use too, and left the generator, the consumers and the backup unpinned. Every run passed.

| Nodes, cores | Purchases a second offered, committed | Leader changes | Longest stall | Longest feed lag | Longest backup lag |
|---|---|---|--:|--:|--:|
| 18, 2 | 60,000 and 43,059, for 40 s | None | 0.3 s | 9.5 s | 2.8 s |
| 18, 2 | 120,000 and 41,213, for 70 s | None | 0.3 s | 9.1 s | 2.8 s |
| 18, 2 | 60,000 and 39,287, for 80 s | A handover because the store was full, and its return | 1.0 s | 4.0 s | |
| 36, unpinned, four resizes | 3,000, all, for 60 s | 48 | 0.05 s | 0.2 s | 1.2 s |
| 36, 3, one resize and the start of another | 20,000, all, for 90 s | 12 | 0.2 s | 1.0 s | 1.9 s |

The excess was refused as `overloaded`, and no outcome was `unknown`. A feed's lag includes the commit's own latency. The third row's consumer was `feed read --follow`, and the maximum of each 10 s stayed between 2.8 and 4.0 s.
The tester's consumers subscribe again every 5 s; the cause of their higher lag was not isolated. A resize was `add-hosts` or `remove-hosts` between 3 and 6 loopback hosts, which moves leaders. None caused a refusal. Nothing changed.

On an otherwise idle machine, `crush` of 6ce7947 had no leader change with 1,002 nodes for 10 s, or at 500,000 purchases a second for 40 s, of which it refused 17%. Each ran once, and the host stole 1.3 and 2.0 cores.

## A paused gateway behind HAProxy

One of two gateways was paused for 15 s under 20 calls a second, each on a new connection. Each row is one run.

| `deploy/haproxy.cfg` | Delayed calls began until | Longest call | Failed calls |
|---|--:|--:|--:|
| Unchanged | 5.1 s | 1.0 s | 0 |
| With `fastinter 200ms` | 3.5 s | 15.1 s | 0 |
| With `on-marked-down shutdown-sessions` | 4.2 s | 5.2 s | 13 |

A new connection goes to the other gateway after 1 s. A call that has already reached the paused one waits for it, as one did in the second run. Closing those sessions also failed calls that
would have been redispatched, and would end the calls of a draining gateway. The manual promises no bound for a pause. Nothing changed.

## What a read token can delay

These runs are later than d52351d: each is one run on two shards with TLS, after [snapshots stopped using the clock budget](bugs/spent-clock-budget-refused-snapshots.md). The client sent binary requests without the SDK's checks, with a pause of 1 ms.

| The client's loop on each shard | Result |
|---|---|
| Control: advance the clock by 1 | 200 sequential puts committed, with a median of 1.8 ms and a maximum of 10 ms. Three exports took 0.06 to 0.08 s. |
| Arm a barrier read of the key, advance the clock to its threshold, and never release it | All 200 committed, with a median of 23 ms and a maximum of 35 ms. [Open](bugs/unreleased-barrier-reads-delay-writers.md). |
| Keep the clock budget spent | Three exports took 0.06 to 0.22 s. Without the fix, all three failed. |
| Advance the clock by 2^24 | Three exports took 4.8 to 5.5 s. [Now fixed](bugs/clock-passed-unarmed-snapshots.md). |

One process with the read token opened a snapshot, and another closed it by its ID. The next read failed with `snapshot expired`, and returned no row. The manual says that any reader can close a snapshot, and `snapshot close` depends on that. Nothing changed.

## Minor limits

HTTP/2 calls that crossed a `GOAWAY` failed, which is [fixed](bugs/calls-crossed-goaway.md). `--base-port 0` and an empty workload file give errors that name the cause. Closed snapshots have [their own entry](bugs/closed-snapshot-stayed-readable.md).
