# Change feeds and continuous backup

## The problem

A cursor over an outbox of rows missed 478 of 3,005 orders, because commits do not become visible in key order. The log is no
substitute: a batch merges deltas, has no transaction IDs, and holds only one shard's part of a transaction.

## Where a transaction is recorded

| Option | Result |
|---|---|
| Each participant records its part, and the reader joins them | Not built. The ID is stored five times, and an addition from an escrow block has no participant. |
| Keep the Raft log for the consumer | Not built. A slow consumer would stop truncation, and a snapshot would leave a gap. |
| The coordinator records all operations with its decision | Chosen. One hook covers two rounds, one round, blocks and holds. Snappy removes the second copy of the ID and the order, so a purchase adds 100 bytes to the 223 of each log. |

A later leader decides an intent without the client's request. Turning one round off while a feed exists would have been one line, but a continuous
backup always has a feed. So the intent carries the operations. One from before the feed lacks them, and so a feed starts 2^20 above the clock: no such intent can commit there.

A large transaction's entry is not staged in chunks, as its values are. While a feed selects it, it makes one log entry of its size.

## Where the records stay

BLOCKS

## Checkpoints

The first design took a cut for each checkpoint. A cut holds answers for a round, so ten a second would set the p99. A consumer an hour behind would also get one batch of an hour.

A feed needs only a serial order, and timestamps are one. So each batch has a resolved timestamp, and every timestamp up to the lowest of them is a checkpoint. Only a restore point must follow
real time, and it takes the rounds of a snapshot read once a second.

| Choice | Alternative | Reason |
|---|---|---|
| A cursor is one timestamp | A position for each shard | It stays short with 334 shards. A sparse index of segments finds the position again. |
| A partition is a set of shards | A hash of the ID | Each byte is read once, and an acknowledgement involves one consumer. There cannot be more partitions than shards. |
| The partition count is fixed | Any count for each read | An acknowledgement that reached one shard then covers its partition. With a changed count, that would be a gap. |
| The creation has two rounds | One | The second stores the same start on all shards. A feed that was half deleted and then created again is thus an error, not a gap. |
| Leaders serve the reads | Followers | Only a leader can advance an idle shard's clock. It answers from applied state, so an idle cluster writes nothing. |
| The Node.js and Python clients call `ReadFeed` | `Subscribe` | Their retries and failover already exist for unary calls. The server caches the reader between calls. |

## Restore

Entries are operations, not rows, so a restore applies them again in timestamp order. An external sort by key does that in bounded memory, for any
shard count, and fails if a guard does. Replaying them through a running cluster was rejected: it would change the versions, and open sockets.

## Measurements

MEASUREMENTS

## What the tests found

The first 30,000 simulations found no defect in the feed. Two weaknesses were in the tests. The mutation `feed-starts-below-earlier-intent` was at first detected only because it made a start of 0.
And `feed-present-ignores-recovery` survived 3,000 seeds and its first scenario: the participants must answer a read before the recovery, and the coordinator after it.
