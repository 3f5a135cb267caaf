# Who writes the machine record

A replica may acknowledge a log write only once the [write record](evidence-for-a-start.md) has it. That is one `pwrite` to the page cache for each sync, with a median of 13 µs.
The event loop made that call itself, and also the syncs of a join and of a recovery epoch. So a stalled cluster directory stopped the loop: it answered no status call and handed over no leadership.

Joins and recovery epochs are rare, and now always go to the gate's goroutine. The question was the frequent write.

| Who writes | Node CPU time | p50 | p99 | Context switches per commit |
|---|--:|--:|--:|--:|
| The loop, without a limit (before) | 26.6 s (24.2 to 27.5) | 11.5 ms | 27 ms | 1.02 |
| A goroutine, which wakes the loop | 30.0 s (28.6 to 31.4) | 12.6 ms | 29 ms | 1.42 |
| A goroutine to which the loop yields (15585b2b) | 28.0 s (27.0 to 29.9) | 11.7 ms | 28 ms | 1.23 |
| **The loop's goroutine, which is replaced if it stalls** | 26.1 s (25.3 to 28.4) | 11.8 ms | 29 ms | 1.01 |

These are medians of six alternating runs of 8 s, with 30,000 purchases a second on 6 shards, on one machine of 32 cores that other work kept busy. The first row omits one inconclusive run, with a p99 of 5 s.
One run of the last row had a p99 of 204 ms. In an earlier series of five at a higher load, the means of the two goroutines were 12% and 21% above that of the loop.

The wrong guess was that `runtime.Gosched` would make the hand-over free, since the goroutine then runs next on the same thread. But making a goroutine runnable wakes an idle thread anyway.

The chosen design uses that the loop is only state and a function. The write is between two iterations, and a compare-and-swap decides who continues: the writer, or a new goroutine that a timer starts once the write has taken 50 ms.
The timer runs every 100 ms, because one for each write would wake a thread too. So the loop still waits for the disk, but once and for at most 150 ms, after which the gate's goroutine writes for ten minutes.
With its cluster directory under `fsfreeze`, a leader answered a status call in 5 ms, and transferred its leadership as for a slow log.

| Rejected without a measurement | Reason |
|---|---|
| A shared mapping of the record | The first store after a writeback faults, and can wait like `pwrite`. A fault keeps its processor, so it would also block the garbage collector. |
| Recording after the acknowledgement | A copy that lacks only the last commit before a kill would [pass again](bugs/copy-passed-after-crash.md). |
