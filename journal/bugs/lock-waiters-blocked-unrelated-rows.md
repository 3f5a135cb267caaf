# The waiters of one row stopped transactions on other rows

**Found by** an independent test of transactions.

**Symptom.** A client abandoned a lock with a lease of 3.2 s. Once 4,000 purchases or five transactions of 1.75 MiB waited for it, a commit on an unrelated row waited too, even on another shard.

**Cause.** A leader admitted nothing while 1,024 transactions waited for locks, or while started ones had 8 MiB, whatever their rows.

**Fix.** Admission counts the keys of the lock waiters. At their limit, a transaction that shares one of those keys waits in a separate queue, and the others start.
Lock waiters, bulk transactions and the rest each have their own limit of bytes. Waiters of many distinct keys still stop admission, at 16,384 transactions or 24 MiB.

**Rejected.** A higher limit, or one that ignores old waiters, only moves the stall to a larger burst. Refusing the excess would fail bursts that are served today.

**Other keys of a waiter.** At first all keys of a waiter counted, so 3,000 buyers of one locked seat row delayed another train of their route by 2.2 s. A blocked vote now names its key, and only that counts: 5 ms on real processes.

**Bulk waiters.** Five of 1.75 MiB filled the 8 MiB of bulk transactions, and one filled the pacer's 128 KiB. Up to 12 MiB of waiters now count only against transactions that need a blocking key, which have their own queue.
The waiters of one row thus have the same limits as before. An unrelated large commit took 133 ms instead of 2.3 s on real processes.

**Cost.** Started transactions can have 52 MiB instead of 8 MiB. In protocol 5, a blocked vote has a key.

**Test.** `TestWaitersOfOneRowDoNotDelayOtherRows` and `TestLargeWaitersDoNotDelayOtherLargeTransactions`.
