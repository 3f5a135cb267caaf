# A watch stayed at a gateway that could not serve it

**Found by:** the independent test of the clients.

**Symptom.** Beside a healthy gateway, a Node.js or Python watch stayed stale forever at a partitioned one, and failed at a full one. With a timeout of 2 s it failed at a paused one.

**Cause.** Every heartbeat counted as a success, a refusal with a retry delay never moved the client, and the wait for a heartbeat used the time for a retry.

**Fix.** A stale or silent watch opens a second stream at another server, and switches once that delivers. Any refusal of a watch moves the client. The timeout starts when the heartbeat is due. See [the design](../client-silence.md).

**Test.** The tests of a stale watch, of the limit of watches and of a short timeout in `watch.test.ts` and `test_watch.py`.
