# A certificate's renewal refused an intact key

**Found by:** review of the open leads.

**Symptom.** Without `node.pem`, `certificate renew` failed, and advised to delete the key that all servers use.

**Cause.** The [earlier fix](renewal-replaced-node-key.md) accepted only a valid pair.

**Fix.** A key that parses is reused if the certificate is absent or does not parse. A certificate of another key is still refused.

**Test.** `TestRenewalKeepsAKeyWithoutACertificate`. `TestRenewalReplacesNoKeySilently` had required the refusal, and now has an absent, an empty and a foreign key.
