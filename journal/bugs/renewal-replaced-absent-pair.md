# A renewal silently made a new key if both node files were absent

**Found by:** independent test of the operator's tools.

**Symptom.** `certificate renew` exited 0 and named only `node.pem`. After its copy, no node could restart.

**Cause.** Absent files meant a new cluster, also in `add-hosts` and `replace-host`.

**Fix.** Only `cluster init` and `restore` create a node key. Cost: those three commands need `node-key.pem`.

**Test.** `TestRenewalReplacesNoKeySilently`.
