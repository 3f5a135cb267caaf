# The creation and deletion of a feed left no audit entry

**Found by:** independent test of the clients.

**Symptom.** After `puckett feed create` and `feed delete`, no log named the token, although a deletion discards undelivered transactions. The same calls through the API were logged.

**Cause.** On the binary port, a node audited only backups and deletions by prefix.

**Fix.** It also logs `feed create NAME` and `feed delete NAME`, before it acts. It omits the first round of a deletion, which deletes nothing. No encoding changes.

**Limit.** A denied request on the binary port is still not logged.

**Test.** `TestAdministrativeRequestsAreLoggedWithTheTokenName`.
