# One lookup during a clock error blocked new IDs after the correction

**Found by** a review of the documented limits, and reproduced on real processes.

**Symptom.** With `outcome_retention=4s`, two replicas' clocks were ahead for 15 s, and one `GetOutcome` named an unused UUIDv7 from 35 s ahead. After the correction, every new UUIDv7 failed as expired for 35 s.

**Cause.** Reporting an ID as expired raises the shard's permanent minimum past it. Requests used the sweep's cutoff, which overtakes real time during a long clock error.

**Fix.** Requests have their own cutoff. It is also bounded by the leader's *steady clock*: the first wall clock that its process read, advanced by the monotonic clock. No later jump moves it, whichever replica leads.

Letting only the sweep raise the minimum was rejected: on an idle shard, an unused ID of any age could then commit, although the manual says that it has expired.

**Cost.** If the leader's clock was behind when its process started, an unused ID stays usable for that much longer, or until the sweep deletes a later one. It still commits at most once.

**What has no fix.** Clients and nodes that are ahead together look like time passing, so the sweep deletes their outcomes. After the correction, a new ID cannot be told from the retry of a deleted one, and must be refused.
A process that starts with a wrong clock has no evidence against it either.

**Tests.** `TestRetentionIgnoresALookupDuringAClockError` in `internal/tester/scenarios`, and the mutation `request-follows-a-clock-jump`. `TestRetentionAcceptsNewIDsAfterDeletingAnOutcomeFromTheFuture` is expected to fail.
