# A gateway of the previous release accepted revoked tokens after `--lost-hosts`

**Found by** the independent test of the recovery's fence.

**Symptom.** After a forced recovery `token revoke` exited 0, and a gateway of d58e5dfc kept accepting that token.

**Cause.** The document for gateways had `forced_recoveries`, and that release refuses an unknown field. Gateways may be one release behind a finalized cluster, so the version gate does not cover them.

**Fix.** That document omits the forced recoveries, and the catalog's replicas, whose interim layout the previous release considers invalid. A gateway reads neither.

**Test.** `TestOperatorRecoversFromTheLossOfTwoOfThreeHosts` checks that document after each step.

Such a gateway also [could not start with the new `catalog.json`](previous-gateway-could-not-read-catalog-file.md).
