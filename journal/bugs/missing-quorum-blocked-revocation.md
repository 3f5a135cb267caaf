# Without a quorum of agents, `token revoke` waited silently and revoked nothing

**Found by** the independent test of the recovery's fence.

**Symptom.** Beside one dead host and one stopped agent, `token revoke --timeout 5s` printed nothing for 2 minutes, and every node kept accepting the token. The dead host was not replaced.

**Cause.** Each change first confirmed its predecessor, and the command repeated that until its own fixed timeout.

**Fix.**
- A change that only revokes tokens is stored at once, and each reachable agent applies it. It alters no voter or generation, and a recovery merges the revocations of all documents. The command still exits 1 without a quorum.
- After its first attempt of 3 s, a command prints the agents that it waits for. It ends with the first attempt after its `--timeout`.
- `cluster status` names the missing quorum, and a controller that cannot store its change raises an alert.

**Test.** `TestRevocationTakesEffectWithoutAQuorum`.

**Cost.** A replacement still waits for the quorum, because a recovery could otherwise assign its generation again.
