# A provisional zone kept a gateway of the previous release from following the tokens

**Found by** the independent test of the return of spares. It was a regression of that change.

**Symptom.** While `remove-hosts` copied to a spare, such a gateway kept accepting a revoked token, although `token revoke` had exited with 0.

**Cause.** The previous release refuses an unknown field, and the document for gateways had `is_zone_provisional`.

**Fix.** That document omits it, as it does the other fields of format 7.

**Test.** `TestPublicDocumentOmitsTheFieldsOfFormat7`.
