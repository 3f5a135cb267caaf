# A blocked program lost its watch at a healthy gateway

**Found by** the independent test of the Node.js and Python clients.

**Symptom.** With a timeout of 2 s and an event loop or process that is blocked for 4 s, 11 of 12 watches raised `UnavailableError`.

**Cause.** The deadline was checked before the buffered heartbeats were read.

**Fix.** If a wait ends after the deadline and more than 100 ms late, the reader opens a new stream with a new timeout, once for each update, and delivers its reset.
Reading the buffered updates instead would have reported them as fresh after a pause of any length.

**Cost.** A blocked program can get the error of a real outage one timeout later. A new stream sends nothing during an outage of its shard, so such a pause then still ends the watch.
That now includes a blocked asyncio loop whose receiver thread kept running.

**Test.** `TestBlockedProgramKeepsItsWatch`, for both clients.
