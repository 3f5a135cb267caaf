# The release check

**Problem.** The tests of earlier formats use stored fixtures, and CI repeats the same 2,000 simulations. Neither shows that the real earlier releases can be upgraded, or what unused seeds find.
The scripts of this check need the binaries of all releases, so they are not in the repository. All runs shared 32 cores with other work, at load averages of 100 to 1,000.

## Upgrades

The releases 800296e, 242fc60, 540ed0f and ac32cf6 (formats 1 to 4) were built from their commits. One case does this on three shards:

1. The earlier release stores rows of every kind, an import, holds in each state, a feed and aborted IDs. It then takes orders, a single backup and a continuous one, as far as it has those features.
   The IDs are UUIDs of versions 4 and 7, each in lower, upper and mixed case as three transactions, and eight other forms.
2. It stops cleanly, or is killed under load with or without its restart markers. Before a kill, one shard loses its inbound messages, which left up to 546 prepare records and about 550 unanswered IDs.
3. The new build follows the changelog: the start, the same `backup --follow`, in some cases the adoption by agents, and `cluster finalize`. It then goes to five shards and to two, under load.
4. It restores both earlier backups, and the continuous one that it has continued. It reshards one of those clusters too.

After each step, every row must equal a model of the committed orders. Every ID is then sent again and must keep its status and timestamp, the rows are compared again, and the feed must have each commit once, from the earlier release's cursor.

| Cases | Result |
|---|---|
| Each release after each kind of stop, four of the twelve with agents and four with TLS. Formats 2 to 4 each had a kill with escrow blocks in use. | Pass |
| One cluster through all four releases, with a kill in each | Pass |
| After `add-hosts`, in the middle of it, after `replace-host`, after `force-rejoin`, with an open snapshot, with lagging or excluded replicas, and with a dead host that is replaced afterwards | Pass |
| 1.3 million rows from the testers of formats 1 and 4: the exports after a kill and the upgrade, after a state transfer and after a restore. For format 4 also after going from 2 shards to 3 and to 1. | Equal |
| As a control, the mutations `ignore-recorded-outcome` and `outbox-omits-outcomes` | Both fail |

A rolling `cluster restart` with the new build stops no earlier node, `reshard` before `finalize` names that command, and the earlier releases refuse upgraded data.
The upgrades needed no fix. The changelog did: it lacked the steps for earlier clients, the agents' ports and the removed status fields, and no link led to the steps for Kubernetes.
Systemd and Kubernetes themselves were not part of this check.

**Clients of ac32cf6.** Against the new nodes, 58 of 59 Node.js tests and 90 of 91 Python tests pass, as do their manual and their runs with kills, moves and a restore.
The one failure of each repeats a read-then-write transaction without a fingerprint, and gets the mismatch error that the changelog announces. Its two Go examples compile with the new SDK, and pass their tests.

## Earlier bugs

129 scripts each reproduce one bug of 540ed0f or ac32cf6 on real processes. They ran once before format 6 became the default and twice after, and 121, 121 and 122 passed.

| Script | Runs that failed | Cause |
|---|---|---|
| A split strands a lock on a hot row; two connected replicas do not serve | All | Limits of the fault model, as at ac32cf6 |
| A feed read after an in-doubt transaction | All | Its setup needs one-round commits, as at ac32cf6. It passes with `commit_rounds=1`. |
| The report of external faults | All | It prints a figure that is now omitted, as at ac32cf6. It passes without that. |
| The retry of a Go `Transact` | All | It has no fingerprint. It passes with one. |
| A staged transfer keeps a disk full | All | The smaller tables no longer fill its disk. It passes with twice the data. |
| A replaced file of a continuous backup | All | The file has a new name. It passes with that name. |
| Queued fetches exhaust a leader's memory | First | See below. |
| A rerun of a Go `Transact` exceeds the read limit | Second | Its first call was refused while the disk was saturated, at a load near 1,000. It passed alone. |

**The queued fetches are near their limit of 512 MiB.** The leader's peak was 561, 531, 434, 478, 449, 442 and 508 MiB, against 414, 355 and 429 for ac32cf6. One heap profile of each had about 120 MB in use, so the bound of the waiting rows holds, and the rest is garbage.
Half as many fetches finish in a second, and a tenth to a quarter are refused or time out. The likely cause is [an intended change](mixed-deltas.md): a live client that abandons its locks no longer counts as frozen, so each lock lasts its whole lease.

## Unused seeds

Seeds 9,000,000 to 9,144,999 ran in batches of 5,000, each on the main branch of its time, and the last 90,000 with format 6 as the default.
A batch took 51 to 353 s on eight workers at the lowest priority. Three of the first 50,000 failed, and none of the others. Each passes after its fix.

| Seed | Failure | Cause |
|---|---|---|
| 9003535 | A shard with a healthy majority served nothing | [A past disk stall delayed a state transfer](bugs/past-stall-delayed-state-transfer.md), also in ac32cf6 |
| 9009678 | Promise 1 | [A rerouted read had a wrong timestamp](bugs/rerouted-read-kept-unconfirmed-clock.md), with the right rows |
| 9045881 | An outcome stayed unknown for 10 s | A source released its slots with up to 256 KiB of changes left, which the simulator's pulls of 32 bytes took too long to copy. The bound is now also 64 pulls. Real pulls have at least 128 KiB. |

A wrong guess for the first was the gate that delays the responses of a lagging follower, because the leader went silent right after a rejection. A trace does not show a state transfer that is not started.

The chaos workload ran at CI's size, in CI's three variants in turn. All ten seeds from 9011 to 9020 have the verdict `pass` with format 6, as have three earlier ones.

## The release archive

The archive has the changelog. One of its 805 relative links was broken, in the journal, whose links CI does not check; it is repaired.
`puckett demo`, installed from a clone that was then deleted, ran with 144 nodes and 38 million rows, and has the verdict `pass`. At a load of 130 its latencies mean nothing.
