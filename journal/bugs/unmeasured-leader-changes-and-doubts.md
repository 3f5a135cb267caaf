# `leader_changes` and the "In doubt" tile were 0 without a measurement

**Found by** a review of the earlier fixes of unmeasured figures.

**Symptom and cause.** Both are sums over the shards that answer, so they were 0 if none did.

**Fix and cost.** A report omits `leader_changes` instead of giving 0 unless it has compared the terms of every shard. A program that reads it must allow for that. The tile shows a dash if no shard serves, and a lower bound if only some do.

**Tests.** `TestLeaderChangesIncludeShardsThatAreDownAtTheEnd`, `TestOutageAndOverdueHoldInBrowser`.
