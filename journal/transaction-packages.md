# Packages of the transaction layer

## The problem

`internal/core/txn` had 52 files and 8,567 lines in one namespace, and 158 of its 340 dependencies between files pointed upward.
[layout.md](layout.md) had divided the leader into components, but nothing kept them apart. Each later feature added methods to `transaction` and a
pointer to whatever it needed. The batch log contained the feeds, the feeds pointed to the coordinator, and the coordinator to the log.
Nobody could read two-phase commit without holds, feeds, barriers and escrow blocks.

## The design

There are 13 packages, and `txn` itself keeps the engine and the wiring. Six are below `commit` and six above it. A feature calls `commit.Manager` directly.
The calls in the other direction are these interfaces:

| Interface | Implemented by | What it replaced |
|---|---|---|
| `commit.AdvisoryLocks` | `read` | Uses of the reader's map of fetches and its grouper |
| `commit.DecisionGate` | `barrier` | A table that inspected transactions and moved their admission tickets |
| `commit.WriteObserver` | `barrier`, `cut` | One interface and one direct pointer |
| `commit.DecisionRecorder`, `batchlog.Trailer` | `feed` | The feed log as a field of the batch log |
| `commit.Holds`, `commit.Expansion` | `hold` | Methods of `transaction` that rewrote its operations and restarted its attempts |
| `commit.Escrow`, `commit.EscrowPolicy` | `escrow` | Pointers from transactions and recoveries to blocks |
| `admission.Candidate` | `commit` | Queues of `*transaction` |

`transaction`, `branch`, the batch and every table are private or have only private fields. Exported fields remain in plain data, such as a vote or a record, and in
`env.Environment`, which has the role, the time and the counters.

Three cycles needed a change of ownership, not only an interface:

- A batch carried the admission tickets of its decisions and the feeds' resolved timestamp. Admission and the feeds now each keep a queue in batch order.
- A charge pointed to its escrow block. It now has the block's attempt ID, as it always had in an intent record, so there is one type for both. The lookup scans the
  blocks from one shard, of which there are at most 32.
- The replicated state applied every kind of record. It now stops at a record of a cut or feed and returns its kind.

## Options that were not built

These were judged by reading, not measured.

| Option | Why not |
|---|---|
| Move the files, and export what the others use | The compiler refuses the cycles, and what remained would be no boundary. |
| Separate packages for the coordinator and the participant | A recovery holds its locks as a branch, and the inbox prefetches both kinds of object together. The interface between them would be most of both. |
| One list of observers for all features | The features do not only observe. They defer a decision, replace a vote or restart an attempt, each at another step. |
| A callback for each record when a batch is applied | The reader would escape to the heap, and followers would pay a call for every row. |

The interfaces take a `DecisionResult` by value, and a vote as its fields, because a pointer that passes through an interface escapes to the heap.

## The cost

Instructions for one purchase in `BenchmarkPurchase`, built with `-pgo=off`. The machine had no hardware counters, so these are from cachegrind:
the difference between 340,000 and 140,000 purchases, with `GOGC=off GOMAXPROCS=1 GODEBUG=asyncpreemptoff=1`.

| | Commit | Instructions | Allocated bytes | Logged bytes |
|---|---|--:|--:|--:|
| Before | 3d90da8 | 49,819 | 750 | 225.4 |
| After | d0ba198 | 50,285 (+0.9%) | 750 | 225.4 |

## Evidence that the behaviour is the same

The simulator's trace hash covers every message and its time. At first some seeds differed in the hash, although every line of the eight traces that I compared was equal.
The records of open cuts now follow the other records in a checkpoint's metadata, and a state transfer sends those bytes. With that one change applied
to the old commit, seeds 1 to 300 gave identical traces and hashes.

## What I had overlooked

A profile names functions by package. After the move, `default.pgo` matched nothing in `txn` or `session`, and the build did not warn.
It must be recorded again after any such move.

The mutations are text replacements, and their test only parses the result. Two that applied no longer compiled, which only a build showed.

## Three weak checks

A run of all 200 mutations after the split detected 198. A mutation that I added for the hold timer survived too. None of the three was a defect of the store.

| Mutation | Why it survived | Fix |
|---|---|---|
| `barrier-read-defers-no-decision` | It ran only the simulator, and 3,000 seeds missed it. | It also runs the scenarios, five of which fail. |
| `feed-present-ignores-recovery` | A new leader's clock skips 2^16 timestamps, which put it above the scenario's commit. | The commit is 2^17 above the clocks. |
| `pause-shortens-hold` | The scenario's pause caused an election, so another leader committed the hold. | A longer election timeout, and an assertion that the leader stays. |
