# A certificate's renewal silently replaced an absent key

**Found by:** independent test of the operator's tools.

**Symptom.** In a directory without `node-key.pem`, `certificate renew` exited 0 and named only `node.pem`. With that file, no node could start.

**Cause.** Any failure to load the pair made a new key, also in `add-hosts`, `replace-host` and `certificate issue`.

**Fix.** A key is created only if both files are absent. Otherwise the error names them.

**Test.** `TestRenewalReplacesNoKeySilently`.
