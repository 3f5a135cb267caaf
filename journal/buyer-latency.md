# The latency that a buyer sees

## The problem

The dashboard showed the time from a commit's arrival at its coordinator to the decision, and the refusals that nodes sent. Both
leave out most of what a buyer experiences. With 4 shards on three loopback hosts and a timeout of 5 s, one run each on a busy machine:

| Run | The tester's report | The page before | The page now |
|---|---|---|---|
| `read_modify_write`, 900 a second on one row | p50 5 s; 62% and 85% refused | Healthy, 10 / 23 ms | 1 shard failing, 5.1 / 6.1 s |
| 1,500 a second, every sync 700 ms longer | p50 5 s; 71% refused | Healthy, 4 to 17 refused a second | 4 shards failing, 1,300 to 2,400 refused a second |
| The same load, every node cut off from its peers | Every request fails | 0 refused a second | 1,520 refused a second, once the first timeouts end |
| The same load, one shard cut off | About 1,000 refused a second | 8,437 in one second, 0.6 / 1.3 ms | 600 to 1,300, 4.6 / 6.1 s |

A lock queue delays the fetch and not the commit. Flow control queues and refuses inside the client. A node counts each retry, and a
node without a leader counts nothing.

## Options

| Option | Verdict |
|---|---|
| Nodes derive a request's age from its priority, which is the client's wall clock | Not built. It includes the queues, but depends on clocks, and misses every call that is never sent. |
| Each request carries its age | Not built. It needs no clocks, but misses the same calls, and costs bytes in every commit. |
| Metrics in the client | Not built. The dashboard cannot find the clients. |
| Clients report each shard's figures to its leader | Not built. A shard that is down could not receive its own refusals, and with many clients at low rates there is a report for nearly every call. |
| Clients report all shards in one message to any node | Chosen. |

The recipient is the lowest node that has responded in the last 100 ms. It is alive and connected, and in a busy cluster few nodes hold
a histogram for every shard. A report is not acknowledged: a resend could count twice, and a loss costs 100 ms of figures. The
driver sends the reports, so the simulator's traces did not change.

A refusal counts as the whole timeout, as in the tester. Otherwise an overloaded cluster, which refuses in microseconds, would
look faster than a healthy one.

## Cost

A call adds one histogram increment in the client, and a write adds one in its lock entry. Commits f41dd19 and d277dd1 ran alternately on
a shared machine, whose noise is larger than any difference:

| | Before | After |
|---|---|---|
| `BenchmarkCommit` of the session, median and range of 5 | 605 ns (428 to 816) | 665 ns (351 to 753) |
| `BenchmarkPurchase` of the engine, the same | 16.2 µs (14.8 to 19.0) | 16.8 µs (15.7 to 17.3) |
| CPU seconds of the nodes for 300,000 purchases on 6 shards | 25.9, 29.1, 26.0 | 29.9, 25.9, 24.5 |
| Those of the generator | 3.3, 3.7, 3.6 | 3.7, 3.4, 3.3 |

## What was wrong at first

- With the 99th percentile as the only rule, one slow disk among 48 shards coloured 41 to 46 cells alike, and four partitioned shards
  coloured all. The figures were true, but hid the cause. Only the cause has a high median, so only it is filled now.
- A revoked token looked like a frozen node. Chromium suspends a `fetch` whose 401 has a challenge, to ask for a password. A mock
  without the challenge had passed; the test now revokes a real token.
- A bucket is up to 50% wide, so a timeout of 5 s shows as a p99 of 6.1 s. Finer buckets would multiply the series of every histogram.
- A call counts when it ends. In the first seconds of an outage the calls still wait, and only the shard's state shows it.

## Current behaviour in brief

A server cannot see the time that a call waits in its client, or a refusal there, so each Go client, gateway and node reports its finished transactions to one node every 100 ms. A refused or unknown one counts as its whole timeout, because refusals would otherwise lower the latency.
