# `recover-catalog` missed a returning agent, and outlasted its fence

**Found by** the independent test of the catalog's recovery.

**Symptom.** `token add`, `token revoke` and `set` succeeded, and the new catalog lacked them. Either an agent returned during the recovery, or the command was paused for more than 2 minutes.

**Cause.** The command put a fence with a timeout into the memory of the agents that had answered, and installed its document without checking that the fence still applied.

**Fix.** The agent that installs the new catalog also reads the old one, and its status has the fence for exactly that long. A change is confirmed only after it has asked all agents for such a fence, or for a later epoch.
[The options](../catalog.md#the-fence-of-a-recovery) are with the catalog's design. A killed command or agent leaves no fence.

**Cost.** Each change by a command queries all agents twice, and waits for a silent one. On three loopback hosts of a busy machine, `set` took 0.34 to 0.48 s before and 0.36 to 0.47 s after; beside a paused agent, 0.28 to 0.36 s before and 2.3 to 2.5 s after. One by the controller takes up to 0.1 s longer. A silent host adds up to 8 s to a recovery. A change that overlaps the start of a recovery can fail and still take effect, as its error says.

**What remains.** A change can be lost if its agent gets no answer from the recovering one for 2 s, although that one runs, or is paused between its last check and the write of its document. An agent of the previous release neither sets nor checks the fence, and its command sets none.

Changes are also lost if the recovering agent dies after it has stored the new epoch, but before another agent has it. The command fails, the old catalog can serve again and confirm changes, and the restarted agent then spreads a document that lacks them.
The previous release does the same, and `TestInterruptedRecoveryKeepsLaterChanges` shows it as an expected failure. The agent cannot simply discard that document, because it does not know whether an unreachable agent has received it and serves the new catalog.
A fix needs a durable fence on the other agents before the epoch is stored, or a stored base revision that each agent compares before it accepts the epoch, with a rule for agents that decide differently.

**Tests.** `TestDelayedRecoveryKeepsLaterChanges`, `TestStoredChangeIsNotConfirmedDuringARecovery`, `TestRecoveryFencesARestartedAgentAndSurvivesAPause` and `TestOperatorRecoversFromADeadHostBesideARebootedOne`. They replace the check that each agent's status shows the fence.
