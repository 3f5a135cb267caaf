# With agents, no command recovered from the loss of two of three hosts

**Found by** the independent test of agents.

**Symptom.** The third host has all rows, but `recover-catalog` asks for a host in each zone, and `invite` for a catalog.

**Cause.** A machine joins only through the catalog, and the catalog needs three machines.

**A first fix, reverted before a release.** If a zone had no running agent, `recover-catalog` put all three replicas of an interim catalog on one host, from format 7. Machines could then join, and a second `recover-catalog` spread it. The controller stayed stopped until then, on the wrong assumption that this protected silent hosts that still ran the earlier catalog.

**How it failed.** The independent test of recoveries ran the command on one isolated host, whose status suggests it, while the other two kept serving. An agent accepts any higher epoch, so after the partition the outdated document replaced the serving catalog.

| Change on the majority's side | Result after the partition |
|---|---|
| A spare joined and received a replica. | Its agent deleted its node key and exited. The controller stayed stopped, and `recover-catalog` failed. |
| Two replicas moved. | The recovery had advanced `next_generation`, so the agents stopped both as superseded, and the shard was unavailable. |
| A shard was added. | The catalog lost that shard permanently. |

Without the change the command refuses on the isolated host, so the fix was worse than the bug.

**Fix.** One host cannot distinguish lost hosts from a partition, so the operator names them with `--lost-hosts`. They leave the [quorum](../catalog.md#the-fence-of-a-recovery) and become draining. Only then may the catalog be an interim one.
The document records the version that this recovery read. An agent with a later one refuses the new epoch, keeps its nodes and reports the conflict.
An interim catalog runs no controller and refuses `replace-host`, so the next `recover-catalog` can discard it for that later document. A catalog that has been spread is kept instead.

**Cost.** The record and the interim catalog need format 7, so a cluster that is not finalized still needs a host in each zone. Machines that have joined a discarded interim catalog must join again.

**Tests.** `TestOperatorRecoversFromTheLossOfTwoOfThreeHosts` runs the manual's procedure as printed, with TLS and a gateway. `TestHostsThatWereDeclaredLostKeepTheirLaterChanges` detects the mutation `agent-accepts-any-forced-recovery`.

**Adapted reproduction.** Its copy follows the new procedure:

```diff
- is_recovered = try_command("recover-catalog", cluster.run_command("recover-catalog", check=False))
+ is_recovered = try_command("recover-catalog", cluster.run_command("recover-catalog", *lost_flags, check=False))
  ... invite and join ...
- if not is_recovered:
+ if is_recovered:
      try_command("recover-catalog", cluster.run_command("recover-catalog", check=False))
```
