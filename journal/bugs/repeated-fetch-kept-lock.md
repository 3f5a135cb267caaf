# A transaction that repeated its fetch kept a row locked without limit

**Found by** an independent test of transactions.

**Symptom.** A client polled a sold-out row with `Fetch` every 20 ms. A restock timed out for as long as it did, and exact reads failed.

**Cause.** Each fetch had a lease of its own, and passed the queue because its owner still held the previous lock. Younger waiters revoked only expired fetches.

**Fix.** Once a lease expires while a request waits for one of its keys, the attempt is *overdue* on that shard: any waiter may revoke its other locks and its later ones at once.
The leader remembers that until the attempt has fetched nothing for one lease. The next attempt has a full lease again.

**Rejected.** Inheriting the lease of the previous lock fails for a client that alternates between two keys of one waiter, because it is older and retakes each with a new lease.
One lease for the whole attempt would starve a slow transaction that fetches its hot row last.

**Cost.** An attempt that has lost one lock to a waiter loses the protection of its other locks on that shard too.

**Tests.** `TestRepeatedFetchDelaysAWriterByOneLease` fails without the fix. `TestRerunOfAnOverdueAttemptHasAFullLease` covers the next attempt.
