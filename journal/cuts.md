# Cuts

The [timestamp barrier](barrier.md) has since replaced the withheld answers with deferred decisions.

## The defect

A backup was the rows at one timestamp S. Timestamps order conflicting transactions, but not others. Shards passed S one by one, so a
client could commit above S on a fast shard, receive the answer, and then commit below S on a slow one: the backup had 100 and 102
without 101. The tester sent its highest timestamp as `min_timestamp`, which pushed the slow shard past S and hid this.

## Options

| Option | Result |
|---|---|
| Every client sends its highest timestamp | Repairs one client's order only. Two clients that talk to each other still see a gap. |
| Stop admission until all shards have passed S | Correct, but the pause is a whole round plus a whole commit. |
| Hold the answers above S until all shards have passed S | Chosen. Transactions keep running, and the hold overlaps their own commit. |
| Replicate the armed state, so that a new leader keeps holding | Rejected. A new leader would hold purchases for a client that may be gone. |

The decision to keep or abandon a cut needs no record of its own. A leader that sent an answer early forgets the cut, and a new leader
never knew it, so both refuse the capture. A capture is a log record, which proves that its leader led throughout.

The hold lasts at most three times the duration of the first round, between 100 ms and 1 s. A fixed 100 ms could never complete across
an 80 ms round trip. On a machine at a load average of 90 to 220, backups of 144 nodes still needed 5 to 18 attempts, so each failed
attempt now lengthens the next hold, and a capture waits through a coordinator's short silence instead of giving up.

Two relatives turned up while writing the invariant down. A vote that reports a duplicate did not advance the coordinator's clock, so
that answer could pass the hold. And a scan page is answered after its batch, so it needs the clock of the moment it reads.

## Reading a cut

The old leader preserved every overwritten row for the whole backup, and visited all of them for each page: quadratic, bounded by
256 MiB, and lost with the leader. Now rows are preserved only until the branches that voted at or below S are decided, typically one
commit. They are then logged, and every replica opens a view of its store at that log position. A page is a merge of the view with
that small sorted list. Followers serve the pages, so a backup survives leader changes and costs the leader nothing.

Rejected: having followers preserve their own old values, which makes them read the disk, and fails when a batch merges deltas from
both sides of the cut.

A view is a Pebble iterator and a copy of the two write buffers. Copying 32 MiB at once stalls the loop for about 30 ms (the figure of
the digest, which does that), so the copy runs in steps of 256 KiB, and a write saves the old bytes of a record that is not yet copied.

## Client timestamps

A read's second round must advance each shard to the read's timestamp, so the server cannot simply ignore a client's value. The old cap
of 2^62 let any client pin the clock there. Options:

| Option | Problem |
|---|---|
| A fixed step per request | Large enough for real skew, it overflows within hours. Small, it refuses honest reads of an idle shard. |
| Confirm every larger value with the other shards | Parks requests, and adds a round trip to honest reads. |
| A budget of 2^40, refilled at 2^24 a second | Chosen. Past it the request fails by name, and the leader pings its peers, whose pongs carry their clocks. |

The ping matters for released data, in which one shard may already be at 2^62.
