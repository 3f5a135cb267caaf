# A restore point could be much older than its time

**Found by:** independent test of the backup tools.

**Symptom.** The follower was paused between the barrier of a point and its end. `restore --until` of the time that `--verify` named as the end of the gap lacked every commit of the gap.

**Cause.** A point has the commits before `Start`, but selection and gaps used only `End`, and nothing limited the difference.

**Fix.** A gap is now measured from the `Start` of one point to the `End` of the next, and no time selects a point that is itself longer than 3 s. The follower still writes such a point, because it is the newest state for a restore without `--until`; dropping it would leave a slow cluster without any. Only the reader changed, so existing backups benefit. Cost: where a point takes more than 1.5 s, `--until` needs the exact time of one, which the error names.

**Test.** `TestNoTimeSelectsAProlongedPoint`, `TestGapStartsAtTheStartOfAPoint`.
