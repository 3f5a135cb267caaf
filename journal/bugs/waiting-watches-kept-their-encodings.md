# Watches that waited for memory kept their encodings

**Found by:** the independent floods of the core.

**Symptom.** 100 JSON watchers a second, of 60 prefixes with 960 KiB of empty coaches each, ran a node with 3 GiB out of memory after 500 watches. All were within the limits.

**Cause.** An update was encoded before its memory was reserved, and stayed in memory while its watcher waited. JSON needs six bytes for a zero byte, and watchers that arrive in different seconds have different resets.

**Fix.** A watcher reserves an upper bound of the length, which is computed from the rows, and then encodes. The shared encoding is referenced weakly, so only the calls that are sending keep it. The node then peaked at 320 MiB with 1,000 such watches.

The independent test of that fix rewrote the rows meanwhile. Each waiting watcher then kept another version of them, and the node exited after 2,800. A watcher without memory now declines its update, and is later offered the latest state. That node peaked at 517 MiB.

Reserving six times the rows' size was simpler, but would have admitted a sixth of the ordinary updates.

**Cost.** Each update's rows are scanned once more, and a garbage collection between two watchers repeats the encoding. With 10,000 watchers (`seat-maps`), the p99 of their lag stayed at 151 ms in three alternating runs of the first fix.

**Tests.** `TestDeclinedUpdateIsReplacedByTheLatestState`, `TestWaitingWatcherKeepsNoEncoding` and `TestReservationOfAnUpdateBoundsItsEncoding`.
