# Commit protocol: a speculative leader over a physical log

## Problem

At 250,000 purchases a second the whole machine has 128 us of CPU per purchase, and a model of the
messages and syncs alone spends 64 to 100 of them. A purchase touches 4.4 shards on average, and each
has three replicas, so anything that every replica does per participant is paid 13 times.

## Options

| option | per follower | why it was or was not taken |
|---|---|---|
| Log commands, and run the lock table on every replica | parse, lock, read the row, add, unlock | Followers would read the disk for every cold wallet (10 us untuned), and a panic during apply stops all three. Not built. |
| Log deltas, merge them in the store | merge operator, no read | Moves the cost to reads and compaction, and bounds need the base value anyway. Not built. |
| **Log whole rows and opaque records** | one blind put per row and batch, one map insert and delete per record | Chosen. The leader has the row in memory anyway, and all deltas of a batch to one row become one record. |

## The one rule

The leader runs ahead of its log. Every answer that depends on its state is appended to the open batch
and sent when that batch is applied. The starting design has three separate rules (evaluate reads
first, acknowledge only after a later entry, vote after a majority), and this one mechanism is all of
them. It also makes an early release safe: the coordinator frees its own locks when it *proposes* a
decision, because whatever depends on that is in the same or a later entry of the same term. A
single-shard transaction therefore holds no lock across a sync.

The price is that an unconfirmed read can see a row whose entry never commits, and that another leader
can later give the same (timestamp, delta count) to a different value. Read tokens therefore carry the
leader term for all rows, not only absent ones. A failover aborts the `Transact` attempts in flight on
that shard.

## Departures from the starting design

- **No (term, index) in votes.** A late copy of a prepare can be granted only after the original was
  released. If a commit released it, the clock is at least the commit timestamp, so the copy's vote is
  above it. `vote > decision timestamp` identifies every such copy and costs no bytes.
- **Any coordinator may reject.** The design reruns a rejected request at the ID's shard. Here the
  outcome row is an ordinary prepared lock, and the decision carries the row's value. It removes a
  rerun and a message kind.
- **A rejected `Transact` is prepared like a commit.** Its reads and its failed guard must hold at one
  instant, so the failing key stays locked until a decision with a timestamp arrives. The lock is lowered to shared,
  because the rejected request writes only its outcome row.
- **Deletes are counted per key hash, not per slot.** All keys with one tag share a slot, so a stream of
  deletes under one tag would have starved every read of an absent row there.
- **Acknowledgements and forget records do not start a sync.** They ride in the next batch, or wait
  20 ms, so a lone request never queues behind the clean-up of the previous one.
- **Failure detection follows the measured round trip.** With a fixed 100 ms, a cluster with a 200 ms round trip refused 55% of
  its purchases for ever: every probe timed out before its answer. Pings now carry their send time.

## A wrong guess: reads that never block writers

Backups read each row as of a timestamp from saved earlier values, with no locks. The same trick looked
right for `Read`: wait for the writers pending on arrival, pick T above all clocks, return the rows as
of T. It is serializable but not strictly. Let W1 on shard A get timestamp 1000 and complete, then W2 on
shard B get 800, both between the two rounds of a read with T = 900. The read sees W2 without W1. The
tester's `min_timestamp` would have hidden this, since it forces W2 above W1. `Read` keeps its locks.
