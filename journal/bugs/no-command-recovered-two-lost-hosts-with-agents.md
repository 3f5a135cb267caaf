# With agents, no command recovers from the loss of two of three hosts

**This bug is open.** One fix was tried and reverted. It was never released.

**Found by** the independent test of agents.

**Symptom.** The third host has all rows, but `recover-catalog` asks for a host in each zone, and `invite` for a catalog. [The manual](../../docs/agents.md) has the workaround: `force-rejoin` on the catalog's directory.

**Cause.** A machine joins only through the catalog, and the catalog needs three machines.

**What was tried.** If a zone had no running agent, `recover-catalog` put all three replicas of an interim catalog on one host, from format 7. Machines could then join, and a second `recover-catalog` spread it. The controller stayed stopped until then, on the wrong assumption that this protected silent hosts that still ran the earlier catalog.

**How it failed.** The independent test of recoveries ran the command on one isolated host, whose status suggests it, while the other two kept serving. An agent accepts any higher epoch, so after the partition the outdated document replaced the serving catalog.

| Change on the majority's side | Result after the partition |
|---|---|
| A spare joined and received a replica. | Its agent deleted its node key and exited. The controller stayed stopped, and `recover-catalog` failed. |
| Two replicas moved. | The recovery had advanced `next_generation`, so the agents stopped both as superseded, and the shard was unavailable. |
| A shard was added. | The catalog lost that shard permanently. |

Without the change the command refuses on the isolated host, so the fix was worse than the bug.

**What a fix needs.** One host cannot distinguish lost hosts from a partition. The operator must name the lost hosts and accept the loss, and those hosts must be fenced if they return. An agent whose catalog serves must report a conflict, and not accept a higher epoch that derives from an earlier revision. The tests must include the three partitions above.

**Test.** `TestOperatorRecoversFromTheLossOfTwoOfThreeHosts`, which is expected to fail.
