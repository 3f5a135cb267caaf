# An idle log grew to gigabytes with `erasure_time`

**Found by:** review of the open leads.

**Symptom.** Beside a stopped replica, an idle log had 589 MiB after 38 s with `erasure_time=3s`, and 77 MiB after 120 s with `60s`.

**Cause.** A segment ends after a sixth of `erasure_time`, with about 11 frames. The size of the next followed the size of the files, and so reached 8 MiB, while retention counted only the entries. By calculation that is 48 MiB for each node in each `erasure_time`, up to 23 GiB: harmless at a week, but 54 GiB a day on a host of 48 nodes at an hour. Without `erasure_time`, segments are full.

**Fix.** Retention has an [age limit](stopped-replica-is-not-erased.md). Because a state transfer suspends that, the size of a new segment also follows the bytes that were written. Both runs ended with 5 MiB.

**Test.** `TestSegmentSizeFollowsTheWritesWithMaxSegmentAge`.
