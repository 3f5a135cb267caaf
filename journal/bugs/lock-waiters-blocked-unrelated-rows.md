# The waiters of one row stopped transactions on other rows

**Found by** an independent test of transactions.

**Symptom.** A client abandoned a lock with a lease of 3.2 s. Once 4,000 purchases or five transactions of 1.75 MiB waited for it, a commit on an unrelated row waited too, even on another shard.

**Cause.** A leader admitted nothing while 1,024 transactions waited for locks, or while started ones had 8 MiB, whatever their rows.

**Fix.** Admission counts the keys of the lock waiters. At their limit, a transaction that shares one of those keys waits in a separate queue, and the others start.
Lock waiters, bulk transactions and the rest each have their own limit of bytes. Waiters of many distinct keys still stop admission, at 16,384 transactions or 24 MiB.

**Rejected.** A higher limit, or one that ignores old waiters, only moves the stall to a larger burst. Refusing the excess would fail bursts that are served today.

**Cost.** Started transactions can have 40 MiB instead of 8 MiB. Above 512 lock waiters, each further one has its keys hashed.

**Open.** Bulk transactions that wait for a lock still delay other bulk transactions of their coordinator, for up to the lease. A waiter keeps its request in memory, and five of 1.75 MiB fill the 8 MiB.
Giving them the lock waiters' class is no small change: the class also selects the bulk pacer's accounting, and the queue of contended transactions bypasses the bulk limits.
They would also take the bytes of small waiters. `TestLargeWaitersDoNotDelayOtherLargeTransactions` is an expected failure.

**Test.** `TestWaitersOfOneRowDoNotDelayOtherRows`: the unrelated commit takes 2.8 s without the fix.
