# `recover-catalog --lost-hosts` lost a change that an unnamed host had

**Found by** the independent test of the recovery's fence.

**Symptom.** Hosts B and C confirmed a setting. B was destroyed and C rebooted. `--lost-hosts B` succeeded with A alone, and the setting was lost.

**Cause.** The quorum was taken over the remaining voters, where A won the tie. Such a quorum need not intersect one of all voters.

**Fix.** The answering agents must be a quorum of all voters, or include every voter that is not named. Otherwise the silent voters are a quorum with an unnamed host.

A related defect came from reading `mergeDocuments`: a second interim catalog yielded to the document of a host that the first forced recovery had named, which would drop every change between the two.
It now yields only to changes that its own recovery omits. That case was not run on processes.

**Tests.** `TestOperatorRecoversFromTheLossOfTwoOfThreeHosts` and `TestInterimCatalogYieldsOnlyToChangesThatItsOwnRecoveryOmits`.

**Cost.** Without a quorum, a recovery needs every unnamed voter. Two wrong forced recoveries in a row, with no complete catalog between them, drop the changes that the first omitted.
