# An agent deleted another node's files

**Found by** a review of the agent.

**Symptom.** The agent deleted whatever was at the path of a former instance, and reported an unmounted disk as deleted.

**Cause.** It trusted the path, and took an absent directory for a completed deletion.

**Fix and cost.** It checks the log's identity, and reports a dangling link or an absent disk as a problem. The check reads one log.

**Test.** `TestAgentDeletesOnlyTheFormerInstancesOwnFiles` in `internal/ops/agent`.
