# `recover-catalog` missed a returning agent, and outlasted its fence

**Found by** the independent test of the catalog's recovery.

**Symptom.** `token add`, `token revoke` and `set` succeeded, and the new catalog lacked them. Either an agent returned during the recovery, or the command was paused for more than 2 minutes.

**Cause.** The command put a fence with a timeout into the memory of the agents that had answered, and installed its document without checking that the fence still applied.

**Fix.** The agent that installs the new catalog also reads the old one, and its status has the fence for exactly that long. A change is confirmed only after it has asked all agents for such a fence, or for a later epoch.
[The options](../catalog.md#the-fence-of-a-recovery) are with the catalog's design. A killed command or agent leaves no fence.

**Cost.** Each change by a command queries all agents twice, and waits for a silent one. On three loopback hosts of a busy machine, `set` took 0.34 to 0.48 s before and 0.36 to 0.47 s after; beside a paused agent, 0.28 to 0.36 s before and 2.3 to 2.5 s after. One by the controller takes up to 0.1 s longer. A silent host adds up to 8 s to a recovery. A change that overlaps the start of a recovery can fail and still take effect, as its error says.

**Superseded.** This fence still lost changes, and [durable promises](interrupted-recovery-lost-later-changes.md) have replaced it and its costs.

**Tests.** `TestDelayedRecoveryKeepsLaterChanges`, `TestStoredChangeIsNotConfirmedDuringARecovery` and `TestOperatorRecoversFromADeadHostBesideARebootedOne`.
