# A reverse scan was refused for a row outside its page

**Found by** the independent check of recorded histories.

**Symptom.** A reverse scan of the 10 highest of 1,000 rows was refused as `in_doubt` while a transaction on the lowest row was in doubt.

**Cause.** A forward page was shortened to end before a writer in doubt, but a reverse page was refused.

**Fix.** `ExcludeInDoubtWriters` shortens the range in either direction. A reverse scan returns the rows above the highest key in doubt, and is refused there. Clients already handled such pages.

**Tests.** `TestRangeScanMergesShardsUpToTheNearestInDoubtRow`. `TestRangeScanAtAnInDoubtWriter` required no rows before the refusal, and now requires exactly those above the writer.
