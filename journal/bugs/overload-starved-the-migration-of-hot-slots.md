# An overloaded shard starved the migrations of its hot slots

**Found by** the runs of `reshard-hot-trains`, which gave no verdict.

**Symptom.** Each migration of one hot slot took 6 to 11 s, and a gathering ended only after the load.

**Cause.** The pauses of the copy grew with the overload, also after empty pages. A drain timed out after 200 ms while its holders were still finishing.
The target could settle on the overloaded leader for its pages, and that leader kept moving between equally busy hosts.

**Fix.** A copy of a few slots has no pauses, and each write to the slots restarts the timeout of a drain. The target returns to the followers, and a busy leader stays between full hosts. [The design](../migration-pacing.md) has the trace.

**Cost.** Such a copy may use a whole core of one follower. A slot whose holders keep finishing may pause once for up to eight timeouts, usually 1.6 s, in place of repeated shorter pauses.

**Test.** `handover_pacing_test.go` in `internal/tester/scenarios`, and `TestOverloadedLeaderStaysBetweenFullHosts`, with four mutations. `reshard-hot-trains` again has its full load throughout.
