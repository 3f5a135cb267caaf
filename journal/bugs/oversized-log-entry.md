# A log entry above the message limit stopped its shard

**Found by** independent tests of the storage layer, of overload and of the backup tools.

**Symptom.** After valid requests, a leader logged `dropping message of invalid size` forever. Its shard committed nothing, also after a restart, and all three nodes reported ready.

**Cause.** The transport drops a message above 16 MiB, and Raft repeats an append until it is acknowledged. Nothing related the two, and three writers could pass the limit:

- An `extend_hold` logs its hold's whole row, of up to 66 KB, but the batch counted only the new deadline. So concurrent extensions never sealed their batch.
- One transaction could extend 4,096 holds. Its decision is durable elsewhere, so every later leader built the same entry.
- Each feed acknowledgement logged the definitions of all feeds again.

**Fix.** `follower.sendRequest`, through which every append passes, sends one above 8 MiB in acknowledged fragments of 256 KiB. Heartbeats continue between them. No entry can stop a shard by its size,
including one that an earlier release logged. The simulator fails any run in which a process sends a message above the limit.

The writers are also bounded. An extension counts its row, a batch has the feeds once, and a transaction extends at most 512 holds. `message_bytes` is at most 8 MiB, since it also sizes state transfer chunks.
A leader whose next entry has not committed for six election timeouts is neither ready nor serving in its status.

**Cost.** Two message kinds in protocol version 5, and the two lower limits. Extending 512 of the largest holds took up to 0.5 s, and raised the leader's peak memory from 100 to 540 MB.

**What failed.**

- Fragments alone served 4,096 of the largest extensions, but the entry of 270 MB took 5 to 9 s, 3.9 GB of the leader's memory and an election. A smaller host would have lost each leader in turn, hence the limit of 512.
  A limit in bytes would spare small holds, but only a participant knows the sizes, after it has loaded the rows.
- A limit alone cannot repair an existing log, and protects against no future writer.
- A leader that cannot commit does not step down. It would win again with its longer log, and abort the catch-up that a commit may be waiting for.

**Tests.** `internal/tester/scenarios/entry_size_test.go`, `internal/core/replica/fragments_test.go`, and the mutations `unfragmented-append` and `accept-fragment-at-any-offset`.
A real cluster that 540ed0f had stopped with an entry of 66 MB served again 3.5 s after its start with this build, with its extensions applied and equal digests.
