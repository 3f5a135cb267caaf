# Journal

Each file records one design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the code and uses the terms of its time.
The [manual](../docs/architecture.md) describes the present.

## Transactions

| Entry | Subject |
|---|---|
| [commit-protocol](commit-protocol.md) | Why a leader executes ahead of a log of whole rows |
| [typed-requests](typed-requests.md) | A body for each method, and tables of methods, records and operations |
| [version-gate](version-gate.md) | Protocol versions, the active format, and golden files |
| [default-commit-path](default-commit-path.md) | Why two rounds and no escrow blocks are the defaults |
| [one-round-commit](one-round-commit.md) | Answering after one durable round instead of two |
| [grouped-prepares](grouped-prepares.md) | One record, vote and decision for many additions: the protocol, its model and what it gained |
| [forwarded-votes](forwarded-votes.md) | Letting a follower send its leader's votes, which lost |
| [holds](holds.md) | Holds as two rows and ordinary transactions; timers, reversals and expiries |
| [hold-clock](hold-clock.md) | Measuring a hold's timeout across leaders without trusting wall clocks |
| [set-bounds](set-bounds.md) | Changing only the bounds, or only the value, of a counter |
| [prefix-deletion](prefix-deletion.md) | Deletions that a late request cannot extend to newer rows |

## Contention

| Entry | Subject |
|---|---|
| [hot-keys](hot-keys.md) | Lock queues, early hand-off and in-doubt holders |
| [escrow-drain](escrow-drain.md) | True rejections on a sold-out row that keeps receiving seats |
| [sold-out-rows](sold-out-rows.md) | The latency of buyers on rows that are sold out and receive returns |
| [trials](trials.md) | Rejecting transactions that read a hot key without a turn for each |
| [early-commit](early-commit.md) | Why a failed vote needs no sync, and a participant may hear of a commit before its record |
| [mixed-deltas](mixed-deltas.md) | Cart changes and "sold out" from a function on a hot row |
| [assigned-seats](assigned-seats.md) | Letting the leader choose seats and fares: escrow by bit, and conditions |
| [scarce-units](scarce-units.md) | Keeping transactions that will fail from starving those that can commit |
| [escrow-blocks](escrow-blocks.md) | A counter that outgrows one leader; removed since |

## Reads, snapshots and backups

| Entry | Subject |
|---|---|
| [barrier](barrier.md) | The timestamp barrier, with its correctness argument. It replaced parts of the next three. |
| [shared-barriers](shared-barriers.md) | A leader runs the barriers of all clients |
| [return-groups](return-groups.md) | Refunds and expiries that share one pause, and long queues of choices |
| [read-groups](read-groups.md) | Exact reads of hot rows that share one pause |
| [group-start](group-start.md) | The start of all replicas after a power loss |
| [six-servers](six-servers.md) | Growths, power losses and replacements at peak on separate servers |
| [takeover](takeover.md) | The time to rebuild a dead host's replicas |
| [write-limit](write-limit.md) | A write limit from the speed of checkpoints and compactions, instead of stalls |
| [migration-pacing](migration-pacing.md) | How migrations yield to saturated hosts, and why those of hot slots do not |
| [disk-bounds](disk-bounds.md) | What fewer requests, a shorter log and values written once could gain at best |
| [read-pauses](read-pauses.md) | Why reads kept a cluster collapsed after a surge |
| [snapshot-reads](snapshot-reads.md) | The first exact reads without locks, now called barrier reads |
| [cuts](cuts.md) | Backups that are a prefix of the strict serial order |
| [snapshots](snapshots.md) | Snapshots for the read role |
| [audit-cost](audit-cost.md) | What a scan of all rows costs the buyers |
| [availability-reads](availability-reads.md) | `GetBounds` without a log entry, and shared requests |
| [full-release](full-release.md) | Reads, holds and an audit together: a saturated generator, exact reads under overload, and expiries |
| [change-feed](change-feed.md) | Feeds and continuous backup |
| [watch](watch.md) | Live seat maps, and explaining a slow commit |
| [import-and-restore](import-and-restore.md) | Bulk load, import and restore |
| [object-storage](object-storage.md) | Encrypted backups in S3, and their layout |
| [min-timestamp](min-timestamp.md) | Limits on a caller's `min_timestamp` |

