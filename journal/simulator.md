# Simulator

## Problem

Real processes reach a given interleaving by luck, and a failure cannot be repeated. The lock table,
two-phase commit and the rejoin handshake have windows of one message.

## Structure

`internal/tester/simcluster` is the network, disks, clocks and fault injector, for any state
machine. `internal/tester/simulator` adds the transaction engine, production sessions, a workload
and the checker. The split let the replica be tested with a ten-line state machine before the engine
existed, and keeps its tests independent of the engine.

The environment is as strict as the contracts allow:

- A message buffer is overwritten after its handler returns, which exposes retained memory.
- A process advances only at the deadline that it returned, or after input, so a forgotten timer hangs.
- Unsynced log writes survive a process crash as a random prefix, and can still be lost in a later power loss.
- A monitor outside the replicas checks that a term has one leader, that all replicas apply the same
  entries, and that two disks synced an entry before anyone applied it. An acknowledgement before the
  sync thus fails within 3 ms of simulated time, with no crash needed.

Messages between nodes are lost, delayed, reordered and duplicated. A client's messages are not
duplicated: `refused` means that every copy sent had no effect, which needs at-most-once delivery.

## What a seed varies

1 to 4 shards, latencies, limits small enough to force truncation, full stores and snapshots of many
chunks, the concurrency mode and switches, 1 to 5 keys of each family, and a random subset of the call
kinds and of the fault kinds. With a subset, some runs repeat two or three things often.

Calls come in bursts, so that they overlap. A crash at a protocol step picks uniformly among the next
distinct message names, not among messages, or nearly all would hit heartbeats and appends.

After healing, every ID must resolve within 10 s, and a further burst must be answered with no
refusal. That burst is the liveness check that matters: during faults, a deadlock looks like any
other timeout. It found the escrow livelock in [bugs-simulator.md](bugs-simulator.md).

## What did not work

- **Independent faults alone.** With floors not saved across a restart, 2,500 runs passed. That bug
  needs a lagging follower, a lost disk on the other, and two stops before either catches up. One
  compound fault now builds that state, and half of all faults go to one shard. The same bug then failed
  at seed 160, and a vote below a floor at seed 118 instead of 320. [rejoin.md](rejoin.md) lists
  what random search still misses.
- **Random duplication of single messages.** Four mutations in the transaction layer survived 2,000
  runs. One needs a prepare and its decision to arrive twice, in order. Three additions followed: a fault
  that replays a node's whole input, one that leaves a replaced leader serving, and a call that creates or
  deletes one row. The four then failed at seeds 50, 566, 848 and 7,064.
- **Runs without `min_timestamp` were inconclusive** about once in 20,000 runs. The first guess, too many
  concurrent calls, was wrong: a limit of five changed nothing. The checker treated the final rows as
  concurrent operations, so each backtrack searched all their subsets. They are now ordered.
- **A declined `Transact` may end `unknown` in a healthy cluster,** after a leadership transfer made
  an earlier attempt unknown. That is the documented behaviour, so the liveness check allows this one case.

## Speed

A run averages 105 calls, 8 faults, 6,800 events and 3 s of simulated time. It takes about 10 ms of
CPU on a quiet machine. The checker is 5% of that, and no single function is above 6%.
