# After a signal, `feed read` truncated a line for a slow reader

**Found by** an independent test of the [fix for full pipes](commands-on-full-pipe-ignored-signal.md), which caused it.

**Symptom.** A consumer needed 10 ms for each of 1,000 lines. After SIGTERM it got truncated JSON, and the batch was not acknowledged.

**Cause.** The timeout of 3 s applied to one write, which was a whole batch. `scan` wrote 4 KiB at a time, but split lines.

**Fix.** Both write chunks of whole lines up to `PIPE_BUF`, each with its own timeout. A pipe accepts such a chunk atomically.

**Limit.** A reader that frees no space for 3 s can still get a part of a line above 4 KiB. Its batch is not acknowledged.

**Tests.** `TestSlowReaderGetsTheWholeOutputAfterASignal` and `TestStalledReaderGetsWholeLinesAfterASignal`.