## Replication and failures

| Entry | Subject |
|---|---|
| [replication](replication.md) | Fewer syncs and messages for each Raft entry |
| [rejoin](rejoin.md) | A replica with an old or empty disk |
| [exclusion](exclusion.md) | A reboot while one replica is down |
| [catch-up](catch-up.md) | The return of a zone under load |
| [catalog](catalog.md) | The replicated catalog, the agents, and a controller that is a pure function |
| [moving-replicas](moving-replicas.md) | Moving replicas, and generations |
| [health-model](health-model.md) | Choosing leaders by observed latency; failover and regions |
| [leader-placement](leader-placement.md) | The earlier rules for leaders on a slow or overloaded machine |
| [cpu-starvation](cpu-starvation.md) | Avoiding elections while CPU time is short |
| [accepted-loss](accepted-loss.md) | Continuing after a loss of commits |
| [consent-to-a-loss](consent-to-a-loss.md) | When two lost disks need an operator, and when the third replica provably has their commits |
| [retirement](retirement.md) | Replacing a replica that may still be running |
| [evidence-for-a-start](evidence-for-a-start.md) | Refusing a start on the wrong machine or directory |
| [acknowledgement-gate](acknowledgement-gate.md) | Recording each write without a stall of the event loop |
| [topology-authority](topology-authority.md) | Outdated cluster files, the evidence for each deletion, and concurrent reshardings |
| [placement-identity](placement-identity.md) | Detecting an edited shard count |

## Storage

| Entry | Subject |
|---|---|
| [log](log.md) | The Raft log on disk |
| [log-compression](log-compression.md) | Compressing its entries |
| [storage](storage.md) | Sorted checkpoints and resident counters |
| [table-boundaries](table-boundaries.md) | Keeping appended rows out of compactions |
| [table-compression](table-compression.md) | Columns below Pebble, in place of binary keys and a migration |
| [large-stores](large-stores.md) | Filters, state transfers and compactions with 20M to 60M orders a shard |
| [long-peak](long-peak.md) | Checkpoints, the page cache and log segments in a peak of five minutes |
| [table-shipping](table-shipping.md) | A follower that installs its leader's tables, which lost |
| [asynchronous-reads](asynchronous-reads.md) | Disk reads outside the event loop |
| [cold-reads](cold-reads.md) | Data that exceeds memory |
| [memory-budget](memory-budget.md) | Sizing a node's memory, and a leak |
| [retention](retention.md) | Deleting old outcomes, also with wrong clocks |
| [repair](repair.md) | When a damaged replica may stop or discard its files |
| [scrub](scrub.md) | Verifying files, and comparing the rows of the replicas |
| [erasure](erasure.md) | Removing deleted data from the files |
| [slot-migration](slot-migration.md) | Migrating slots and changing the shard count: the copy, the handover, the planner, accepted losses |
| [resharding-operations](resharding-operations.md) | How groups are added and deleted, with and without agents |
| [rerouting](rerouting.md) | Ownership checks, and clients, scans, cuts and feeds with a stale slot map |

## Network and overload

| Entry | Subject |
|---|---|
| [event-loop](event-loop.md) | The event loop and its pacing |
| [transport](transport.md) | One epoll loop, and how it blocks |
| [relays](relays.md) | Merging the messages between shards |
| [pacing](pacing.md) | The one batching rule, which replaced the pacing of the entries around it; failover under load |
| [epochs](epochs.md) | Staggered epochs, and how load selects their length |
| [one-machine](one-machine.md) | The pace and the checkpoint interval of 144 nodes on one disk |
| [forwarding](forwarding.md) | Reaching a leader through its followers |
| [client-relays](client-relays.md) | Sending a client's purchases through the relays |
| [cluster-size](cluster-size.md) | Batching that follows the size of the cluster |
| [overload](overload.md) | Admission, windows and early refusals |
| [request-cost](request-cost.md) | One measure of a request's cost, and the pacing of costly transactions |
| [client-isolation](client-isolation.md) | Slow and heavy clients |
| [descriptors](descriptors.md) | Limits on open files |

## Clients and the API

