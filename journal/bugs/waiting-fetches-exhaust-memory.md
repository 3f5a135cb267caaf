# Waiting fetches exhausted the memory of a leader

**Found by** an independent stress test.

**Symptom.** Fetches of 3.5 MiB behind one locked counter ended the leader with an out-of-memory error.

**Cause.** A fetch copies its rows into the lock table before it waits, and only the number of fetches was limited.

**Fix and cost.** Waiting fetches above 1 KiB share 32 MiB. Beyond that, the youngest releases its rows and is refused as `unavailable`, which the session retries with the same priority. A fetch that is granted at once needs no budget, and leases end the locks that others wait for, so there is no deadlock. A row counts once for each fetch. Granted fetches are still limited only by their lease and the read pacer.

**Test.** `TestLeaderLimitsBytesOfWaitingFetches`.
