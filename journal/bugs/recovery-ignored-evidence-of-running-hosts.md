# `recover-catalog` continued although it could see that changes might be lost

**Found by** the review of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| `--lost-hosts` accepted a host whose nodes ran, or whose agent only the command could not reach. | It checked only the agents that had answered the command. | The command and the recovering agent both query the agent and each node of a named host, and refuse if one answers. |
| The command of the previous release replaced the catalog without a quorum. | It requests no promise. | An agent prepares a new catalog only for an epoch that it has promised. |
| A quorum of agents recovered beside two silent hosts of the catalog, whose agents of the previous release needed no quorum. | The quorum fences only agents that make promises. | If an answering agent is of that release, silent hosts with a majority of the catalog's replicas must be named in `--lost-hosts`. |

**Cost.** `--lost-hosts` takes up to 6 s longer if the named machines drop packets. Once an agent of the new catalog's hosts is upgraded, a recovery needs the new binary.

**Tests.** `TestRecoveryRefusesLostHostsThatAnswer`, `TestAgentsRefuseARecoveryByThePreviousRelease` and `TestRecoveryBesideThePreviousReleaseNeedsTheHostsOfTheCatalog`.

Two reproductions create two catalogs as their set-up, by naming hosts whose agents are stopped and whose nodes run. That is now refused. Their copies pause those nodes during the command:

```diff
+ signal_nodes(cluster, named_hosts, signal.SIGSTOP)
  run_cli("cluster", "recover-catalog", directory, "--lost-hosts", named_addresses)
+ signal_nodes(cluster, named_hosts, signal.SIGCONT)
```

## What no recovery can detect

Each case has two executions in which the reachable machines have the same files and receive the same messages. A recovery must succeed in the first, so it also succeeds in the second.

| Case | First execution | Second execution |
|---|---|---|
| A wrong `--lost-hosts` | The named hosts are destroyed. | They are cut off, and confirm a change among themselves. |
| A silent agent of the previous release | Its host fails, and the catalog is lost. | It first confirms a change, which that release does before any other agent has it. |
| An answering agent of the previous release | The catalog stays lost. | The catalog returns after the recovery's last read, and that agent confirms a change before it receives the new epoch. |

A refusal in every such case would leave no recovery from the loss of a majority, and none during an upgrade. The released agents cannot be changed, and if all hosts of the new catalog run them, neither can the released command be refused.
When wrongly named hosts return, their agents [report the conflict](no-command-recovered-two-lost-hosts-with-agents.md), and the next recovery keeps the tokens of both catalogs.
`TestKnownIssueLostHostsTrustsTheOperator` and `TestKnownIssuePreviousReleaseConfirmsWithoutAQuorum` are expected to fail.

Before `cluster finalize`, a recovery also needs a host in each zone (`TestKnownIssueInterimCatalogNeedsFormat7`). The previous release considers a catalog on one host invalid, so writing one would end the rollback. No fix was attempted for that.
