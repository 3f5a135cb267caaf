# Copied directories bypassed the catalog

**Found by:** review of the agent.

**Symptoms.** In a copy from before the adoption, `add-hosts` and `replace-host` assigned generations that the catalog lacked. An agent that was started
in another directory than its nodes passed the adoption, and would have restarted them on the unused files of `cluster init`. Concurrent adoptions created a catalog each.

**Cause.** Each command trusted the files of its own directory.

**Fix.** A node reports its cluster directory, and whether that has `catalog.json`. Commands, also `up`, `restart`, `force-rejoin` and `token revoke`, ask the nodes and not the agents, which may be down. Adoption compares each node's directory
with its agent's. A new catalog goes first to the agent with the lowest host ID, which accepts one for each epoch. Recoveries that reach different agents can still create two, which [the agents report, and `recover-catalog` resolves](catalog-recovery-had-dead-ends.md).

**Limit.** A copy from which no node answers cannot know.

**Tests.** `TestCopyFromBeforeTheAdoptionCannotBypassTheCatalog`, `TestAdoptionRefusesCopiedDirectories`, `TestConcurrentAdoptionsCreateOneCatalog`, `TestRecoveryResolvesTwoCatalogsOfOneEpoch`.
