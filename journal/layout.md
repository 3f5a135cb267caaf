# Layers, and the split of the leader

31 flat packages hid which code had to be deterministic, and three imports pointed the wrong way: `replica` to `storage`, `lock` to `wire`,
and the stored format to the wire encoding.

| Problem | Options | Choice |
|---|---|---|
| `replica` imports `storage` | An interface in `replica`; a package for the contract | `core/rowstore`, because `txn` and both stores need the same types |
| `lock` imports `wire` | A package of shared types; move the four types to `lock` | To `lock`. They are its arguments, and `wire` only encodes them. |
| One encoding for disk and network | Two copies; one copy that the disk owns | `core/format` owns it, and `wire` embeds it. Two copies would differ only by mistake. |

`txn.leader` embedded the engine, so any of its 73 methods could touch any of 23 fields. Each component now lists what it uses. They share an
`environment` (identity, time, counters, immediate messages), which is the one back pointer that is left. Interfaces between the components
were rejected: each has one implementation, and the calls are on the purchase path.

The format version is a record in the replicated state rather than a row under the system prefix, so that a follower and a checkpoint
can refuse a version that is too new without reading the store. The system prefix is reserved, and has no rows yet.

## The split of the session

`Session` had about 100 methods in 20 files, and each could touch all of its state. Every call needs routing and retries, but those need no kind of call.

| Option | Result |
|---|---|
| Several types in one package | Rejected. The compiler would not keep them acyclic. |
| An interface between the calls and the routing | Rejected. It has one implementation, and is on the purchase path. |
| Callers import each package | Rejected. The SDK, the server, backups and the simulator would each assemble the same nine parts. |
| Package `exchange`, one package for each kind of call above it, and a `Session` that embeds them | Chosen. No caller changed. |

Two dependencies pointed upward. A route recorded which replicas had been silent for a cut, which now belongs to `cut.Reader`, and a deletion used the private
state of an `Attempt`, which is now `transact.FetchCommitted`. The call report stays in `exchange`: outside it, every commit would need a closure.

Simulator seeds 1 to 60 gave identical traces before and after. By Cachegrind, as the difference between 600,000 and 200,000 iterations, `BenchmarkCommit` took 3,508 instructions before and 3,519 after.
`BenchmarkGetBounds` rose from 2,105 to 2,156 while `Session` forwarded that call, so it embeds the reader instead, at 2,141.

## Current behaviour in brief

A purchase passes `client/async.go`, `net/driver/submit.go`, `session/commit`, `session/exchange`, `net/transport`, `eventloop/loop.go` and `txn/dispatch.go`, and then `txn/commit`. Once a batch has committed, `Engine.Apply` sends the votes and answers that waited for it.
