# The manual omitted that a gateway's role limits its callers

**Found by** an independent test of the clients.

**Symptom.** The manual's gateway, which has the write role, answered an administrator's `CreateFeed` with `unavailable`.

**Cause.** A gateway forwards with its own token, by design.

**Fix.** `docs/security.md` states the limit. The code stays `unavailable`, whose message names the server's credentials: another server can execute the request, and the same denial occurs while a gateway's token is rotated. No code changed, so there is no test.
