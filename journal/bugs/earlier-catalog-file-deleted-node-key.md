# An earlier `catalog.json` made an agent delete its node key

**Found by:** a review of the removal of hosts.

**Symptom.** An agent that started with a `catalog.json` from before its host had joined deleted its node key and token files, and exited with 0.

**Cause.** At its start, the agent took any document without its host for a removal.

**Fix.** Unless the key is already gone, it reads the catalog through the hosts of that file, and continues with the result. If none answers, it exits with an error and deletes nothing.

**Cost.** The agent of a removed host that still has a key, or has no TLS, fails after 15 s while the catalog is unreachable.

**Test.** `TestAgentWithADocumentFromBeforeItsJoinKeepsItsKey`.
