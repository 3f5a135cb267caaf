# A replica was excluded repeatedly after its disk had recovered

**Found by** the simulator's check of progress with a failed minority, in 9 of 6,000 seeds.

**Cause.** A replica reports a sync latency of 1 s for 5 s after a stall, and its peers took that for 1 s of silence. With an `exclusion_timeout` of at most 1 s, they excluded and readmitted it about ten times a second.
If another replica failed during one of those exclusions, the shard waited for it.

**Fix.** Only a latency above 1 s, which a sync in progress alone can cause, counts as silence.

**Test.** `TestStalledDiskCausesNoExclusionOnceItHasRecovered`.
