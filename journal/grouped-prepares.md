# Grouped prepares

The participant is in `txn/commit/group*.go` and `lock/*reservation.go`, and the coordinator in `txn/commit/member_*.go`. Paths are below `internal/core`.

## Problem

A purchase has 3.3 participants, and each of them builds a branch of 584 bytes, a lock request, a hash table entry, a record, a vote and a decision for what is nearly always one addition that fits.
A first prototype let the coordinator send all additions for one shard as a group. It cut the participant's share of a purchase from 3.8 to 0.9 us, but it had no recovery, other locks did not see its
reservations, a group had one commit timestamp, and one blocked member kept the units of all others.

## Who forms a group

| | The coordinator, in one flush | The participant, in one batch (chosen) |
|---|---|---|
| A duplicate | Must be recognized, also after the group has ended and under the next leader. Otherwise one ID has two sets of members and selections. | Becomes another member with another address, which the coordinator aborts. |
| A prepare that does not fit | Is declined after a batch, and sent again: another round for each rejection and wait | Becomes an ordinary branch at once |
| State at the coordinator | An object for each group, with its own resends and queries | An address in each voter |
| Size without epochs | About 1.5 members | All of a batch |
| An abort before the vote | Can name the member | Waits for the vote |

I first designed the left column, and every hard rule in it was about duplicates. The right column has none of them.

