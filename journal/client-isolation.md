# Isolation between clients

## Problem

One careless client could take a node's memory, exclude other calls, or delay every purchase of a shard.
`BenchmarkCarelessClient` and `BenchmarkHotRow` in `internal/node/server` reproduce each case on two shards. All figures here
come from a machine that ran other work, at load averages of 40 to 150, so only large differences mean anything.
`docs/performance.md` has the current ones.

| Client | Format 1 | With flow control, before this work |
|---|---|---|
| 100 unread 16 MiB responses | Over 1% of purchases fail | The same, and two elections |
| The same on the binary port | Over 1% of purchases fail | The same |
| 200 stalled uploads on the binary port | 1.1 GiB | 1.1 GiB |
| Nine stalled HTTP uploads | | Over 1% of HTTP purchases fail |
| Eight 2 MiB writers, own SDK client | p50 from 6 to 384 ms | p50 from 5 to 8 ms, p99 from 17 to 68 ms |
| The same in the purchases' client, or through HTTP | | p50 from 4 to 142 ms, or from 6 to 180 ms |
| Abandoned `Fetch` tokens | 1,762 to 131 commits/s | 2,449 to 178 commits/s |

I expected unread responses to be only a memory problem. The failed purchases came from the leader: 32 MiB of held answers
made it refuse commits too, and the answers then overflowed the connection that all API callers of a node share.

## Memory of HTTP calls

| Option | Result |
|---|---|
| A share for each connection or address | Not built. A proxy is one address, and a careless client opens many connections. |
| Shorter timeouts only | Not built. The node is excluded until they expire, and again with each retry. |
| Reserve the largest possible response first | Not built. That is 256 KiB for each key, so 1,000 buyers in one lock queue would need 256 MiB. |
| Queue large uploads | Not built. An unread HTTP/2 stream uses up its connection's window, and stalls the other streams. |
| Three pools, which evict stalled calls when full (chosen) | The heap stays near twice the pools. A slow client is left alone while memory is free. |

- A Connect gate receives the body, because it runs after Connect has parsed the deadline and before it decodes.
- A gate can only fail, and an error from a write means `unknown`. A refused `Commit` therefore continues with an empty message,
  and an interceptor answers `refused`. The rest of the body is read first, or the client would see a reset.
- A write deadline ends an HTTP/2 stream only once the reset is written. If the call is still there a stall timeout later, its
  connection is closed.
- A node usually has two processors. Concurrent JSON work took the event loop's, so messages of 256 KiB or more are decoded and
  encoded one at a time, into a buffer that is allocated once. Neither change was measured by itself.

## The binary port

Unread output had a total limit, but shared it with Raft peers, and incomplete input had none. Clients now have their own 64 MiB.
At the leader, fetches of more than 256 KiB wait in a queue with a byte rate. Refusing them as `unavailable`, which the session
retries, needed less code, but would report a busy shard as a stopped one. The size comes from the cache without a copy.

## Leases

API callers share one session, so a leader cannot penalize the one that abandons locks. The lease of a first attempt follows the
measured hold time instead. The lock table already visits every queue each 2 ms to wound holders, so expiry needs no new timer.

`starvation.yaml` on 8 shards, with 5,000 singles a second for 10 s:

| Lease of a first attempt while others wait | Attempts per six-shard booking, 1 ms round trip | At 20 ms |
|---|---|---|
| 200 ms, as before | 1.01, 1.01, 1.00 | 1.50, 1.39, 1.49 |
| Mean plus four deviations (my first design) | 1.21, 1.16, 1.27 | 1.78 |
| That, with a separate estimate for fetches from several shards | 1.14, 1.07, 1.04 | |
| That, times 8 unless such a lease has expired in the last 10 s (chosen) | 1.00, 1.00, 1.00 | 1.62, 1.49, 1.46 |

A fetch from several shards holds one row while it queues for another, so its hold times have a long tail. With the last rule,
clients that never abandon a lock rarely meet the short lease, and a steady abandoner costs one long lease every 10 s.

