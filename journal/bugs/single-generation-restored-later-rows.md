# A restore of one generation directory included transactions after `--until`

**Found by:** independent test of the backup tools.

**Symptom.** With `BACKUP/generation-000001` as the backup, a point before that generation's copy was restored from this copy, including the deletion that the operator wanted to undo.

**Cause.** The named directory gets the number 0, so every point seemed to follow its copy.

**Fix.** If the log of that directory starts before its copy, only the points that began after the copy's completion, and are at or above its timestamp, count. The number in the directory's name was not used, since a copy may have another name. Cost: none.

**Test.** `TestSingleGenerationHasOnlyThePointsAfterItsCopy`.
