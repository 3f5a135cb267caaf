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
