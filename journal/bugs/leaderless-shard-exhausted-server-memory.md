# A shard without a leader caused refusals on healthy shards

**Found by** an independent fault test: two replicas of a shard ran, but could not elect a leader.

**Symptom.** Commits for that shard waited 10 s each, and filled a server's memory for batches. 13,000 of 50,000 commits of a healthy shard failed.

**Cause.** A client counted a shard as reachable whenever a majority answered its probes, even with "not the leader".

**Fix.** After 2 s without a leader, a call waits only 100 ms, and is refused as `unreachable`. That wait covers one more round of probes, so a call that follows the election is not refused. The 2 s begin again when a silent majority returns.

**Test.** `TestShardWithoutLeaderRefusesAfterAnElectionTimeAndStopsProbing`.
