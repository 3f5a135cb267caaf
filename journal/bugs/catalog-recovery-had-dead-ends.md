# `recover-catalog` blinded the controller, hung, or left two catalogs

**Found by:** the independent tests of agents, and of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| The controller took the new catalog's nodes for dead, so `restart` never ended. | It kept the monitor with the earlier catalog's cluster ID, if the leader stayed on its host. | It replaces that monitor and restarts its timers when the ID changes. |
| Beside a silent host, a command made one attempt to read the catalog, and failed after its whole timeout. | Each round waited for the error of every agent. | The command repeats its request to each agent independently. |
| Two recoveries that reached different agents left two catalogs of one epoch, two controllers and no warning. | Agents compared only versions. | An agent's status has its catalog's ID. An agent that runs a controller and sees another ID for its epoch [stops it and alerts](automatic-recovery-lost-changes.md). |

Requiring a majority of the hosts would prevent two catalogs, but one agent in each zone must suffice.

**Cost.** Of two catalogs, the recovery keeps the document with the higher revision, all tokens and the nodes' actual locations. Other changes of the second are lost. Agents of an earlier build do not report the ID, so they raise no alert.

**Tests.** `TestMonitorsFollowARecoveredCatalog`, `TestLoadRetriesBesideASilentAgent`, and `TestRecoveryResolvesTwoCatalogsOfOneEpoch`.
