# Continuing after a loss of commits

## Problem

`force-rejoin` and `replace-host --accept-data-loss` let a shard continue from a replica that may lack commits. The shard then behaved as if those
had never happened, but other shards, clients, feeds and the absent replica had seen them. Terms, attempt IDs, timestamps, versions and feed positions were used twice.

## Design

The high 26 bits of a Raft term number the shard's *history*. It is 0 until a loss. The next one is the Unix time in minutes, or one above the known one if that is higher.
The time orders two histories even if no running replica knows the first.

| A history begins when | Where |
|---|---|
| The operator overrides a wait | `OverrideRejoin` |
| A replica starts with a higher history in its cluster file | `replace-host --accept-data-loss` writes it, unless a peer is known to have every commit |
| A replica that lost data completes a handshake with another such replica | `completeHandshakeIfProven`, now [only with an operator's consent](consent-to-a-loss.md) |

A replica that hears of a later history moves to its first term. Everything else follows from the term.

| Could be reused | Rule |
|---|---|
| Terms, attempt IDs, read tokens | They are higher, so other shards and clients accept the leader, and a coordinator aborts the abandoned attempts. |
| Abandoned entries | A follower's acknowledgement carries the entry's term. If the leader lacks that entry, the follower moves its files to `corrupt/` and starts empty. Raft replaces uncommitted entries as usual, so a peer that lost nothing keeps its files. |
| A confirmed exclusion | A new history revokes it. |
| Timestamps | The first batch moves the clock to the Unix time in milliseconds times 2^20, or [by the number of the history](bugs/wrong-clock-repeated-timestamps.md) if the wall clock is behind. |
| Versions of counters | An addition changes only the delta count. A counter from an earlier history continues with the history in the high 32 bits of that count. |
| Feed positions | The first batch expires every feed. A continuous backup then takes a new full copy. |

**The history is also stored outside the data directory.** Let A override an exclusion, commit with C, and lose its disk. B returns with its confirmed exclusion.
No message or data directory of A and B shows the override, so no rule of the protocol can help. Each node therefore writes `history-CLUSTER-SHARD` beside its cluster file before its first
message of a history, and the commands add it to `histories` in the operator's `cluster.yaml`. A machine that has lost both files [waits for both peers](bugs/reinstalled-machine-forgot-override.md).

## Rejected options

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Add a constant to the term | Two overrides that do not know of each other reach the same terms, and no layer can tell that a loss has happened. |
| Discard every peer that was absent | Most overrides lose nothing, and the peer's disk may be the second copy. |
| Let a feed continue if its cursor precedes the loss | The cursor would need the history, and other shards may have applied parts of the lost transactions. |

## Cost

- Every feed expires, even if nothing was lost, since no replica can know that.
- Terms are then about 2 × 10^15, and timestamps about 2^61, on all shards. Each takes 8 or 9 bytes as a varint.
- `replace-host` needs `--accept-data-loss` beside a rebooted peer, unless the other peer has every commit.
- 2^26 elections in one history would begin another.

## Evidence

`simcluster.RunAcceptedLoss` draws the loss, the override, a further lost disk and the return of the absent replica. `TestRandomAcceptedLosses` runs it on one Raft group; 2,000 seeds
passed, and it runs 100 by default. The `TestAcceptedLoss` scenarios run it with transactions. The monitor fails any other simulation that begins a history.
`puckett simulate` runs it from seed 10^19 on, but only before the workload, because its checker rejects every lost commit; 3,000 of those seeds passed. All mutations in `loss_mutations.go` are detected.

`TestSeedsPassWithAnAcceptedLossDuringTheWorkload` runs the random workload through the loss, and requires that its IDs resolve and its locks end. A second workload, on other keys, starts when the shard resumes, and must pass the checker.
In 35 of 2,000 seeds, the absent replica discarded its files before the further lost disk had caught up. That began another history, although the third replica had every commit, until a [loss bound](consent-to-a-loss.md) proved that.
`-custom-runs N` sets the number of seeds.

## Current behaviour in brief

For `replace-host`, a peer does not count if it is empty, is known to be rolled back, or had not caught up. One that has rebooted since the old machine died may have an older disk.
