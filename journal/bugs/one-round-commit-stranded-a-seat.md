# A seat on a healthy shard stayed reserved for the whole partition of another shard

**Found by:** review of the documented limits.

**Symptom.** A participant was cut off, and the coordinator's leader crashed. A buyer who needed only a healthy shard was refused `in_doubt` for 30 s.

**Cause.** A new leader cannot abort an intent without every participant, and intents were the default.

**Fix.** `commit_rounds` defaults to 2. [The decision](../default-commit-path.md) has the cost.

**Test.** `TestDefaultOptionsStrandNoUnitsOfAHealthyShard`.
