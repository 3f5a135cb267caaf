# `run --cluster` missed the crash of a node that the workload also kills

**Found by** the developer of [the first fix](crashed-node-passed-on-a-running-cluster.md).

**Symptom.** A node that was restarted from outside, before or after its scheduled kill, passed `node_survival`.

**Cause.** Only the first and the last PID were compared, so one scheduled kill excused any number of restarts.

**Fix and cost.** The nemesis keeps the PID that it expects of each node, and compares it at each change of the node's faults and at the end. That reads one PID file each time.

The violation now names every restarted node. So `TestGrowAndShrinkUnderLoad` runs without `--external-faults` again, which had suspended the time limit of resolutions, and accepts only the two restarts that it makes.

**Test.** `TestRestartOfANodeThatTheWorkloadKillsFailsRun`.
