# A randomized test of the operator's commands

**Problem.** Each command had tests of its own faults, but most bugs were in combinations: an interrupted command, an outdated copy of the cluster directory, and a fault.

## Options

| Option | Result |
|---|---|
| Loopback hosts, as in `agenthosts` and the fixtures of `internal/ops` | Not built. A command starts the nodes of a loopback host itself, in the directory in which it runs. With several copies the data ends up in all of them, and the instructions for other machines are never printed. |
| Namespaces, with one address and one tmpfs for each host | Chosen. The test follows the printed instructions, a full disk also hits agents and cluster files, and no process or port outlives a run. A tmpfs loses no unsynced write, so that is left to `puckett run`. |
| `runner` and its checker as the load | Not built. A run has a fixed duration, and watches fixed nodes. |
| A ledger whose buyers repeat each ID until it commits | Chosen. The expected rows are exact, also for a restored prefix. It checks no order of transactions. |

## What the first version missed

It passed with the mutation `outbox-omits-outcomes`, because it compared only rows. It now queries every outcome too, and detects that mutation.

It also passed a build without `CheckFollowsLog` and `CheckListsAllShards`, because it recovered with another copy after the outdated one had hung.
A command that does not exit is now a failure, and after each step a duplicate of each copy must be refused or become current. Both checks detect that build.

The short form did not detect `purge-deletes-owned-rows`, and its first version not `handover-precedes-last-changes`. The simulator and the scenarios cover those.

With agents, the first version ran the initial nodes without relays, because an adoption restarts no node. It now restarts them, and prints the count of relayed frames.

## Limits

It has one fault at a time. During a move it selects a host of the same zone, because a second one could need an accepted loss. Relays are used only with agents, because `up` passes no test option.
