# A slow reader of a watch got old rows with a staleness of 0

**Found by:** the independent test of the clients.

**Symptom.** After 40 s, a Node.js or Python reader that took 0.5 s for each update had rows that were 31 s old.

**Cause.** The server skips updates only while its write blocks, and HTTP/2's window holds hundreds of them. The clients could not tell how long one had waited there.

**Fix.** Each watch receives ahead of its reader, and adds the wait to `staleness`. After 1 s it closes the stream, and the next read opens one with a reset. A Node.js reader that blocks the event loop also delays the arrivals, so there an absence of 2 s has the same effect, and `staleness` can be too low by less than that. Python now has one thread for each watch, in place of one for each update.

Merging the waiting updates would save the resets, but the deleted keys of a reader that never returns would accumulate without a bound.

**Test.** "A slow reader of a watch skips to the current rows" in both clients.