An expiry used to cancel all queued fetches of its client, for a frozen client's sake. With short leases that would hit every caller
of an API node, so it now takes 200 ms of expired leases without a release in between.

`abort-storm.yaml` on 4 shards did not change beyond its noise. With a 1 ms round trip, 1,000 buyers took 1.4, 3.5 and 2.2 s before, and 1.8,
2.6 and 1.4 s after. With 20 ms, 300 buyers took 9.2, 9.8 and 12.4 s before, and 9.6, 9.6 and 9.5 s after. A client that is much slower than
the others pays one more attempt: 66 ms instead of 34 ms.

## Bulk transactions

The leader's pacing moved the queue into the SDK, where 8 MiB of delayed bulk commits filled the byte window that purchases need.
Bulk commits now have their own window. That alone should explain the p50 of a shared client falling from 142 to 2 ms.

A 2 MiB transaction is one log entry, and stops its shard for about 20 to 40 ms here. A pause of twice that fixes the p50, but leaves a
third of the purchases behind such an entry. For the p99, the stops must cover about 1% of the time. That costs throughput beside
purchases: eight writers fell from 28 to 38 MiB/s to 1 to 5 MiB/s. The long pause applies only to the latency beyond four times that of
small transactions. That baseline must not follow the delay that bulk work causes. When it could grow by 1/32 with each transaction, an
import ran at 41 MiB/s and tripled the purchases' p50. Growing with time instead, it gives 14 to 22 MiB/s and a p50 within 0.3 ms.

- Running one bulk transaction at a time would hold 16 KiB ones to about 80 a second. The limit and the pause now follow bytes.
- A bulk transaction with reads went to the priority queue, unpaced. It now does only if it holds advisory locks.
- With random IDs, each coordinator paced its own share of the writes to one shard. The SDK now sends a bulk commit to the shard that
  owns most of its bytes. One that is spread evenly is still paced only by its coordinator.

## Chunks

With that pacer, the others' p99 and the writers' rate exclude each other. A 2 MiB entry takes about 11 ms of the leader's CPU time and
10 ms to sync, so stops that cover 1% of the time allow 1 to 2 MiB/s. The entry had to become smaller.

| Option | Result |
|---|---|
| A larger share of time for whole entries | The others' p99 becomes the length of the stop. |
| Fragment the entry in the replica | Batches apply in order, so no purchase could pass it. |
| Make each part a branch of two-phase commit | It logs every value twice, and changes attempt IDs, votes and decisions. |
| Log the values ahead as records, and refer to them (chosen) | The protocol is unchanged, and a participant logs a value once instead of twice. |

A row refers to a record only if their bytes are equal, so no order of commits, aborts and overwrites can pick the wrong one. Values of up to
256 bytes stay inline, so an import of small rows is paced as whole transactions. Without small transactions nothing is staged.

| Pause after a chunk, times its latency | MiB/s | SDK p99 ms, normal and beside the writers | HTTP p50 ms |
|---|--:|---|---|
| 2 | 48, 39 | 3.5 and 11.7, 6.0 and 19.7 | 2.7 and 6.0, 3.2 and 6.0 |
| 5 (chosen) | 20, 18, 25 | 3.5 and 13.1, 3.9 and 7.7, 3.2 and 6.2 | 2.5 and 4.0, 2.8 and 3.8, 2.3 and 3.0 |
| 5, with `GOMAXPROCS=8` | 21, 18 | 3.3 and 10.7, 6.3 and 8.4 | 2.8 and 3.7, 3.8 and 3.6 |

An import ran at 37 MiB/s with the old pause, and raised the purchases' p50 from 2.1 to 3.8 ms. With the chunks' pause it ran at 19 and 16 MiB/s,
but the p50 still rose from 2.8 to 4.7 and 5.2 ms, at a load average of 66. The cause of that is not known.

## Large reads behind stalled ones

