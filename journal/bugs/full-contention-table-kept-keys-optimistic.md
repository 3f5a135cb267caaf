# A full table of contended keys kept every other key from turning hot

**Found by** the independent test of limits.

**Symptom.** Beside 20,000 counters with a few overlapping additions a second, a counter that 1,000 calls rewrote at once stayed optimistic. They took about 3,000 attempts instead of 2,000.

**Cause.** A leader keeps the scores of 16,384 keys, and ignored every further one. One overlapping addition a second kept a key in that table.

**Fix.** A new key replaces the lowest score among four entries, which are sampled in rotation. So it stays for at least the next 4,096 new keys, and after that for as long as a neighbour has a lower score.

**Rejected.** Replacing only a score below the new key's first event: a key with thousands of overlapping additions would never enter, because each counts an eighth.

**Cost.** Four reads of a score for each event on an unlisted key, while the table is full.

**Test.** `TestKeyTurnsHotBesideAFullTableOfSlightlyContendedKeys`, which replaces the test of the known issue.
