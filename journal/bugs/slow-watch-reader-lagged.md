# A slow reader of a watch got old rows with a staleness of 0

**Found by:** the independent test of the clients.

**Symptom.** After 40 s, a Node.js or Python reader that took 0.5 s for each update had rows that were 31 s old.

**Cause.** The server skips updates only while its write blocks, and HTTP/2's window holds hundreds of them. The clients could not tell how long one had waited there.

**Fix.** Each watch receives ahead of its reader, and adds the wait to `staleness`. After 1 s it closes the stream, and the next read opens one with a reset. A Node.js reader that blocks the event loop also delays the arrivals, so there an absence of 2 s has the same effect, and `staleness` can be too low by less than that. Python now has one thread for each watch, in place of one for each update.

The independent test of this fix found three mistakes. An unread heartbeat counted as lag, which ended a watch during an outage, and gave a slow reader of an idle prefix only resets; heartbeats now replace each other. And a Node.js reader that worked synchronously took one message at a time from the buffers, so its backlog stayed unseen; after an absence of 100 ms it now lets them drain first.

Merging the waiting updates would save the resets, but the deleted keys of a reader that never returns would accumulate without a bound.

**Test.** "A slow reader of a watch skips to the current rows" in both clients, and "a reader that blocks the event loop" in Node.js.
