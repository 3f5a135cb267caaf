# Concurrent adoptions reported two catalogs

**Found by:** the second independent test of the fixes of roles. It was never released.

**Symptom.** Two concurrent `adopt` or `recover-catalog` commands left one catalog, but the agent with the lowest host ID reported two, and refused changes for 2 minutes.

**Cause.** Each command offers its candidate to that agent first. The agent [recorded each refused document as a conflict](automatic-recovery-lost-changes.md), although no agent ever accepts the candidate that has lost.

**Fix.** A refusal at `PUT /agent/cache` records nothing. An agent records a conflict only if another agent has the other catalog: it reads that in a peer's status, or `recover-catalog` [fences it](recovery-lost-concurrent-changes.md).

The rerun showed an older race: a command failed if the other had claimed the epoch before it had prepared its catalog. It now continues with the accepted document too.

**Cost.** None measured. An agent of an earlier build lacks the path, and was not fenced before either. The command ignores its error.

**Test.** `TestRefusedClaimOfAnEpochIsNoConflict`.
