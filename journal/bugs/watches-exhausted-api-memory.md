# Watches exhausted an API server

**Found by** the independent test of limits.

**Symptom.** 480 watches of distinct prefixes of 1 MB, on eight shards, ended the node that served them.

**Cause.** Each replica limits its watched rows, but a server's copies of all shards' rows had no limit.

**Fix.** A server keeps 96 MiB of the prefixes above 16 KiB, each counted once for all its readers. A watch whose rows would exceed that ends with `unavailable`.
The check is where the rows arrive, so a burst of new watches cannot pass it.

**Test.** `TestServerLimitsTheBytesOfWatchedRows`.
