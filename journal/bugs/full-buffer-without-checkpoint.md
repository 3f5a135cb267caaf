# A full write buffer that needed no checkpoint

A bulk load of 38M rows on four shards stopped after two checkpoints, and its leaders moved with the reason `full_store`. No data was lost, and no release had it.

The change that [extends a buffer](../long-peak.md) had separated a checkpoint's size from a buffer's capacity. When fast writes doubled the size, the next buffer still had its old capacity.
It was then full at half of the size that begins a checkpoint, so only `checkpoint_interval` ended the wait. The store's tests use so little memory that no buffer ever doubles.

The next buffer now gets at least that size. `TestFullBufferAlwaysNeedsACheckpoint` fails without it.