A node built with the race detector refused 16 MiB reads for 25 s behind 100 stalled ones. I suspected the mutex of the codec, but a
goroutine profile had 43 calls waiting in the SDK and none at the mutex. The leader sent answers at 1 GiB/s by its own clock. A client that reads
more slowly, as on any network, overflowed its 32 MiB, was disconnected, and resent all its reads. The queue now follows each client's unsent
bytes, and clients take turns. In the unit test, a stalled client had 839 MB of large reads, 52 MB of single rows or 210 MB of pages before.

An execution trace of the first second showed a second cause of its p99. Reads of exactly 256 KiB were not paced, and 50 of them held the
event loop for 130 ms. Reads above 16 KiB now have a faster queue of their own, so that they do not wait behind the large ones.
A poll also reads at most 512 KiB of all clients' large messages; it read 14 MB in the test.

## A wrong eviction

Eight slow uploads sometimes did not keep the large pool full. With three instrumented clusters on two cores, 5 of 15 runs failed, and a log showed
evictions after 0 bytes, during allocations of 0.2 to 2.2 s. The client's timeout ran while the node allocated its buffer. It now stops meanwhile, and 15 of 15
runs passed. A node that gets no CPU time for 500 ms while its pool is full can still evict an upload, which is then refused.

## A stream without limit

Its share of the memory pool let one stream have 30,000 requests in progress. To a leader that is ordinary load, whose latency target is hundreds of
milliseconds. The server now also limits a stream's recent unanswered requests, by the shard count. Three virtual machines of 8 cores, two shards:

| Window for each shard | Others' p50 ms, normally 2 to 8 | Their p99 ms | The stream's results, MiB/s | Purchases/s of a stream alone, 100 in a message |
|---|---|---|---|---|
| None | 76 to 96 | 207 to 519 | 14 to 15 | 74,000 to 97,000 |
| 1,024 | 8 to 16 | 19 to 35 | 5 to 7 | 69,000 to 96,000 |
| 256 | 4 to 7 | 9 to 15 | 3 to 4 | 40,000 to 57,000 |
| 256, emptied at most every 10 ms (chosen; other machines) | 3 to 11 | 6 to 28 | 4 to 7 | 10 to 35% below no window |

The first versions emptied the window only after 20 ms without room. A stream with a steady latency of 30 ms never waits that long, so 48 shards would have been
limited to 410,000 a second. Emptying it by age guarantees 25,600 a second for each shard at any latency, also beside a stopped shard. For the same reason it does not help where a shard carries less.

A window that follows the latency was not built: under load a disk-bound cluster takes three times its least latency, and a stream that fell behind would stay behind.

## Page faults of the write buffer

A log of all steps above 1.2 ms showed 12 applications of 8 to 9 ms in 5 s of large writes, on all three replicas. The buffer's next huge page is populated after a
random delay of up to 400 ms, and 20 MiB/s reach it sooner. Above 8 MiB/s it is now populated at once, and further ahead. In four alternating pairs, the p99 beside eight SDK
writers fell from 14.8, 10.2, 9.2 and 14.7 ms to 7.7, 10.4, 7.0 and 7.0. HTTP writers and the import did not change beyond their noise.

## What still misses

The goal is a p99 within twice the normal one, which here is 3 to 4 ms through the SDK. A 4 MiB answer is still copied five times in two
iterations, about 8 ms in all, and several times that when the memory is new. So the first second of large reads or uploads has a p99 of 15 to 60 ms, and
the later ones are near the limit. Sending one answer in parts would need a change of the client protocol, and was not tried.

The other long steps in that log are 2 ms to copy and hash a 2 MiB request and 2 ms to start it. Input buffers of stalled uploads take 3 to 28 ms to grow, by copying into
new memory; a list of fixed chunks would not. A `Client` that is shared with eight large writers delays its purchases by 110 to 250 ms in their first second,
probably while its loop copies their 16 MiB several times.

## Current behaviour in brief

