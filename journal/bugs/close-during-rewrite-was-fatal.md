# Closing a store during a rewrite could be a fatal error

**Found by:** a repeated run of `TestWarmupThatDelaysErasureDoesNotPause`. It was not seen in a node.

**Symptom.** `storage in store: rewrite tables: context canceled`, passed to `OnFatal`.

**Cause.** A context is canceled before its children. A paced compaction returned the error of the store's context while that of the job had none yet.

**Fix.** The error of a job is fatal only if neither context is canceled.

**Test.** `TestJobErrorDuringCloseIsNotFatal`.
