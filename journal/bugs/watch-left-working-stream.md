# A watch closed its working stream in an outage

**Found by:** the independent test of the clients.

**Symptom.** In an outage of its shard, a Node.js or Python watch failed if its client also committed, or if its reader paused for 2 s. Watches of healthy shards got a reset each second.

**Cause.** A watch followed each change of the pool's connection, and unread heartbeats counted as a backlog. A new stream sends nothing before a replica has answered.

**Fix.** A stream keeps its connection open, and a newer update replaces an unread heartbeat. Cost: a client can have one connection for each watch that began on another. See [the design](../client-silence.md).

**Test.** The tests of an outage in `watch.test.ts` and `test_watch.py`.