Both were built without their failure handling, and measured with `BenchmarkPurchase` under Cachegrind, as [the state machines](attempt-state-machine.md#evidence) were. The figures are instructions for a purchase.

| Leaders wake and propose every | ac32cf6 | With coordinator's groups | c698429 | With participant's groups |
|---|--:|--:|--:|--:|
| 2 ms and 6 ms | 24,524 | 18,534 | 26,072 | 19,152 |
| 10 ms and 10 ms | | 17,712 | 25,653 | 19,448 |

Each saves 6,000 to 7,000 instructions, and about 30 of 140 misses of the L1 cache. I had expected the gain to need large groups. It hardly depends on their size, so it comes from the branch that is not built,
and groups need not wait for epochs. The benchmark has no followers, network or disk, and no prototype had columns for its records. With the participant's groups, 184 logged bytes became 190, and at 10 ms 175 became 164.

## Protocol

A *member* is a prepare that its participant has granted without a branch. A *group* is up to 64 members from one coordinator's term in one batch.
A member's *address* is the timestamp of its group's vote, and its index in the group.

1. The coordinator sends a prepare that may become a member in a list with the others of that iteration. Each element has all that an ordinary prepare has.
2. The participant reserves the units and adds the member to the coordinator's open group. If it cannot do so at once, it builds an ordinary branch from the same bytes.
3. When the group is full or the batch is sealed, the group takes one timestamp and gets one record. Once that is durable, one vote lists the members' attempts and selections.
4. The coordinator counts the first final vote of each participant, and keeps its address and selection in the voter.
5. Its batch has one record with the address and commit timestamp of every member that it commits. Once that is durable, each participant receives its part.
6. The participant applies each member at its own timestamp. The same batch forgets the group's record, or logs which members remain. It then acknowledges the delivery.

A prepare may become a member if it is the first one of a first attempt with `PurposeCommit`, no reads and no `allowsIntent`, is not for the ID's shard, and has only operations from the [table below](#operations).
It is granted if each row is in memory, has no advisory lock, no holder or waiter of another mode, no waiter for units and no scarcity in its direction, and has the units in every outcome.

### Rules

The model has a mutation for each name in the last column.

| Topic | Rule | Mutations |
|---|---|---|
| Recovery | A vote follows its batch. A new leader restores the remaining members with their logged selections before it serves, and repeats their votes. | `vote-before-group-is-durable`, `new-leader-forgets-groups`, `new-leader-selects-again`, `restored-group-is-silent` |
| Addresses | No address that was sent is used again, because every later leader's clock is above a durable timestamp. Commits and aborts name an address, never only an attempt, and so does the decision record. | `group-is-named-by-its-record-index`, `commit-names-only-the-attempt`, `abort-names-only-the-attempt`, `decision-record-omits-addresses` |
| Duplicates | An attempt may have several members and a branch on one shard. One is counted, with its own selection, and the others are aborted. A late branch is still recognized by its vote's timestamp. | `surplus-member-is-ignored`, `later-vote-replaces-selection`, `late-branch-is-committed` |
| Resends and queries | The coordinator repeats a prepare as an ordinary one, so resends add at most one holder. A participant asks by repeating its vote, which the next table answers. | `repeated-vote-is-aborted`, `vote-aborts-unlogged-commit`, `deposed-leader-presumes-abort` |
| Partial decisions | Each member is decided and delivered by itself. Its rows and its removal from the group's record are in one batch. | `commit-waits-for-the-group`, `commit-ends-the-group`, `partial-decision-is-not-logged` |
| Retention | A commit is sent once it is durable. Its record stays until every delivery of its batch is acknowledged, after a batch of that participant. | `commit-before-decision-is-durable`, `acknowledgement-before-batch`, `first-acknowledgement-ends-retention`, `acknowledgement-covers-the-group` |
| Other locks | A reservation is a delta holder to every other request. It causes waits, and never a rejection. | `exclusive-lock-ignores-members`, `branch-ignores-members`, `reserved-units-cause-rejection` |
| Timestamps | A group takes its timestamp after its last member, so that is above every write that a member follows. A cut waits for the groups at or below its timestamp, and an open group will be above it. | `vote-timestamp-precedes-members`, `group-has-one-commit-timestamp`, `cut-ignores-members` |

| The coordinator has, for a member in a vote | It |
|---|---|
| An attempt of a later term | Ignores it |
| A running attempt that waits for this shard | Counts it |
| A running attempt that has counted this address | Does nothing, or wounds the attempt if the vote asks for that |
| An unacknowledged commit of this address | Repeats the delivery if it is durable, and otherwise does nothing |
| Anything else | Aborts the address |

These rules are outside the model, and have scenarios and mutations of their own:

- **Wounds.** A member has no age, so every waiter wounds it, as it does a restored branch. A wound aborts only an attempt that waits, and its next attempt has branches. So the oldest request still progresses.
- **Doubt.** All members of a group have one coordinator. The sweep marks them together, and each counts in its entry's `inDoubtCount`.
- **Aborts are not durable at once.** The abort of a member sets `lastAbortBatch`, or a deposed leader could answer a barrier read without a commit.
- **Scans and barrier reads** wait for single members, not for groups, or one blocked member would delay the readers of other rows.
- **Memory.** A group's record counts in the `branchBudget`. A prepare beyond it becomes a branch, which is refused as today.

### Operations

| Operation | A member if | Its reservation |
|---|---|---|
| `add`, also as a reversal | The counter exists, the additions to it have one sign, and a reversal's guard holds | The entry and the delta, for each addition |
| `add` with `result_min` or `result_max` | Never. An undecided condition also lowers the headroom that members may take. | |
| `claim_bits` | The candidates up to the chosen one are in memory, and it has units that are free in every outcome | The entry and the exact units |
| `release_bits` | Its bits are set, nobody has reserved them, and the member has no claim, whose search would have to see them | The same |
| `add_first` | The first key fits. A skipped key needs a condition, and so a branch. | As for `add` |

A selection is made once, when the member is granted, and is in the group's record and in its vote. The coordinator copies that of the counted vote into the outcome, the feed and the hold's reversal, before it asks the `DecisionGate`.
The commit names only the address, so the participant writes exactly that selection. A duplicate selects other units, which its abort frees. `no_candidate` always comes from a branch.
Members and branches share the entry's set of reserved bits, and the function that selects.

## The model

`go run ./internal/tester/groupmodel` searches all states of nine scenarios in about a minute, and `go test` those of the first five. It has a coordinator and two participants, each with a memory that is ahead of its log.
Every message can be lost, reordered, and delivered again at any time. Only the duplicates of prepares and the leader changes are bounded. Each attempt claims one unit, so an addition is the case in which nobody looks at the selection.

| Scenario | Attempts | Also | States |
|---|--:|---|--:|
| `recovery` | 2 | A leader change | 27,964 |
| `duplicates` | 1 | Two duplicates, branches, a leader change | 183,633 |
| `partial-decisions` | 2 | A second participant | 21,779 |
| `last-unit` | 2 | One unit, a duplicate, branches | 8,675 |
| `timestamps` | 2 | A cut, an exclusive lock | 381,484 |
| `two-participants` | 2 | A duplicate, a leader change | 5,411,855 |
| `two-leader-changes` | 2 | A duplicate, branches | 6,104,522 |
| `three-members` | 3 | Two units, a leader change | 1,096,005 |
| `cut-with-faults` | 2 | An exclusive lock, a leader change | 3,990,677 |

No state loses, repeats or invents a commit, sells a unit twice, has another selection in the row than in the outcome, rejects falsely, or has a wrong read or cut.
From every state the retries alone end all holders and records, and free the units of finished attempts while the other participant is unreachable. All 27 mutations are detected, and `-traces` prints their schedules.

The model has no deferral at a barrier, hold, second coordinator, accepted loss or member with several keys, and a deposed leader only answers votes.

## From the model to the store

| Model | Store |
|---|---|
| 20 mutations | Have the same names. |
| `group-is-named-by-its-record-index`, `decision-record-omits-addresses`, `new-leader-selects-again` | Are `group-reuses-an-address`, `new-leader-forgets-member-commits` and `restored-vote-omits-selection`. |
| `late-branch-is-committed`, `acknowledgement-before-batch`, `first-acknowledgement-ends-retention`, `reserved-units-cause-rejection` | Are in code that members share with branches, and have its mutations: `apply-repeated-prepare`, `acknowledge-decision-at-once`, `forget-decisions-at-first-acknowledgement` and `sold-out-for-reserved-units`. |

The store has 38 mutations of groups, each with a scripted test. The model missed one rule: a repeated vote must not count as a reply in the failure detector, or a one-way partition would never be detected. So it has a kind of its own.

Nearly all scenarios ran with `commit_rounds=1`, and seven eighths of the simulator's seeds with that or with escrow blocks, so the default path had little coverage. Each such scenario now also runs with the default, and half of the seeds do.
The random workload is so contended that it had only 5 members in a run. Sequences of additions that fit doubled that.

Later the default became the path of every scenario that needs no intent, and of two thirds of the seeds. Waves of additions with one coordinator brought a run to 30 members, in groups of up to 64. Neither found a defect in groups.

## What each change gained

32 cores, 48 shards, three replicas, real syncs and a passing checker. Each variant ran three times for 10 s, in turn with the other, at commit 8b5ac26d, which has epochs. The PGO profile predated groups.
The host stole at most 0.12 cores, except for 0.25 in the run that collapsed.

| 400,000 purchases a second | Nodes' us a purchase | Of which leaders | p50 ms | p99 ms |
|---|---|---|---|---|
| `crush` without groups | 56.0, 55.7, 54.4 | 34.7, 36.1, 35.4 | 58, 44, 36 | 205, 143, 86 |
| `crush` with groups | 50.0, 53.3, 52.4 | 31.8, 33.3, 33.0 | 29, 36, 33 | 48, 77, 65 |
| One stock row and one route counter, with escrow blocks | 57.6, 48.4, 48.3 | 32.7, 30.5, 30.4 | 140, 26, 26 | 5,000 (2.4% unanswered), 49, 65 |
| The same with groups | 45.6, 46.5, 46.2 | 28.8, 29.4, 29.2 | 28, 28, 29 | 39, 40, 47 |

So groups save about 3 us by themselves, as the first prototype did, and the failure handling cost nothing that shows. The p99 falls more, because the machine is close to saturation.
They replace [escrow blocks](escrow-blocks.md), whose last commit is b62b630d. One leader's limit above 400,000 was not measured. Blocks had none, so a cluster that needs millions of additions a second to one counter has lost something.

`BenchmarkPurchase` under Cachegrind, without PGO, as the difference of two lengths above its set-up: 67,700 instructions at ac32cf6, 71,200 before groups, and 47,900 with them. These are not comparable with the first table.
The flags and `applyRecord`, which the restructuring had made slower, matter less with one header for each attempt and one record for each group. A fast path for plain additions took `AppendOperation` from 1,198 to 730.
Assigned seats and commit times came in between, so the total is now 49,500. The columns of the new records and the claims as members were not measured by themselves.

| Workload | Granted prepares that are members |
|---|--:|
| `crush`, with 30M wallets | 100% |
| `sold-out-crush` at a tenth of its rate | 98% |
| `release-day` at half | 97% |
| `full-release` at a quarter | 83% |
| `checkout-crush` | 76% |

All but the first had 12 shards and 2M wallets. A confirmation needs a branch for its hold's rows, which explains the share of `checkout-crush`. A rejection still builds a branch, and is not counted here.

## What remains

`perf` on 12 shards at 60,000 a second and a busy machine, in us a purchase on all nodes: applying 8.3, of which 7.6 in the store; the inbox 7.1; the start of a transaction 6.5; decompression 3.1; compression 2.9; sealing 1.4.
The profile is flat. Its largest single item is the wait for prefetched memory, 4.4 us.

| Idea | Why it was not built |
|---|---|
| A smaller `lock.Entry` (424 bytes) and `transaction` (1,104) | Each entry is loaded three times with a cold cache. By calculation, four lines in place of seven save 0.5 us. This is the next step. |
| One hash for each key, in place of one for the shard, the lock table and the store | About 1% of the instructions |
| A member after its row is read from the disk | The branch exists by then, and the read costs more than its record and vote. |
| A rejection without a branch | The conversion to a branch was 2.4% of a leader in `sold-out-crush`. |

My wrong guess was that the commit path would remain the largest cost after groups. It is a third of a leader, and the target of 30 us cannot be reached there alone.

## Limits

- An attempt that aborts keeps a member's units until its vote has arrived, up to a round longer than with a branch. Scarce counters have no members, so this matters only while a counter becomes scarce.
- A lost vote leaves a member beside the branch of the resend, and that branch may wait for the member's units. The participant's sweep repeats the vote, which ends the wait.
- Wounds and readers scan all groups, which is cheap at a thousand members. If many keys have waiters at once, that needs an index from entries to members.

## Current behaviour in brief

Most prepares are additions or claims that fit. A participant grants such a prepare as a *member*, which has only reservations. To every other request those are additions in progress.
The members of one coordinator in one batch are a *group*, with one record and one vote. A coordinator's batch has one record for all the members that it commits, each at its own timestamp.
