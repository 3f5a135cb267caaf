# A blocked program lost its watch at a healthy gateway

**Found by** the independent test of the Node.js and Python clients.

**Symptom.** With a timeout of 2 s and an event loop or process that is blocked for 4 s, 11 of 12 watches raised `UnavailableError`.

**Cause.** The deadline was checked before the buffered heartbeats were read.

**Fix.** If a wait ends after the deadline and more than 100 ms late, the reader gets a new timeout, once for each update, and keeps its stream.
The buffered updates have an unknown age, so heartbeats count as having arrived at the start of that wait, and changed rows make the reader open a new stream.
That ends once two heartbeats arrive more than 0.5 s apart.

**A fix that failed.** The first fix always opened a new stream. That sends nothing during an outage of its shard, so a blocked asyncio loop lost a watch
that it had kept before. The independent test of that fix found it.

**A twin.** After a pause that was shorter than the timeout, buffered rows of up to 6 s arrived with a staleness of 0. The next independent test found that. Each wait now lasts at most 1 s, and one that ends over 1 s late counts as a pause too. So an undetected pause is below 2 s.

**Cost.** A blocked program can get the error of a real outage one timeout later, and the first heartbeats after a pause overstate the staleness by up to its length, or by that of several pauses in quick succession.
If rows change during the pause and an outage follows before it ends, the watch still needs a new stream, like that of any slow reader, and can time out. The independent test of the twin's fix confirmed that this now takes a pause of only 2 s, in place of the timeout. The fix stays, because old rows that look fresh are worse. Keeping the stream until a second one delivers would need another rule for the end of a pause, which was not tried.

**Test.** `TestBlockedProgramKeepsItsWatch`, for both clients, with and without changes, and with a timeout below and above the pause. It replaces a test that expected a reset in both cases.
