# A new call can be refused although its ID has committed (open)

**Found by:** review of the documented limits.

**Symptom.** While the ID's shard is unreachable, the repeat of a committed request is `refused`, unless the caller passes `WasUnknown`.

**Cause.** Only that shard knows the outcome, and a client cannot know that an ID has been used.

**Fix.** None exists. Answering `unknown` to every call in an outage would give up the refusal that promise 3 requires. `refused` is true of the request itself.

**Test.** `TestNewCallWithACommittedIDIsNotRefused`, as an expected failure.
