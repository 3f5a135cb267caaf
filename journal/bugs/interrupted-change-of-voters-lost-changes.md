# `recover-catalog` lost changes after an interrupted change of the voters

**Found by** the design of the recovery's fence, which left this gap.

**Symptom.** Three of six hosts began to drain, and a partition let only two of the remaining three receive that document. Those two then confirmed a setting. The other four recovered the catalog from the earlier document, without the setting.

**Cause.** Only the first attempt of the change knew both lists of voters. The next change needed a quorum of the new list, and the recovery one of the old.
A recovery had the same gap, because it can put the catalog on a spare or drain a host, and the agents that have promised its epoch may never receive its document.

**Fix.** Joint quorums. A document that changes the voters has the previous list, and each confirmation of it and each recovery from it needs a quorum of every list.
A change is stored only after its predecessor is confirmed, so it drops the lists of that one. The controller's agent makes such a change at once. A recovered document has each list of which a quorum has promised.

| Where the previous list is stored | Result |
|---|---|
| A second row of the catalog | Rejected by reasoning. A recovery cannot read it, so two recoveries could still use disjoint quorums. |
| A field of format 7 | Built first. The test still lost the setting before `cluster finalize`, and the previous release could not read the catalog during each change of the voters. |
| A second JSON value after the document | Chosen. The previous release decodes only the first value, and drops the second with its next change, so the list is never outdated. |

At first every response of an agent had that value, and two reproductions failed to parse it. A caller now requests it with a query parameter.
The earlier belief that the previous release would refuse any such record was wrong.

**Cost.** One more revision for each change of the voters. Until it is stored, a change or a recovery needs both quorums, or `--lost-hosts`. At first only the controller stored it, so in the independent test a second death within a second of a successful `replace-host` blocked all repairs. A command's agent now stores it before it answers. In that time `catalog.json` has two JSON values.

**Tests.** `TestCommandCompletesItsChangeOfVoters`, `TestInterruptedChangeOfVotersLosesNoLaterChange`, `TestCompletedChangeOfVotersNeedsOnlyTheNewOnes` and `TestRecoveryOnASpareNeedsTheVotersOfTheLostCatalog`, with the mutations `change-omits-previous-voters` and `recovery-omits-previous-voters`.
