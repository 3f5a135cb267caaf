# An interrupted or cut-off `recover-catalog` lost confirmed changes

**Found by** the independent tests of the recovery's fence, and of the known issues.

| Symptom | Cause |
|---|---|
| The recovering agent died after it had stored the new epoch. The old catalog then confirmed `set` and `token add`, and that agent's restart discarded them. | The fence was in that agent's memory, and a change ignored a silent agent. |
| The same happened if that agent was cut off from the change for 2 s. | The same. |
| Two recoveries that reached different agents both succeeded. | One agent in each zone was sufficient. |
| The recovery failed if the agent with the lowest ID could not perform it. | The command asked no other. |
| `agent --join` exited while two catalogs existed. | That refusal had the status 403. |

**Fix.** Changes and recoveries need [intersecting quorums of agents](../catalog.md#the-fence-of-a-recovery), and the fence is a synced promise. The timeout and the detection of pauses are deleted.
The command tries up to three agents. Every refusal of a join that a recovery ends has the status 503.

**Cost.**
- A change, also one by the controller, needs the agents of a majority of the hosts with replicas. So does a recovery, unless it has `--lost-hosts`.
- After a recovery that fails between its promises and its document, changes are refused until it is repeated. The agents report that.
- On loopback with TLS, five runs of `set` each took 0.04 to 0.07 s before and 0.06 to 0.07 s after on 3 hosts, and 0.07 to 0.11 s and 0.11 to 0.14 s on 12. Beside a paused agent they took 2.2 s before, and now no longer than without it.

**Compatibility.** No format changes. The previous release ignores `promise.json`. Its agents count for a change, and a recovery reads them without a promise, so the guarantee begins once all are upgraded.

**Tests.** `TestInterruptedRecoveryKeepsLaterChanges`, `TestStoredChangeIsNotConfirmedDuringARecovery`, `TestOnlyOneHalfOfTheHostsCanRecover`, `TestPromiseOfAMinorityBlocksNoChange`, `TestRecoveryContinuesWithTheNextAgent`,
`TestJoiningAgentWaitsForARecovery` and `TestAnyTwoQuorumsIntersect`, with the mutations `confirmation-ignores-promise` and `recovery-needs-no-quorum`.
The first replaces `TestRecoveryFencesARestartedAgentAndSurvivesAPause`, whose pause no longer matters. It used to write an epoch without promises, which no recovery can now do.

**Adapted reproductions.** Two of them create two catalogs as their set-up, and the recovery without a quorum is now refused. In their copies it has the flag:

```diff
- run_cli("cluster", "recover-catalog", other_directory)
+ run_cli("cluster", "recover-catalog", other_directory, "--lost-hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
```
