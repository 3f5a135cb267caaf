# A failed update of Pebble's manifest panicked

**Found by** the tests of the store, and listed in the manual as a limit.

**Symptom.** An I/O error on the manifest or its directory ended a node, or a restore, with a panic and a goroutine dump. Any other failed write ends it with an error message.

**Cause.** Pebble reports that failure through `Logger.Fatalf`, which must not return, on any goroutine. The store panicked there. For a failed sync of the directory, Pebble itself panics.

**Fix.** Both now report `ErrAbandoned` and block their goroutine, so the files stay as after a crash. `Open`, `Close` and the builder return that error instead of waiting, and `node.Run` returns it without waiting for the event loop,
which may need a lock of the blocked goroutine. The node exits with status 1, and its next start recovers the last durable checkpoint. There is no cost.

**Rejected.** If `Fatalf` returns, Pebble deletes the tables of an edit that may be durable. `runtime.Goexit` would release the manifest's lock, and let a compaction write an edit after the uncertain one.

**Test.** `TestFailedManifestUpdateIsAnErrorAndKeepsTheRows` fails the write, the sync and the directory sync, in `Open`, a checkpoint and a builder.
