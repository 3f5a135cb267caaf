# An admin token could not complete `restart`, `upgrade` or `finalize`

**Found by:** the independent test of the fixes of roles. It was never released.

**Symptom.** With agents, and without the node key, `restart` and `upgrade` reported a healthy node of the catalog as not ready until their timeout. `finalize` was denied.

**Cause.** The catalog's nodes [refused every token](write-token-rewrote-catalog.md), but these commands read their status and finalize them directly.

**Fix.** They accept tokens, with the usual roles, for `/admin/status`, `/admin/finalize` and `/metrics` only. A proxy in the agents would not have served the command or the agents of the previous release.
The admin role could already finalize a format through the catalog's `active_format`.

**Test.** `TestCatalogNodesAcceptOnlyTheNodeKey`.
