# Slow agents broke adoptions and invitations

**Found by:** the agent's tests on a saturated machine.

**Symptoms.** An adoption timed out repeatedly, and each attempt left a directory in `catalog/`, so the one for `force-rejoin` was ambiguous. Three invitations in a row selected the zones 0, 0 and 1.

**Cause.** The call that syncs a new catalog's files had the 3 s timeout of a query. A host that was admitted, but whose agent did not answer yet, counted for no zone.

**Fix.** That call has a minute, and an agent deletes the unused catalogs when it accepts an epoch. An admitted host without an instance counts until its invitation expires.

**Tests.** `TestConcurrentAdoptionsCreateOneCatalog`, `TestInvitationAdmitsOneHostUntilItExpires`.
