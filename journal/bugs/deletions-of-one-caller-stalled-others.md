# One caller's deletions stalled the others behind a gateway

**Found by:** the independent test of the fixes of roles. It was never released.

**Symptom.** With nodes that log to standard error, and a gateway with its own token, a token that deleted prefixes on 6 connections stalled each other token's deletions for almost 4 s.

**Cause.** A leader limits the logged prefixes of the gateway's token, which all its callers share. It granted 16 KiB every 4 s, which the busy caller used at once.

**Fix.** The leader grants the same rate continuously. After a first page of a caller has been [slow](gateway-serialized-deletions-at-a-long-round-trip.md), the gateway begins that caller's deletions one at a time for 2 s, so its connections do not outnumber another caller's.
Passing the caller's name to the leader would need a protocol change, and a client could invent names to escape the limit.

**Cost.** The callers of such a gateway still share one rate. A slow first page for another reason, such as an election, serializes that token's first pages for 2 s too.

**Tests.** `TestRefusedDeletionIsAdmittedOnceItsBytesAreAvailable`, `TestSlowDeletionSerializesOnlyItsOwnToken`.
