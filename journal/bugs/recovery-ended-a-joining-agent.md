# `agent --join` exited during `recover-catalog`

**Found by** the independent test of the recovery's fence.

**Symptom.** An agent with a valid invitation exited with "access denied" while the catalog was being replaced.

**Cause.** The fence's error has the status 403, so that a command does not retry. A joining agent treats that status as an invalid invitation.

**Fix.** The admitting agent answers a fenced admission with 503, which a joining agent of either release retries.

**Test.** `TestJoiningAgentWaitsForARecovery`.
