# A retry whose read was refused got the mismatch error

**Found by** a review of the lookup that follows a refusal. No released build had it.

**Symptom.** A new client repeated a committed `Transact` without a fingerprint while the shard of its read was unreachable. It was told that another transaction had used the ID, which invites a second charge under a new one.

**Cause.** The lookup found the outcome, and the call had no operations to compare with it.

**Fix.** Such a call is `unknown`.

**Test.** `TestRetryWhoseReadIsRefusedIsNoMismatch`.