| Entry | Subject |
|---|---|
| [client-deadlines](client-deadlines.md) | Deadlines, resends and the meaning of `refused` |
| [client-outcomes](client-outcomes.md) | Answers that misled a client |
| [client-batching](client-batching.md) | Batching in the Go SDK |
| [cluster-bound-versions](cluster-bound-versions.md) | Versions and tokens from another cluster |
| [http-api](http-api.md) | The HTTP/JSON and gRPC path |
| [server-admission](server-admission.md) | One memory and pacing policy for all HTTP requests |
| [api-streams](api-streams.md) | Batches, streams and the gateway |
| [language-clients](language-clients.md) | The clients for Node.js and Python |
| [client-silence](client-silence.md) | When their calls and watches leave a silent server |

## Operations and security

| Entry | Subject |
|---|---|
| [cluster-supervisor](cluster-supervisor.md) | Supervising node processes |
| [deployment](deployment.md) | Containers, systemd and spreadsheets |
| [draining](draining.md) | Stopping a server without an error, and thousands of streams |
| [alerts](alerts.md) | What pages the engineer on call, and full disks |
| [buyer-latency](buyer-latency.md) | Measuring the latency that a buyer sees |
| [credentials](credentials.md) | Rotating tokens and certificates |
| [clock-independent-tls](clock-independent-tls.md) | TLS without a wall clock |

## Performance

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first full run, as a reference |
| [cache-misses](cache-misses.md) | The leader's cache misses, and the tail at 250,000 purchases a second |
| [huge-heap](huge-heap.md) | Huge pages for the Go heap, and other fixed costs of a wake-up |
| [where-the-time-goes](where-the-time-goes.md) | The main job by phase, shard and resource, beside the limits of the machine |
| [throttled-disk](throttled-disk.md) | Why neither yielding checkpoints nor another pace lowered the p99 at 500,000 a second |
| [purchase-cost](purchase-cost.md) | The cost table after groups and epochs, its roofline, and what overload costs |
| [commit-path-cost](commit-path-cost.md) | From 250,000 to 500,000 a second on one machine |
| [release-comparison](release-comparison.md) | Comparison with the first release, and profile-guided optimization |
| [scale-out](scale-out.md) | Separate machines |
| [earlier-figures](earlier-figures.md) | Measurements of earlier commits that were not repeated |

## Testing

| Entry | Subject |
|---|---|
| [checker](checker.md) | Checking a history |
| [strict-order](strict-order.md) | Finding the serial order without help from timestamps |
| [checker-scale](checker-scale.md) | A smaller history, and a check in linear time |
| [checking-choices](checking-choices.md) | Checking assigned seats, fares and watches |
| [independent-check](independent-check.md) | A check that shares nothing with the tester |
| [random-operator-test](random-operator-test.md) | Random commands and faults on real processes: namespaces, a ledger, and what its first version missed |
| [earlier-independent-checks](earlier-independent-checks.md) | The same for formats 1 to 4, also on separate machines and for 30 minutes |
| [release-check](release-check.md) | Upgrades of the earlier releases, earlier bugs and unused seeds |
| [simulator](simulator.md) | The deterministic simulator |
| [mutations](mutations.md) | Mutations and scripted scenarios |
| [mutation-points](mutation-points.md) | Mutations as named points in the source |
| [restructuring-cost](restructuring-cost.md) | The CPU time of typed requests, tables and state machines |
| [nemesis](nemesis.md) | Faults on real processes |
| [separate-hosts](separate-hosts.md) | The settings and bad links of several machines, on one |
| [load-generator](load-generator.md) | The load generator |
| [suspected-limits](suspected-limits.md) | Starvation, slow transfers, feed lag, slow links and drains on real processes |
| [bugs/](bugs) | One file for each bug since format 3 |
| [bugs-simulator](bugs-simulator.md) | Bugs that the simulator found |
| [bugs-workloads](bugs-workloads.md) | Bugs that workloads found |
| [bugs-review](bugs-review.md) | Bugs that code review found |
| [bugs-node](bugs-node.md) | Bugs in the node, the log and the disk fault injector |

## Code structure

| Entry | Subject |
|---|---|
| [layout](layout.md) | Layers, and the division of the leader and the session |
| [attempt-state-machine](attempt-state-machine.md) | Phases, plans and invariants of attempts and branches |
| [transaction-packages](transaction-packages.md) | Acyclic packages for the transaction layer, and the interfaces through which features attach to two-phase commit |
