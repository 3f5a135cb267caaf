# Large selections exhausted an API server

**Found by** the independent tests of assigned seats and of limits.

**Symptom.** Two batches that repeated an order of 8,192 units ended a node. A stream answered such requests with messages of up to 12.5 MB, which gRPC clients refuse.
And a valid JSON batch of 4,096 requests with 80 exact units each was rejected as having too many values.

**Cause.** A result was charged with the size of its request. The guard before JSON decoding assumed more than 8 bytes for each value.

**Fix.** A request reserves the [cost](../request-cost.md) of its selections, in parts of 4 MiB. A stream waits for each part, and a batch refuses the requests that do not fit in its class.
An outcome above its reservation, which is that of another request with the same ID, counts in a further 32 MiB, beyond which its status is `unknown`. Unary calls reserve large outcomes too. The guard omits lists of units.

**Cost.** One batch call returns about 3.5 million units, and refuses its other requests as `overloaded`.

**Tests.** `TestLargeSelectionsCountInTheMemoryOfBatchesAndStreams`, `TestCodecsRejectExcessElementsBeforeDecoding`.
