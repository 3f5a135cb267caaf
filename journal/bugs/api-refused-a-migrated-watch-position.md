# The API refused the position of a migrated watch

**Found by:** the black-box check with `-reshard`, before format 6 was released.

**Symptom.** After its slot had migrated, a watch through the API could not resume: `min_position` was "malformed".

**Cause.** The SDK adds the slot's version to a position, and the API server had its own, older rule for the syntax. The tests of migrated watches used only the SDK.

**Fix.** The server accepts the version.

**Test.** `beginAPIWatch` in `TestIdleClientsFollowTheShardCount`.