Nodes and gateways keep one slow or [heavy client](earlier-figures.md#heavy-clients) from delaying the others.
The limits on HTTP calls are shares of one 512 MiB, and shrink in proportion as the others use it.
A call is *stalled* when its client has fallen 500 ms behind a transfer at 256 KiB/s, or 5 s for a small response.
On a shard, the size of a request is its *cost*: its bytes, 256 for each key and 16 for each unit beyond the first 64, and the prefix that its candidates share beyond 64 bytes, once for each.

| Resource | Limit | At the limit |
|---|---|---|
| Calls in progress on one node | 64 MiB, counting 8 KiB for each call and four times each message above 1 KiB. Another 16 MiB for outcome queries and `Release`, and 16 MiB for `ListNodes`. | Stalled calls are ended. If that frees too little, the new call is refused. |
| Requests and responses of 16 KiB or more on one node | 128 MiB, counting four times their size | The same |
| Batches and streams on one node | 64 MiB for commits and as much for bounds, counting about 800 bytes for each unanswered purchase, and 16 for each unit of its result | The same, and streams that are idle for 5 s are ended too. A batch refuses those of its requests that do not fit. |
| Unanswered requests of one stream | What is free of those 64 MiB, less 16 MiB: from 300 to about 30,000 purchases | The server stops reading, and HTTP/2's flow control stops the client. |
| Unanswered requests of one stream from the last 10 ms | 256 for each shard, which allows at least 25,600 a second for each shard | The same |
| Other responses in progress | One for each connection, and 64 MiB for refusals, 64 MiB for pages at 272 KiB each, and 32 MiB for callers without a token | Stalled responses are ended. If that frees too little, the new request is reset, or without a token its connection is closed. |
| Results of a stream or watch that its client does not read | 10 s | The stream is reset. |
| Upload of a unary request | 30 s | The call fails. |
| Download of a large response | 10 s for each 64 KiB | The response is cut off. |
| Incomplete requests and unread responses on a node's binary port | 64 MiB in all, and 32 MiB of responses for one client | The client with the most stalled bytes is disconnected. The SDK reconnects and resends. |
| Transactions of 16 KiB or more, while smaller ones arrive at the shard | A sixth to a third of the leader's time. Only values above 256 bytes are logged in chunks. A transaction of smaller values gets as little as 1 MiB/s if it takes over four times as long as a small one. | They wait, and are refused near their deadline. |
| Reads of more than 16 KiB or 128 keys from one shard, while small transactions arrive there | 128 MiB/s, and 32 MiB/s for values above 256 KiB. Clients take turns, each with its oldest call first. | They wait, and are refused after half of their timeout. |
| Transactions that other shards have prepared on one shard | 12 MiB for parts of 16 KiB or more, and as much for smaller ones. Those that wait for a lock get half, or three quarters up to 1 KiB. Up to 6 MiB in doubt do not count. | A further one is refused as `overloaded`, unless its coordinator's parts are within 6 MiB divided by the number of shards, or all others are in doubt. |
| Transactions of 4 KiB or more with the rows that they search or rewrite | 1 GiB/s, and a third of the leader's time while smaller ones arrive. Those from 64 KiB have as much again. None starts while the log is behind. | They wait. From 64 KiB, at most 2,048 do. |
| Rows of bit operations and stored holds that transactions use on one shard, and separately the additions that one coordinator's releases reverse, counting 512 bytes and the key for each | 24 MiB for transactions with 16 KiB or more of them, and as much for smaller ones. Up to 24 MiB of rows in doubt do not count. | A further one with more than 4 KiB is refused as `overloaded`, for rows after up to 0.5 s without progress. |
| Keys and values of the reads above 1 KiB that wait for a lock on one shard | 32 MiB | The youngest is retried until its deadline. |
| Values of calls that wait for another shard | 64 MiB for each event loop of a client or server, for each of: `Read` and `Fetch`; reads of a snapshot; `Scan`, which has up to 1 MiB from each shard | A further call with more than 8 KiB is refused as `overloaded`. `Read` and `Fetch` first read those values again, once their other shards have answered. |
| Rows that one client has not yet received from a leader | 16 MiB | Its further reads and scans wait. |
| Lock of a `Fetch` | [A few milliseconds to 3.2 s](../docs/contention.md#read-then-write-transactions) | The next waiter gets the row. |
