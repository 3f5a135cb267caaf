# A blocked cart change revoked the locks of older transactions

**Found by** the independent test of the changes to return groups.

**Symptom.** Without any fault, a `Transact` that read a coach and computed for 380 ms took up to 3.1 s instead of 1.2 s beside younger cart changes.

**Cause.** At the end of its time slice, a cart change's priority was rounded down to a multiple of 3.2 s, so that every shard accepted it as a member of a group.

**Fix.** It is rounded up to a multiple of the group's interval. A shard with a longer interval postpones it again, like any return.

**What remains.** A group with an interval of 0.8 s or more is still older than its start, because [buyers timed out](../return-groups.md#slow-commits) without that. `TestKnownIssueSlowReturnGroupRevokesAnOlderLock` is expected to fail.

**Test.** `TestClaimRuleBlockedCartChangeRevokesNoOlderLock`.
