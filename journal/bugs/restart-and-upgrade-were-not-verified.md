# `restart` and `upgrade` reported effects that they had not checked

**Found by:** the independent tests of agents, and of the commands' reports.

| Symptom | Cause | Fix |
|---|---|---|
| Nodes that a service manager had started kept their processes, and the commands succeeded. | Only a process with a PID file could be outdated. | An agent lists the nodes without one. The commands wait for them, and name them. |
| A host that received the target build late kept its nodes on the earlier one. | Their start with the installed binary counted as the requested restart. | A node that runs another build [is outdated](upgrade-missed-nodes-of-a-previous-agent.md) once the host has the target build. |
| The first upgrade had no rollback if an agent had restarted after the installation. | The previous build was that of the agents, and the restarted one deleted it. | Until the first upgrade, an agent reports and keeps the builds that its nodes run, from `/proc`. |
| An upgrade continued after the new build had ended an agent. | The controller skipped silent agents. | It waits until the agent of each restarted host answers with the target build. |

**Cost.** An upgrade pauses at a silent agent whose nodes answer; a rollback does not. A host on which every process has restarted with the new build has deleted the previous one, and a rollback asks for its installation.
The controller of an earlier build does not pause.

**Tests.** `TestRestartNamesANodeThatNoAgentCanStop`, `TestUpgradeAfterAgentRestartsReachesALateHostAndRollsBack`, `TestUpgradeWaitsForTheAgentOfTheLastHost`.
