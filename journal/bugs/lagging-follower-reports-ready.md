# A follower far behind its leader reported ready

**Found by** an independent stress test.

**Symptom.** A restarted follower was ready while it lacked 103 MiB of the log. When the leader was then killed, the shard committed nothing for 9 s. Rolling restarts and moves trust that flag.

**Cause.** Readiness compared the applied index with the follower's own commit index, which Raft limits to the entries received.

**Fix.** A heartbeat carries the leader's commit index in its otherwise unused index field, as an append does in its commit field. A follower below that index is ready only if it reached the previous one that it sampled within ten heartbeat intervals,
and the present sample is no older (`internal/core/replica/commit_lag.go`). A plain comparison would make the lazy follower flap under load.
A first version compared with the sample alone, and was ready for a moment each time that it reached an old one.

**Cost.** A field of the heartbeat in protocol version 5. Restarts and moves under load take longer, because they now wait for the catch-up.

**Test.** `TestFollowerIsReadyOnlyNearTheLeadersCommitIndex`, on the simulated cluster.
