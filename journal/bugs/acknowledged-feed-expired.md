# A feed expired although its consumer acknowledged every transaction

**Found by:** independent test of the backup tools.

**Symptom.** A feed with `--max-bytes 100000` expired after 160 commits of 1 KB, each of them acknowledged, while another feed's consumer was stopped.

**Cause.** The backlog was counted in whole segments. A stopped consumer makes them 256 KiB long, acknowledged entries included.

**Fix.** The first segment is counted chunk by chunk while it is in memory, which covers backlogs up to 4 MiB. Beyond that, the limit ignores this segment, so a feed expires up to 256 KiB late instead of early, and the status reports the upper bound. Shorter segments were rejected, because every checkpoint stores their list. Cost: a leader parses at most one segment for each check, and only for a feed within one segment of its limit.

**Test.** `TestAcknowledgedEntriesOfASegmentDoNotExpireAFeed`.
