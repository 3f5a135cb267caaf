# The cost of a request

## The problem

Every limit counted a request's encoded bytes. Assigned seats broke that proxy in four ways, each with valid requests:

| Request | Encoded | Implied |
|---|--:|--:|
| A claim with 256 candidates | 1 KiB | 4 MiB copied and searched, in 10 ms |
| 256 `release_bits` | 6 KB | 4 MiB logged |
| An `add_first` with 256 long keys | 2 KiB | 260 KB of keys in the prepare record |
| A duplicate of an order | 40 bytes | 8,192 units in the result |

Holds had done the same earlier, and had got a budget of their own. Reads had a pacer for values, but none for keys.

## The measure

Package `core/cost` has one unit, the byte, of which a leader handles about a GiB a second.

| Part | Cost | Known to |
|---|---|---|
| Request | Its encoding | All |
| Keys | 256 each beyond the first 64, and a shared prefix beyond 64 bytes once for each | All |
| Units | 16 each beyond the first 64 | All |
| Rows | Each value that a step loads, searches or logs, beyond 256 bytes | Only the row's shard |
| Result | 64, the key and 16 for each unit of a selection | The API server, and the shard that has recorded it |

The free parts are a usual purchase, which the limits on counts already cover. So it has the same class and path as before.

| User | What it counts |
|---|---|
| The SDK's queue of bulk commits, and its choice of the coordinator | Request, keys, units |
| Admission: the bulk class, the limits of active transactions, lock waiters and return groups | The same |
| The budget of prepares | The same |
| `commit.costPacer`, and its budget of rows, which replaces that of stored holds | Those, the rows and a recorded result |
| The pacer of reads | Keys, values and a recorded result |
| Batches and streams of the API | Request and result |

A new operation cannot omit its cost. Keys and units follow from the fields of its `kv.OperationDescriptor`, and rows from the flags without which the lock table loads no large value.
The pacer also charges the measured time of an evaluation if that is longer, which covers work that the measure does not know. And `internal/tester/floods` fails for a kind or method without a largest request.

## The pacer

An attempt or branch that costs 4 KiB or more waits before it loads its rows. It holds no lock then, so the protocol sees a wait for the disk, and no message or record has changed. It starts once:

1. Its queue's pause has ended. One iteration thus runs 2 ms and one further request for each of four queues: medium and heavy, for clients and for expiries.
2. Fewer than two batches wait for their proposal, and less than 8 MiB to be applied. Admission stops at three, so other shards' prepares cannot exclude the shard's own transactions.
3. Its rows fit in the budget. That bounds what all decisions can log at once, also under a new leader, which restores the charges.

Only the third wait can be part of a cycle across shards. It ends with refusals after 0.5 s without progress, or 0.1 s while requests wait for locks. The holder of an advisory lock [may exceed the budget by half](bugs/lock-waiters-fill-the-budget-of-their-holder.md).
A member of a group cannot wait, so it may search 64 KiB while the medium queue is open, and otherwise becomes a branch. A row from the disk has no known size. That of a bit operation is [estimated](bugs/uncached-coaches-were-refused-early.md).
A request whose rows exceed its charge passes the pacer again, and waits there with them in a second budget of the same size.

## Measurements

The machine was too busy for timings, so the accounting was counted in instructions: Cachegrind on the benchmarks of `core/txn`, as the difference between 60,000 and 20,000 operations.
That includes the encoding of the requests. The check for a recorded result came later, and is not included.

| Benchmark | Before | After | Change |
|---|--:|--:|--:|
| `BenchmarkPurchase` | 67,215 | 67,440 | +0.3% |
| `BenchmarkCheckout` | 72,137 | 72,297 | +0.2% |
| `BenchmarkSeatPurchase` | 127,967 | 131,022 | +2.4% |

`BenchmarkPurchaseBesideLargestRequests` on four shared cores, one run of each of 47 cases:

| Beside | Slowest purchase, one request | In a flood | Peak memory of a node |
|---|--:|--:|--:|
| A claim that searches 4 MiB | 14 ms | 66 ms | 107 MiB |
| 256 `release_bits` on 4 MiB | 80 ms | 299 ms | 292 MiB |
| 512 extensions of 64 KiB | 518 ms | 852 ms | 668 MiB |
| The worst of the others | 195 ms | 374 ms | 470 MiB |

One flood of the largest `CommitBatch` caused an election in that run. Four more, once recorded results were paced, caused none, but the cause was not confirmed.

## Options that were rejected

| Option | Why not |
|---|---|
| Assume 16 KiB for every candidate | A purchase with 13 coaches would cost 208 KiB, and be bulk. |
| Measure the rows before admission | It looks up every coach twice, and covers neither participants nor the reversals of holds. |
| Refuse instead of waiting, as the budget of holds did | Six transactions of 4 MiB would fill the budget, and the rest of a burst be refused. |
| Charge a row once for all transactions that share it | Each decision can still log it in another batch, so the log would have no bound. |
| Make transactions on large rows bulk | 128 KiB in progress is eight claims on one hot row of 16 KiB. |
| Log bit operations instead of rows | Followers would have to read rows, and it needs a format. |

A first version refused after 0.1 s without progress in every case, which refused 29% of 3,000 callers' claims on distinct rows of 16 KiB on four cores. With 0.5 s it was 21%.
That was the wrong guess: most of those rows came from the disk, and could not wait. With the second budget it is 3%. Each figure is one run on a busy machine.
Another first version left the SDK unchanged. It took a wide claim for a small commit and resent it, so 439 of 1,000 ended as `unknown`. None did once the SDK used the measure.

## Current behaviour in brief

All limits in bytes count a request's [*cost*](../docs/api.md#limits-between-clients) (`core/cost`). Only a row's shard knows its size, so it paces the transactions with large rows.
