# Granted fetches took a leader past its memory budget

**Found by** the independent test of limits.

**Symptom.** 200 concurrent fetches of 3.75 MB from the disk, by eight clients, took a leader with `memory_bytes` of 32 MiB to 900 to 1,270 MiB.

**Cause.** The likely one was that the pacer limits how fast fetches start, but not those that are loading. A limit of 8 MiB on those left 779 MiB. Heap profiles showed two more.
The store's workers read on while the event loop was busy, and their results, 100 MB at a time, waited for it. And a client could have several responses unsent or loading, for which the transport allocated 16 MiB each time.

**Fix.** The workers pause once 4 MiB of values wait for `Poll`. A paced read starts only if it fits in 5 MiB together with its client's unsent output and loading reads. The leader then reached 360 and 450 MiB.

**Cost.** One client has one read of 4 MiB in progress on a shard.

**Tests.** `TestLookupsPauseUntilTheirValuesArePolled`, `TestReadsOfOneClientFitInItsTransportBuffer`.
